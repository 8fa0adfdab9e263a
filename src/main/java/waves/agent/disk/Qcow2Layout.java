package waves.agent.disk;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import waves.agent.disk.Nbd.Extent;

/**
 * Where the tables of a qcow2 image lie, as its header says. QEMU may be changing the image, so
 * whatever a table leads to may be nonsense, and is read only within QEMU's own limits.
 */
final class Qcow2Layout {
  private static final int MAGIC = 0x514649fb;
  private static final int VERSION_AT = 4;
  private static final int NAME_OFFSET_AT = 8;
  private static final int NAME_LENGTH_AT = 16;
  private static final int CLUSTER_BITS_AT = 20;
  private static final int SIZE_AT = 24;
  private static final int L1_ENTRIES_AT = 36;
  private static final int L1_OFFSET_AT = 40;
  private static final int REFCOUNTS_OFFSET_AT = 48;
  private static final int REFCOUNTS_CLUSTERS_AT = 56;
  private static final int SNAPSHOTS_AT = 60;
  private static final int SNAPSHOTS_OFFSET_AT = 64;
  private static final int FEATURES_AT = 72;
  private static final int REFCOUNT_ORDER_AT = 96;
  private static final int HEADER_LENGTH_AT = 100;
  private static final int FIELDS_BYTES = 104;

  private static final long EXTENDED_L2 = 1 << 4;

  /** Dirty, corrupt, a type of compression and extended entries. */
  private static final long KNOWN_FEATURES = 1 | 1 << 1 | 1 << 3 | EXTENDED_L2;

  private static final int BITMAPS = 0x23852875;
  private static final int KEYS = 0x0537be77;

  /** The backing image's format, the names of features, and that of a data file. */
  private static final Set<Integer> LEAD_NOWHERE = Set.of(0xe2792aca, 0x6803f857, 0x44415441);

  private static final int SNAPSHOT_FIELDS_BYTES = 40;
  private static final int BITMAP_FIELDS_BYTES = 24;
  private static final int MOST_SNAPSHOTS = 65_536;
  private static final long MOST_TABLE_BYTES = 64 << 20;

  private static final long OFFSET = 0x00fffffffffffe00L;
  private static final long COMPRESSED = 1L << 62;
  private static final int SECTOR_BYTES = 512;

  /** The flag of an entry whose cluster no snapshot shares. */
  static final long UNSHARED = 1L << 63;

  /** Gives the bytes of a range of the image's file. */
  interface Source {
    ByteBuffer read(Extent range) throws IOException;
  }

  final int clusterBytes;
  private final int clusterBits;
  private final Source file;
  private final ByteBuffer header;
  private final boolean isVersion2;

  Qcow2Layout(Source file) throws IOException {
    this.file = file;
    ByteBuffer fields = file.read(new Extent(0, FIELDS_BYTES));
    clusterBits = fields.getInt(CLUSTER_BITS_AT);
    isVersion2 = fields.getInt(VERSION_AT) == 2;
    if (fields.getInt(0) != MAGIC
        || clusterBits != Math.clamp(clusterBits, 9, 21)
        || !(isVersion2
            || (fields.getInt(VERSION_AT) == 3
                && (fields.getLong(FEATURES_AT) & ~KNOWN_FEATURES) == 0))) {
      throw unknown();
    }
    clusterBytes = 1 << clusterBits;
    header = file.read(new Extent(0, clusterBytes));
  }

  private static IOException unknown() {
    return new IOException("one of its images has a qcow2 header that the agent does not know");
  }

  /** How long an entry of a second-level table is. */
  int entryBytes() {
    return !isVersion2 && (header.getLong(FEATURES_AT) & EXTENDED_L2) != 0 ? 16 : 8;
  }

  int refcountBits() {
    return 1 << (isVersion2 ? 4 : Math.clamp(header.getInt(REFCOUNT_ORDER_AT), 0, 6));
  }

  /** Where each of the guest's second-level tables lies, or 0. */
  long[] secondLevelTables() throws IOException {
    return offsets(header.getLong(L1_OFFSET_AT), unsigned(header, L1_ENTRIES_AT) * Long.BYTES);
  }

  /** Where each block of reference counts lies, or 0. */
  long[] refcountBlocks() throws IOException {
    return offsets(
        header.getLong(REFCOUNTS_OFFSET_AT),
        unsigned(header, REFCOUNTS_CLUSTERS_AT) * clusterBytes);
  }

