package waves.agent.reference;

import static java.util.Objects.requireNonNull;
import static waves.agent.hypervisor.References.PAGE_BYTES;
import static waves.agent.reference.BlockAddress.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.TreeSet;

/**
 * Where a disk's blocks begin. A file system counts them from the start of its partition, which
 * older tools put at any sector. The guest writes the MBR or GPT, so little of it is read, and a
 * false one only loses matches.
 */
public final class Partitions {
  private static final int MBR_ENTRIES_AT = 446;
  private static final int MBR_ENTRY_BYTES = 16;
  private static final int MBR_SIGNATURE_AT = 510;
  private static final char MBR_SIGNATURE = 0xaa55;
  private static final int MOST_TABLES = 64;
  private static final long GPT_SIGNATURE = 0x5452415020494645L;
  private static final int GPT_ENTRIES_SECTOR_AT = 72;
  private static final int GPT_ENTRY_BYTES = 128;
  private static final int GPT_ENTRIES = 128;
  private static final int GPT_FIRST_SECTOR_AT = 32;

  /** Fills a buffer from a disk. */
  public interface Reader {
    void read(long offset, ByteBuffer into) throws IOException;
  }

  private final TreeSet<Long> starts = new TreeSet<>(List.of(0L, Long.MAX_VALUE));
  private final Reader disk;
  private final long sectors;
  private int tables;

  Partitions(Reader disk, long sizeBytes) throws IOException {
    this.disk = disk;
    sectors = sizeBytes / SECTOR_BYTES;
    readMbr(0, 0);
  }

  /** The first offset from this one on at which a block begins. */
  long nextBlock(long offset) {
    long aligned =
        offset + Math.floorMod(requireNonNull(starts.floor(offset)) - offset, PAGE_BYTES);
    return Math.min(aligned, requireNonNull(starts.ceiling(offset)));
  }

  /** The tables of logical partitions name each other by their distance from the first. */
  private void readMbr(long sector, long firstExtended) throws IOException {
    ByteBuffer table = read(sector, SECTOR_BYTES);
    if (table.getChar(MBR_SIGNATURE_AT) != MBR_SIGNATURE) {
      return;
    }
    for (int at = MBR_ENTRIES_AT; at < MBR_SIGNATURE_AT; at += MBR_ENTRY_BYTES) {
      long first = Integer.toUnsignedLong(table.getInt(at + 8));
      switch (Byte.toUnsignedInt(table.get(at + 4))) {
        case 0 -> {}
        case 0xee -> readGpt();
        case 0x05, 0x0f, 0x85 ->
            readMbr(firstExtended + first, sector == 0 ? first : firstExtended);
        default -> add(sector + first);
      }
    }
  }

  private void readGpt() throws IOException {
    ByteBuffer header = read(1, SECTOR_BYTES);
    if (header.getLong(0) == GPT_SIGNATURE) {
      ByteBuffer entries =
          read(header.getLong(GPT_ENTRIES_SECTOR_AT), GPT_ENTRIES * GPT_ENTRY_BYTES);
      for (int i = 0; i < GPT_ENTRIES; i++) {
        add(entries.getLong(i * GPT_ENTRY_BYTES + GPT_FIRST_SECTOR_AT));
      }
    }
  }

  private void add(long sector) {
    if (sector > 0 && sector < sectors) {
      starts.add(sector * SECTOR_BYTES);
    }
  }

  /** Gives zeros for what is not on the disk, and once too many tables have been read. */
  private ByteBuffer read(long sector, int bytes) throws IOException {
    var buffer = ByteBuffer.allocate(bytes);
    if (tables++ < MOST_TABLES && sector >= 0 && sector <= sectors - bytes / SECTOR_BYTES) {
      disk.read(sector * SECTOR_BYTES, buffer);
    }
    return buffer.order(ByteOrder.LITTLE_ENDIAN);
  }
}
