package waves.site;

/**
 * What a stream's bytes cost on a link: frame headers, TLS records and packet headers. Agents pay
 * their leases by it, and the planner predicts by it.
 *
 * @param mtu the path's largest packet, or 0 to count no packet headers
 */
public record Framing(int mtu) {
  /** Two agents can share a stream only if they have the same. */
  public static final int STREAM_FORMAT = 3;

  public static final int FRAME_HEADER_BYTES = Long.BYTES;

  /** A full frame, of four TLS records. Fast lanes of real bytes have longer ones. */
  public static final int USUAL_PAYLOAD_BYTES = 65_000;

  private static final int RECORD_PAYLOAD_BYTES = 16_384;

  /** A TLS 1.3 record's header, type and tag. */
  private static final int RECORD_OVERHEAD_BYTES = 22;

  /** A frame as it is written to the socket, in TLS records. */
  public static int socketBytes(int payloadBytes) {
    return sealedBytes(FRAME_HEADER_BYTES + payloadBytes);
  }

  /** So many bytes in TLS records. */
  public static int sealedBytes(int plain) {
    return plain + Math.ceilDiv(plain, RECORD_PAYLOAD_BYTES) * RECORD_OVERHEAD_BYTES;
  }

  /** Packets that carry no data. */
  public double ofPackets(double packets) {
    return mtu == 0 ? 0 : packets * (Link.IP_HEADER_BYTES + Link.ETHERNET_BYTES);
  }

  /** One write to the TCP socket. */
  public double ofWrite(double socketBytes) {
    return socketBytes + ofPackets(Math.ceil(socketBytes / (mtu - Link.IP_HEADER_BYTES)));
  }

  /** A frame's write, and the bare packet that acknowledges the reply to it. */
  public double ofFrame(double socketBytes) {
    return ofWrite(socketBytes) + ofPackets(1);
  }

  /** The share of a busy stream's bytes on the wire that is payload. */
  public double payloadShare() {
    return USUAL_PAYLOAD_BYTES / ofFrame(socketBytes(USUAL_PAYLOAD_BYTES));
  }
}
