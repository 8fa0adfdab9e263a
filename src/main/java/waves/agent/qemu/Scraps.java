package waves.agent.qemu;

import java.nio.ByteBuffer;

/** The empty sections that a QEMU writes once it has caught up. It can look between any two. */
final class Scraps {
  /** A read that is shorter than this has caught up with QEMU. */
  static final int MOST_BYTES = 16 << 10;

  /** An empty section is a header, this mark and a footer. */
  private static final long END_OF_PAGES = 0x10;

  private static final int SECTION_BYTES = 18;

  private Scraps() {}

  /**
   * Whether a read ends in them. Its length alone does not tell: in a migration's first 0.1 s QEMU
   * makes no look, and writes them as fast as they can be read.
   */
  static boolean end(ByteBuffer read) {
    if (read.remaining() < MOST_BYTES) {
      return true;
    }
    int last = read.limit() - Long.BYTES;
    for (int at = last; at > last - SECTION_BYTES; at--) {
      if (read.getLong(at) == END_OF_PAGES && read.getLong(at - SECTION_BYTES) == END_OF_PAGES) {
        return true;
      }
    }
    return false;
  }
}
