package waves.agent.reference;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static waves.agent.hypervisor.References.PAGE_BYTES;
import static waves.agent.reference.BlockAddress.SECTOR_BYTES;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The index of one disk: a {@link State}, the length that the file had then, and eight bytes for
 * each 4 KiB of the disk, which hold the fingerprint of the block that begins there, its sector
 * among those eight, and a checksum. The file is as sparse as the disk. It is never synced, since a
 * wrong entry only makes a reference miss.
 */
final class IndexFile implements Closeable {
  private static final long SECTOR_MASK = PAGE_BYTES / SECTOR_BYTES - 1;
  private static final long OF_ZEROS = checksums(ByteBuffer.allocate(PAGE_BYTES), 0);
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** A {@link BlockTable} uses none of these bits of a fingerprint. */
  private static final long CHECKSUM_MASK = 0xffL << 28;

  private static final int STATE_BYTES = 6 * Long.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  /** An index never takes the last of its file system, which the host needs more. */
  private static final double SPARE_SHARE = 0.05;

  private static final long MOST_SPARE_BYTES = 2L << 30;

  /**
   * How far a disk has been indexed.
   *
   * @param position where the pass that is under way has come to
   * @param passBytes the data that this pass has read
   * @param wholeBytes the data that the last whole pass read, or -1 if there has been none
   * @param preparation the one that ordered the pass, or 0 for a seed
   * @param entries how many have been written, of which the file never has fewer
   */
  record State(long position, long passBytes, long wholeBytes, long preparation, long entries) {
    static final State NONE = new State(0, 0, -1, 0, 0);

    /** Disks change, so each preparation begins afresh. */
    State within(long current) {
      return preparation == current ? this : new State(0, 0, -1, current, entries);
    }

    boolean isComplete() {
      return wholeBytes >= 0;
    }

    long indexedBytes() {
      return Math.max(passBytes, wholeBytes);
    }
  }

  /** Is given each block of an index. */
  interface Entries {
    void take(long fingerprint, long offset);
  }

  private final FileStore fileSystem;
  private final FileChannel file;
  private final Partitions partitions;
  private final long sizeBytes;
  private final ByteBuffer entries = ByteBuffer.allocate(BUFFER_BYTES);

  /** The start of a block that the last piece cut off. */
  private final ByteBuffer cutBlock = ByteBuffer.allocate(PAGE_BYTES);

  private long cutBlockAt;
  private long firstSlot;
  private State state;

  /** Opens or makes the index of a disk, to be written by one thread. */
  IndexFile(Path path, Partitions.Reader disk, long sizeBytes, long preparation)
      throws IOException {
    this.sizeBytes = sizeBytes;
    partitions = new Partitions(disk, sizeBytes);
    state = state(path).within(preparation);
    fileSystem = Files.getFileStore(path.resolveSibling("."));
    file = FileChannel.open(path, CREATE, READ, WRITE);
  }

  /**
   * A page's fingerprint, which is 0 for zeros. It need not resist a guest, and the processor
   * computes these two checksums ten times as fast as a hash that would.
   */
  static long fingerprint(ByteBuffer bytes, int at) {
    long mixed = (checksums(bytes, at) ^ OF_ZEROS) * GOLDEN_RATIO;
    return (mixed ^ (mixed >>> Integer.SIZE)) & ~(SECTOR_MASK | CHECKSUM_MASK);
  }

