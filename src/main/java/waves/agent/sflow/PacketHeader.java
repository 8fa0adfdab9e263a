package waves.agent.sflow;

import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowKey;
import waves.site.Addresses;

/** Finds the addresses in a packet's first bytes. Guests write those, so they may hold anything. */
public final class PacketHeader {
  // sFlow's numbers for the outermost protocol.
  public static final int ETHERNET = 1;
  private static final int IPV4 = 11;
  private static final int IPV6 = 12;

  public static final int TYPE_IPV4 = 0x0800;
  private static final int TYPE_IPV6 = 0x86dd;
  private static final Set<Integer> TYPES_OF_VLAN_TAGS = Set.of(0x8100, 0x88a8, 0x9100);

  private static final int MAC_BYTES = 6;
  private static final int TYPE_BYTES = 2;
  private static final int TAG_BYTES = 4;

  private PacketHeader() {}

  /** Null for a protocol that is not known here. An address that was cut off is none. */
  static @Nullable FlowKey addresses(int protocol, ByteBuffer header) {
    return switch (protocol) {
      case ETHERNET -> ofFrame(header);
      case IPV4 -> ofPacket(TYPE_IPV4, header, 0, Addresses.NONE, Addresses.NONE);
      case IPV6 -> ofPacket(TYPE_IPV6, header, 0, Addresses.NONE, Addresses.NONE);
      default -> null;
    };
  }

  private static FlowKey ofFrame(ByteBuffer frame) {
    int at = 2 * MAC_BYTES;
    while (TYPES_OF_VLAN_TAGS.contains(type(frame, at))) {
      at += TAG_BYTES;
    }
    return ofPacket(
        type(frame, at),
        frame,
        at + TYPE_BYTES,
        address(frame, MAC_BYTES, MAC_BYTES),
        address(frame, 0, MAC_BYTES));
  }

  private static FlowKey ofPacket(int type, ByteBuffer header, int at, long fromMac, long toMac) {
    int length = type == TYPE_IPV4 ? 4 : type == TYPE_IPV6 ? 16 : 0;
    int source = at + (type == TYPE_IPV4 ? 12 : 8);
    return new FlowKey(
        fromMac, address(header, source, length), toMac, address(header, source + length, length));
  }

  private static int type(ByteBuffer frame, int at) {
    return at + TYPE_BYTES <= frame.limit() ? Short.toUnsignedInt(frame.getShort(at)) : 0;
  }

  private static long address(ByteBuffer header, int at, int length) {
    if (at + length > header.limit()) {
      return Addresses.NONE;
    }
    byte[] address = new byte[length];
    header.get(at, address);
    return Addresses.key(address);
  }
}