  /** The bytes of the file that an entry of a second-level table leads to. They may be none. */
  Extent dataOf(long entry) {
    if ((entry & COMPRESSED) == 0) {
      return new Extent(entry & OFFSET, (entry & OFFSET) == 0 ? 0 : clusterBytes);
    }
    int offsetBits = 62 - (clusterBits - 8);
    long sectors = ((entry & (COMPRESSED - 1)) >>> offsetBits) + 1;
    long offset = entry & ((1L << offsetBits) - 1);
    return new Extent(offset / SECTOR_BYTES * SECTOR_BYTES, sectors * SECTOR_BYTES);
  }

  /** Reads all that the header's extensions lead to: the slots of its keys, and stored bitmaps. */
  void readExtensions() throws IOException {
    long name = header.getLong(NAME_OFFSET_AT);
    long end = name > 0 && name < clusterBytes ? name : clusterBytes;
    long next = isVersion2 ? FEATURES_AT : unsigned(header, HEADER_LENGTH_AT);
    while (next + 8 <= end && header.getInt((int) next) != 0) {
      int type = header.getInt((int) next);
      int at = (int) next + 8;
      long length = unsigned(header, at - 4);
      if (type == KEYS && length >= 16 && at + length <= end) {
        var _ = table(header.getLong(at), header.getLong(at + 8));
      } else if (type == BITMAPS && length >= 24 && at + length <= end) {
        readBitmaps(table(header.getLong(at + 16), header.getLong(at + 8)));
      } else if (!LEAD_NOWHERE.contains(type)) {
        throw unknown();
      }
      next = at + padded(length);
    }
  }

  private void readBitmaps(ByteBuffer directory) throws IOException {
    for (long next = 0; next + BITMAP_FIELDS_BYTES <= directory.limit(); ) {
      int at = (int) next;
      for (long cluster :
          offsets(directory.getLong(at), unsigned(directory, at + 8) * Long.BYTES)) {
        var _ = table(cluster, clusterBytes);
      }
      next +=
          padded(BITMAP_FIELDS_BYTES + directory.getChar(at + 18) + unsigned(directory, at + 20));
    }
  }

  /**
   * Stands for the image's snapshots, its size and its backing image. While those are the same,
   * QEMU writes no cluster but those of the guest's own tables, and those that the tables lead to.
   */
  long outline() throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    hasher.putLong(header.getLong(SIZE_AT)).putInt(clusterBits).putInt(refcountBits());
    hasher.putBytes(table(header.getLong(NAME_OFFSET_AT), unsigned(header, NAME_LENGTH_AT)));
    hasher.putBytes(snapshots());
    return hasher.putLong(header.getLong(SNAPSHOTS_OFFSET_AT)).hash().asLong();
  }

  /**
   * The table of snapshots. It has the time of each to the nanosecond, and where its tables lie.
   */
  ByteBuffer snapshots() throws IOException {
    long start = header.getLong(SNAPSHOTS_OFFSET_AT);
    long bytes = 0;
    for (long left = Math.min(MOST_SNAPSHOTS, unsigned(header, SNAPSHOTS_AT)); left > 0; left--) {
      ByteBuffer fields = table(start + bytes, SNAPSHOT_FIELDS_BYTES);
      if (!fields.hasRemaining()) {
        break;
      }
      int namesBytes = fields.getChar(12) + fields.getChar(14);
      bytes += padded(SNAPSHOT_FIELDS_BYTES + unsigned(fields, 36) + namesBytes);
    }
    return table(start, bytes);
  }

  private long[] offsets(long offset, long bytes) throws IOException {
    ByteBuffer table = table(offset, bytes);
    var offsets = new long[table.limit() / Long.BYTES];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = table.getLong() & OFFSET & -clusterBytes;
    }
    return offsets;
  }

  /** Empty if there is no such table, or if QEMU could not have made it. */
  private ByteBuffer table(long offset, long bytes) throws IOException {
    return offset <= 0 || offset > OFFSET || bytes <= 0 || bytes > MOST_TABLE_BYTES
        ? ByteBuffer.allocate(0)
        : file.read(new Extent(offset, bytes));
  }

  private static long unsigned(ByteBuffer bytes, int at) {
    return Integer.toUnsignedLong(bytes.getInt(at));
  }

  private static long padded(long bytes) {
    return Math.ceilDiv(bytes, 8) * 8;
  }
}
