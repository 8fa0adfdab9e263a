package waves.agent.stream;

import waves.site.Framing;

/** Turns real bytes on a socket into modelled bytes on a link. */
public record WireCost(int scale, int mtu) {

  /** Each frame wakes several threads, so a fast lane sends no more than one in this time. */
  private static final double FRAME_S = 0.0012;

  /** The payload of a full frame. Two fit in a lease's margin. */
  int fullPayloadBytes(double marginBytes, double bytesPerS) {
    int mostBytes =
        Math.clamp(
            (long) (FRAME_S * bytesPerS / scale),
            Framing.USUAL_PAYLOAD_BYTES,
            Frames.MAX_PAYLOAD_BYTES);
    return Math.max(
        1, payloadFor(marginBytes / 2, scale == 1 ? mostBytes : Framing.USUAL_PAYLOAD_BYTES));
  }

  /** The part of a busy lane's lease that carries the guest's memory, at least. */
  public double payloadShare(double marginBytes) {
    int payloadBytes = fullPayloadBytes(marginBytes, 0);
    return (double) payloadBytes * scale / ofFrame(payloadBytes);
  }

  /** Packets that carry no data. */
  double ofPackets(double packets) {
    return new Framing(mtu).ofPackets(packets);
  }

  /** One write to the TCP socket. */
  double ofWrite(int realBytes) {
    return new Framing(mtu).ofWrite((double) realBytes * scale);
  }

  /**
   * A frame's TLS records, and the bare packet that acknowledges the reply to it. Each part of a
   * long frame may end in a short packet.
   */
  double ofFrame(int payloadBytes) {
    return new Framing(mtu).ofFrame((double) realFrameBytes(payloadBytes) * scale)
        + ofPackets(Math.floorDiv(payloadBytes, TlsChannel.LEAST_PART_BYTES));
  }

  static int realFrameBytes(int payloadBytes) {
    return Framing.socketBytes(payloadBytes);
  }

  /** The longest payload, up to a limit, whose frame costs no more than this; else 0. */
  int payloadFor(double wireBytes, int limit) {
    int fits = ofFrame(limit) <= wireBytes ? limit : 0;
    int tooLong = limit + 1;
    while (tooLong - fits > 1) {
      int middle = (fits + tooLong) >>> 1;
      if (ofFrame(middle) <= wireBytes) {
        fits = middle;
      } else {
        tooLong = middle;
      }
    }
    return fits;
  }
}
