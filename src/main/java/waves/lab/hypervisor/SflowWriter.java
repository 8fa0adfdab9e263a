package waves.lab.hypervisor;

import static waves.world.VirtualSwitches.ONE_IN;
import static waves.world.VirtualSwitches.PACKET_BYTES;

import java.nio.ByteBuffer;
import java.util.List;
import waves.agent.sflow.Datagram;
import waves.agent.sflow.PacketHeader;
import waves.world.VirtualSwitches.Card;

/** Writes sFlow datagrams. What no agent reads, such as ports and pools, is 0 for unknown. */
final class SflowWriter {
  /** An Ethernet header and an IPv4 one, up to a whole word. */
  private static final int HEADER_BYTES = 36;

  private static final int RECORD_BYTES = 4 * Integer.BYTES + HEADER_BYTES;
  private static final int SAMPLE_BYTES = 10 * Integer.BYTES + RECORD_BYTES;
  private static final int ETHERNET_BYTES = 14;
  private static final int CHECKSUM_BYTES = 4;

  private SflowWriter() {}

  /** The first bytes of a packet from one card to another. */
  static byte[] header(Card from, Card to) {
    return ByteBuffer.allocate(HEADER_BYTES)
        .put(to.mac)
        .put(from.mac)
        .putShort((short) PacketHeader.TYPE_IPV4)
        .putShort((short) 0x4500) // Version 4, with no options.
        .putShort((short) (PACKET_BYTES - ETHERNET_BYTES - CHECKSUM_BYTES))
        .position(ETHERNET_BYTES + 12)
        .put(from.ipv4)
        .put(to.ipv4)
        .array();
  }

  static byte[] datagram(int sequence, List<byte[]> headers) {
    ByteBuffer out =
        ByteBuffer.allocate(
            6 * Integer.BYTES + headers.size() * (2 * Integer.BYTES + SAMPLE_BYTES));
    // The switch has no address, sub-agent or uptime.
    put(out, Datagram.VERSION, 0, 0, sequence, 0, headers.size());
    for (byte[] header : headers) {
      put(out, Datagram.FLOW_SAMPLE, SAMPLE_BYTES, 0, 0, ONE_IN, 0, 0, 0, 0, 1);
      put(out, Datagram.SAMPLED_HEADER, RECORD_BYTES);
      put(out, PacketHeader.ETHERNET, PACKET_BYTES, CHECKSUM_BYTES, HEADER_BYTES);
      out.put(header);
    }
    return out.array();
  }

  private static void put(ByteBuffer out, int... words) {
    for (int word : words) {
      out.putInt(word);
    }
  }
}
