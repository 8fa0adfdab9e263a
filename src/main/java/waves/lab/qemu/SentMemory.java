package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/**
 * The memory that a QEMU's migration stream describes: a checksum of the last copy of each page.
 * Only the largest block counts, which is the guest's RAM. Each of the stream's channels is read by
 * a thread of its own.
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

  /** The main channel's mark of a sync of the multifd channels. */
  private static final int SYNC_MARK = 0x200;

  private static final int MULTIFD_GREETING_BYTES = 64;
  private static final int MULTIFD_ADDRESSES = 128;
  private static final int MULTIFD_SYNC = 1;

  private record Place(String block, long offset) {}

  /** Of two copies on different channels, the later one comes after more syncs. */
  private record Copy(int syncs, int checksum) {}

  private final Map<Place, Copy> copies = new ConcurrentHashMap<>();
  private final byte[] page = new byte[PAGE_BYTES];
  private int pages;
  private int syncMarks;
  private String ramBlock = "";
  private String block = "";

  /**
   * Reads the main channel up to the end of the final copy of memory. The devices' state comes
   * after that.
   */
  void read(DataInputStream in) throws IOException {
    if (in.readLong() != MAGIC_AND_VERSION) {
      throw new ProtocolException("it is not a QEMU's migration stream");
    }

    for (int kind = 0; kind != SECTION_END; ) {
      kind = in.readUnsignedByte();
      switch (kind) {
        case CONFIGURATION -> in.skipNBytes(in.readInt());
        case COMMAND -> in.skipNBytes(in.readInt() & 0xffff);
        case FOOTER -> in.skipNBytes(Integer.BYTES);
        case SECTION_START, SECTION_PART, SECTION_END -> readSection(in, kind);
        default -> throw new ProtocolException("it has a section of kind " + kind);
      }
    }
  }

  /** Reads a multifd channel until it ends, by an {@link EOFException}. */
  void readMultifd(DataInputStream in) throws IOException {
    in.skipNBytes(MULTIFD_GREETING_BYTES);
    var contents = new byte[PAGE_BYTES];
    int zeros = checksum(contents, 0);
    var name = new byte[256];
    var offsets = new long[MULTIFD_ADDRESSES];
    for (int syncs = 0; ; ) {
      in.skipNBytes(2 * Integer.BYTES); // Its magic and version.
      int flags = in.readInt();
      in.skipNBytes(Integer.BYTES);
      int whole = in.readInt();
      in.skipNBytes(Integer.BYTES + Long.BYTES);
      int empty = in.readInt();
      in.skipNBytes(Integer.BYTES + 3 * Long.BYTES);
      in.readFully(name);
      for (int i = 0; i < offsets.length; i++) {
        offsets[i] = in.readLong();
      }
      String of = new String(name, 0, Bytes.indexOf(name, (byte) 0), US_ASCII);
      for (int i = 0; i < whole + empty; i++) {
        if (i < whole) {
          in.readFully(contents);
        }
        note(new Place(of, offsets[i]), new Copy(syncs, i < whole ? checksum(contents, 0) : zeros));
      }
      syncs += flags & MULTIFD_SYNC;
    }
  }

  private void note(Place place, Copy copy) {
    copies.merge(place, copy, (known, next) -> next.syncs() >= known.syncs() ? next : known);
  }

  int pages() {
    return pages;
  }

  /** Whether a page was last sent with the contents that begin at this place in an array. */
  boolean has(int number, byte[] contents, int from) {
    return copies.get(new Place(ramBlock, (long) number * PAGE_BYTES)) instanceof Copy copy
        && copy.checksum() == checksum(contents, from);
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
        case SYNC_MARK -> syncMarks++;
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
      if (bytes / PAGE_BYTES > pages) {
        ramBlock = name;
        pages = Math.toIntExact(bytes / PAGE_BYTES);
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
    note(new Place(block, offset), new Copy(syncMarks, checksum(page, 0)));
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
