package waves.agent.qemu;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * Follows one multifd channel of an x86 guest, and finds its syncs. QEMU sends one on every channel
 * after each pass over memory, and a destination goes on only once it has them all. It steps over
 * the pages unread.
 */
final class MultifdPackets {
  static final int GREETING_BYTES = 64;

  private static final int MAGIC = 0x11223344;

  /** Before its pages, a packet has fixed fields and room for the addresses of 128. */
  private static final int PACKET_BYTES = 320 + 128 * Long.BYTES;

  private static final int FLAGS_AT = 8;
  private static final int PAGES_BYTES_AT = 20;
  private static final int SYNC = 1;

  private final ByteBuffer fields = ByteBuffer.allocate(PAGES_BYTES_AT + Integer.BYTES);
  private long skippedBytes = GREETING_BYTES;
  private boolean inSync;

  /**
   * Takes the channel's next bytes. If a sync ends among them, it takes none after that, sets the
   * buffer's limit there, and returns true. It leaves the position.
   */
  boolean limitToSync(ByteBuffer bytes) throws ProtocolException {
    for (int at = bytes.position(); at < bytes.limit(); ) {
      if (skippedBytes > 0) {
        int passed = (int) Math.min(skippedBytes, bytes.limit() - at);
        at += passed;
        skippedBytes -= passed;
        if (skippedBytes == 0 && inSync) {
          bytes.limit(at);
          return true;
        }
      } else if (!fields.put(bytes.get(at++)).hasRemaining()) {
        beginPacket();
      }
    }
    return false;
  }

  /** Takes all of the channel's next bytes, and returns how many syncs end among them. */
  int countSyncs(ByteBuffer bytes) throws ProtocolException {
    int syncs = 0;
    for (ByteBuffer rest = bytes.duplicate(); limitToSync(rest); syncs++) {
      rest.position(rest.limit()).limit(bytes.limit());
    }
    return syncs;
  }

  private void beginPacket() throws ProtocolException {
    int flags = fields.getInt(FLAGS_AT);
    if (fields.getInt(0) != MAGIC || (flags & ~SYNC) != 0) {
      throw new ProtocolException("a multifd channel of QEMU has a packet of an unknown kind");
    }
    inSync = flags == SYNC;
    skippedBytes =
        PACKET_BYTES - fields.capacity() + Integer.toUnsignedLong(fields.getInt(PAGES_BYTES_AT));
    fields.clear();
  }
}