  /** The entry with its checksum. That is never 0, so a hole in the file is no entry. */
  private static long sealed(long entry, long slot) {
    long rest = entry & ~CHECKSUM_MASK;
    return rest
        | ((((rest + slot) * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(CHECKSUM_MASK))
            & CHECKSUM_MASK)
        | Long.lowestOneBit(CHECKSUM_MASK);
  }

  private static long checksums(ByteBuffer bytes, int at) {
    var high = new CRC32C();
    var low = new CRC32();
    high.update(bytes.slice(at, PAGE_BYTES));
    low.update(bytes.slice(at, PAGE_BYTES));
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  /** A file that was cut short, or whose start was overwritten, has none. */
  static State state(Path path) throws IOException {
    try (FileChannel stored = FileChannel.open(path)) {
      var fields = ByteBuffer.allocate(STATE_BYTES);
      stored.read(fields);
      fields.rewind();
      var state =
          new State(
              fields.getLong(),
              fields.getLong(),
              fields.getLong(),
              fields.getLong(),
              fields.getLong());
      long fileBytes = fields.getLong();
      return state.position >= 0 && fileBytes >= STATE_BYTES && fileBytes <= stored.size()
          ? state
          : State.NONE;
    } catch (NoSuchFileException none) {
      return State.NONE;
    }
  }

  /** Returns whether no entry is garbled or lost. Another thread may be writing the file. */
  @CanIgnoreReturnValue
  static boolean read(Path path, Entries entries) throws IOException {
    long unseen = state(path).entries;
    boolean garbled = false;
    try (RawImage stored = RawImage.cached(path)) {
      var buffer = ByteBuffer.allocate(BUFFER_BYTES);
      long end =
          Math.min(
              stored.sizeBytes(),
              STATE_BYTES + BlockAddress.MOST_DISK_BYTES / PAGE_BYTES * Long.BYTES);
      for (long at = stored.nextData(STATE_BYTES);
          at < end;
          at = stored.nextData(at + BUFFER_BYTES)) {
        stored.read(at, buffer.clear().limit((int) Math.min(BUFFER_BYTES, end - at)));
        long offset = (at - STATE_BYTES) / Long.BYTES * PAGE_BYTES;
        for (buffer.flip(); buffer.remaining() >= Long.BYTES; offset += PAGE_BYTES) {
          long entry = buffer.getLong();
          long fingerprint = entry & ~(SECTOR_MASK | CHECKSUM_MASK);
          if (entry != 0) {
            unseen--;
            garbled |= entry != sealed(entry, offset / PAGE_BYTES);
          }
          if (fingerprint != 0) {
            entries.take(fingerprint, offset + (entry & SECTOR_MASK) * SECTOR_BYTES);
          }
        }
      }
    }
    return !garbled && unseen <= 0;
  }

  State state() {
    return state;
  }

  /** Indexes a piece of the disk. A block that spans two counts if they come in order. */
  void add(long offset, ByteBuffer bytes) throws IOException {
    ByteBuffer piece = bytes.slice();
    if (cutBlock.position() > 0 && cutBlockAt + cutBlock.position() == offset) {
      if (cutBlock.put(ReferenceFormat.next(piece, cutBlock.remaining())).hasRemaining()) {
        return;
      }
      put(cutBlockAt, fingerprint(cutBlock, 0));
    }
    long end = offset + piece.limit();
    long at = partitions.nextBlock(offset);
    for (; at + PAGE_BYTES <= end; at = partitions.nextBlock(at + 1)) {
      put(at, fingerprint(piece, (int) (at - offset)));
    }
    cutBlockAt = at;
    cutBlock.clear().put(piece.position((int) (Math.min(at, end) - offset)));
  }

  private void put(long offset, long fingerprint) throws IOException {
    if (offset >= BlockAddress.MOST_DISK_BYTES) {
      return;
    }
    long slot = offset / PAGE_BYTES;
    if (!entries.hasRemaining() || slot != firstSlot + entries.position() / Long.BYTES) {
      flush();
      firstSlot = slot;
    }
    entries.putLong(sealed(fingerprint | (offset / SECTOR_BYTES & SECTOR_MASK), slot));
  }

  /** All the data of a range has been added. It counts if the pass had come to that range. */
  void passed(long from, long to, long dataBytes) throws IOException {
    if (from <= state.position && to >= state.position) {
      long passBytes = state.passBytes + dataBytes;
      state =
          to < sizeBytes
              ? new State(to, passBytes, state.wholeBytes, state.preparation, state.entries)
              : new State(0, 0, passBytes, state.preparation, state.entries);
      flush();
      var fields = ByteBuffer.allocate(STATE_BYTES).putLong(state.position);
      fields.putLong(state.passBytes).putLong(state.wholeBytes).putLong(state.preparation);
      fields.putLong(state.entries);
      write(fileSystem, file, fields.putLong(Math.max(STATE_BYTES, file.size())).flip(), 0);
    }
  }

  private void flush() throws IOException {
    long at = STATE_BYTES + firstSlot * Long.BYTES;
    var replaced = ByteBuffer.allocate(entries.position());
    file.read(replaced, at);
    long count = state.entries;
    for (replaced.clear(); replaced.hasRemaining(); ) {
      count += replaced.getLong() == 0 ? 1 : 0;
    }
    write(fileSystem, file, entries.flip(), at);
    state = new State(state.position, state.passBytes, state.wholeBytes, state.preparation, count);
    entries.clear();
  }

  static void write(FileStore fileSystem, FileChannel file, ByteBuffer bytes, long at)
      throws IOException {
    if (fileSystem.getUsableSpace()
        < Math.min(MOST_SPARE_BYTES, SPARE_SHARE * fileSystem.getTotalSpace())) {
      throw new IOException("there is no space left for its index on " + fileSystem);
    }
    while (bytes.hasRemaining()) {
      file.write(bytes, at + bytes.position());
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      flush();
    }
  }
}
