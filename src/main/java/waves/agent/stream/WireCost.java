package waves.agent.stream;

import static waves.site.Link.ETHERNET_BYTES;
import static waves.site.Link.IP_HEADER_BYTES;

/** Turns real bytes on a socket into modelled bytes on a link. */
public record WireCost(int scale, int mtu) {

  private static final int RECORD_PAYLOAD_BYTES = 16_367;

  /** A TLS 1.3 record's header, type, tag and the padding that the JDK adds. */
  private static final int RECORD_OVERHEAD_BYTES = 38;

  /** The payload of a full frame. The next can go while it is unacknowledged. */
  int fullPayloadBytes(double allowanceBytes) {
    return Math.max(1, payloadFor(allowanceBytes / 2, Frames.MAX_PAYLOAD_BYTES));
  }

  /** The part of a busy lane's lease that carries the guest's memory. */
  public double payloadShare(double allowanceBytes) {
    int payloadBytes = fullPayloadBytes(allowanceBytes);
    return (double) payloadBytes * scale / ofFrame(payloadBytes);
  }

  /** Packets that carry no data. */
  double ofPackets(double packets) {
    return mtu == 0 ? 0 : packets * (IP_HEADER_BYTES + ETHERNET_BYTES);
  }

  /** One write to the TCP socket. */
  double ofWrite(int realBytes) {
    double bytes = (double) realBytes * scale;
    return bytes + ofPackets(Math.ceil(bytes / (mtu - IP_HEADER_BYTES)));
  }

  /** A frame's TLS records, and the bare packet that acknowledges the reply to it. */
  double ofFrame(int payloadBytes) {
    return ofWrite(realFrameBytes(payloadBytes)) + ofPackets(1);
  }

  static int realFrameBytes(int payloadBytes) {
    int plain = Frames.HEADER_BYTES + payloadBytes;
    return plain + Math.ceilDiv(plain, RECORD_PAYLOAD_BYTES) * RECORD_OVERHEAD_BYTES;
  }

  /** The longest payload, up to a limit, whose frame costs no more than this; else 0. */
  int payloadFor(double wireBytes, int limit) {
    int fits = 0;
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
