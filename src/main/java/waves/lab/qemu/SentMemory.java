package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The memory that a QEMU's migration stream describes: a checksum of the last copy of each page.
 * Only the largest block is kept, which is the guest's RAM.
 */
final class SentMemory {
  static final int PAGE_BYTES = 4096;

  private static final long MAGIC_AND_VERSION = 0x5145564d_00000003L;

  private static final int SECTION_START = 1;
  private static final int SECTION_PART = 2;
  private static final int SECTION_END = 3;
  private static final int CONFIGURATION = 7;
  private static final int COMMAND = 8;
  private static final int FOOTER = 0x7e;

  /** These flags are the low bits of a page's offset. */
  private static final int UNIFORM_PAGE = 0x02;

  private static final int BLOCK_SIZES = 0x04;
  private static final int WHOLE_PAGE = 0x08;
  private static final int END_OF_PAGES = 0x10;
  private static final int SAME_BLOCK = 0x20;

  private final byte[] page = new byte[PAGE_BYTES];
  private int[] checksums = {};
  private String ramBlock = "";
  private String block = "";

  private SentMemory() {}

  /** Reads up to the end of the final copy of memory. The devices' state comes after that. */
  static SentMemory read(DataInputStream in) throws IOException {
    if (in.readLong() != MAGIC_AND_VERSION) {
      throw new ProtocolException("it is not a QEMU's migration stream");
    }
    var memory = new SentMemory();
    for (int kind = 0; kind != SECTION_END; ) {
      kind = in.readUnsignedByte();
      switch (kind) {
        case CONFIGURATION -> in.skipNBytes(in.readInt());
        case COMMAND -> in.skipNBytes(in.readInt() & 0xffff);
        case FOOTER -> in.skipNBytes(Integer.BYTES);
        case SECTION_START, SECTION_PART, SECTION_END -> memory.readSection(in, kind);
        default -> throw new ProtocolException("it has a section of kind " + kind);
      }
    }
    return memory;
  }

  int pages() {
    return checksums.length;
  }

  /** Whether a page was last sent with the contents that begin at this place in an array. */
  boolean has(int number, byte[] contents, int from) {
    return checksums[number] == checksum(contents, from);
  }

  private void readSection(DataInputStream in, int kind) throws IOException {
    in.skipNBytes(Integer.BYTES);
    if (kind == SECTION_START) {
      String name = readName(in);
      if (!name.equals("ram")) {
        throw new ProtocolException("it has a section named " + name);
      }
      in.skipNBytes(2 * Integer.BYTES);
    }
    while (true) {
      long word = in.readLong();
      long offset = word & -PAGE_BYTES;
      int flags = (int) (word - offset);
      switch (flags & ~SAME_BLOCK) {
        case BLOCK_SIZES -> readBlockSizes(in, offset);
        case UNIFORM_PAGE, WHOLE_PAGE -> readPage(in, offset, flags);
        case END_OF_PAGES -> {
          return;
        }
        default -> throw new ProtocolException("it has a page with flags " + flags);
      }
    }
  }

  private void readBlockSizes(DataInputStream in, long totalBytes) throws IOException {
    for (long leftBytes = totalBytes; leftBytes > 0; ) {
      String name = readName(in);
      long bytes = in.readLong();
      leftBytes -= bytes;
      if (bytes / PAGE_BYTES > checksums.length) {
        ramBlock = name;
        checksums = new int[Math.toIntExact(bytes / PAGE_BYTES)];
      }
    }
  }

  private void readPage(DataInputStream in, long offset, int flags) throws IOException {
    if ((flags & SAME_BLOCK) == 0) {
      block = readName(in);
    }
    if ((flags & WHOLE_PAGE) == 0) {
      Arrays.fill(page, in.readByte());
    } else {
      in.readFully(page);
    }
    if (block.equals(ramBlock)) {
      checksums[Math.toIntExact(offset / PAGE_BYTES)] = checksum(page, 0);
    }
  }

  private static String readName(DataInputStream in) throws IOException {
    return new String(in.readNBytes(in.readUnsignedByte()), US_ASCII);
  }

  private static int checksum(byte[] contents, int from) {
    var checksum = new CRC32C();
    checksum.update(contents, from, PAGE_BYTES);
    return (int) checksum.getValue();
  }
}
