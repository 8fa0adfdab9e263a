package waves.agent.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import waves.agent.disk.Nbd.Extent;

/**
 * Works out which pages of a qcow2 file have changed, from the blocks that its guest has written
 * and from the image's tables. A bitmap on the file itself would tell that at once, but QEMU aborts
 * when it must mark one beyond the file's end, as after a discard or on a full file system.
 *
 * <p>A page has changed if it is part of a table that differs, if an entry that differs leads to
 * it, or if the guest has written the block that it holds. That is all as long as the image's
 * {@linkplain Qcow2Layout#outline outline} stays the same, which the caller checks. See {@code
 * journal/tracking-qcow2-files.md}.
 */
final class Qcow2Changes implements Closeable {
  /** The blocks that a guest has written. */
  interface Writes {
    Writes NONE = (_, to) -> new Nbd.Status(List.of(), to);

    /** Describes some of a range, from its start on. */
    Nbd.Status status(long from, long to) throws IOException;
  }

  private final int clusterBytes;
  private final TableCopies tables;
  private long[] secondLevel = {};
  private long[] refcountBlocks = {};

  /**
   * The clusters that an entry has come to lead to or has left, and those of moved tables. Each
   * explains one change of its reference count, which may reach the file much later.
   */
  private final PageSet explained = new PageSet();

  /** The clusters whose reference count has changed for no reason that the tables have shown. */
  private PageSet unexplained = new PageSet();

  /** Takes the tables as they are now. The whole file must be copied after this. */
  Qcow2Changes(Qcow2Layout.Source image) throws IOException {
    clusterBytes = new Qcow2Layout(image).clusterBytes;
    tables = new TableCopies(clusterBytes);
    try {
      new Scan(image, new PageSet()).run(Writes.NONE, 0, true);
    } catch (IOException e) {
      tables.close();
      throw e;
    }
    unexplained = new PageSet();
  }

  /**
   * Adds the pages that have changed since the last time. QEMU must have flushed the tables since
   * the last of these writes.
   *
   * <p>Only the second-level tables of written blocks are read, unless a reference count shows that
   * something else has changed one, as a block job does. A count may run one round ahead of its
   * table, unless the image is at rest.
   */
  void addTo(
      PageSet changed, Qcow2Layout.Source image, Writes writes, long sizeBytes, boolean rests)
      throws IOException {
    PageSet overdue = new PageSet();
    overdue.addAll(unexplained);
    new Scan(image, changed).run(writes, sizeBytes, false);
    if (!(rests ? unexplained : overdue.within(unexplained)).isEmpty()) {
      new Scan(image, changed).run(Writes.NONE, 0, true);
      unexplained = new PageSet();
    }
  }

  /**
   * Makes a piece of the file hold the tables as they were last compared. If the copy got them as
   * they are now, a table that changed back before the next comparison would stay wrong there.
   */
  void layTablesOver(long offset, ByteBuffer piece) throws IOException {
    tables.layOver(offset, piece);
  }

  @Override
  public void close() throws IOException {
    tables.close();
  }

  /** One comparison of the tables with their copies. */
  private final class Scan {
    private final TableCopies.Update update;
    private final Qcow2Layout layout;
    private final PageSet changed;
    private final Deque<Extent> written = new ArrayDeque<>();
    private long describedTo;

    /** Nothing has been allocated or freed in the first, which only learns the tables. */
    private final boolean isFirst = refcountBlocks.length == 0;

    Scan(Qcow2Layout.Source image, PageSet changed) throws IOException {
      this.changed = changed;
      update = tables.new Update(image);
      layout = new Qcow2Layout(update);
    }

    void run(Writes writes, long sizeBytes, boolean readsAll) throws IOException {
      long[] level = layout.secondLevelTables();
      long spanBytes = (long) clusterBytes / layout.entryBytes() * clusterBytes;
      for (int i = 0; i < Math.max(level.length, secondLevel.length); i++) {
        long before = at(secondLevel, i);
        long now = at(level, i);
        List<Extent> blocks = writtenBefore((i + 1) * spanBytes, writes, sizeBytes);
        if (before == now && (now == 0 || (blocks.isEmpty() && !readsAll))) {
          update.keep(now);
          continue;
        }
        ByteBuffer table = now == 0 ? ByteBuffer.allocate(clusterBytes) : update.take(now);
        if (!isFirst) {
          compareEntries(tableAt(before), table);
        }
        for (Extent block : blocks) {
          follow(table, block.offset() - i * spanBytes, block.end() - i * spanBytes);
        }
      }
      layout.readExtensions();
      var _ = layout.snapshots(); // It may move away and back between two looks at the outline.
      long[] counts = layout.refcountBlocks();
      for (int i = 0; i < counts.length; i++) {
        if (counts[i] != 0) {
          compareCounts(i, tableAt(at(refcountBlocks, i)), update.take(counts[i]));
        }
      }
      update.commit();
      secondLevel = level;
      refcountBlocks = counts;
      changed.addAll(update.differing);
      if (!isFirst) {
        explained.addAll(update.cameOrWent);
      }
      PageSet settled = unexplained.within(explained);
      unexplained.removeAll(settled);
      explained.removeAll(settled);
    }

    private ByteBuffer tableAt(long offset) throws IOException {
      return offset == 0 ? ByteBuffer.allocate(clusterBytes) : tables.cluster(offset);
    }

    /** The written blocks from the last call's end up to this one's. */
    private List<Extent> writtenBefore(long end, Writes writes, long sizeBytes) throws IOException {
      while (describedTo < Math.min(end, sizeBytes)) {
        Nbd.Status stretch = writes.status(describedTo, sizeBytes);
        written.addAll(stretch.marked());
        describedTo = stretch.end();
      }
      List<Extent> blocks = new ArrayList<>();
      while (!written.isEmpty() && written.getFirst().offset() < end) {
        Extent block = written.removeFirst();
        blocks.add(new Extent(block.offset(), Math.min(end, block.end()) - block.offset()));
        if (block.end() > end) {
          written.addFirst(new Extent(end, block.end() - end));
        }
      }
      return blocks;
    }

    private void compareEntries(ByteBuffer before, ByteBuffer now) {
      int entryBytes = layout.entryBytes();
      for (int at = 0; at < clusterBytes; at += entryBytes) {
        long old = before.getLong(at);
        long entry = now.getLong(at);
        if ((old | Qcow2Layout.UNSHARED) != (entry | Qcow2Layout.UNSHARED)
            || (entryBytes > Long.BYTES
                && before.getLong(at + Long.BYTES) != now.getLong(at + Long.BYTES))) {
          explained.add(layout.dataOf(old));
          explained.add(layout.dataOf(entry));
          changed.add(layout.dataOf(entry));
          if ((old & Qcow2Layout.UNSHARED) != 0) { // It is free now, and may have been emptied.
            changed.add(layout.dataOf(old));
          }
        }
      }
    }

    /** Adds the pages that hold a written range of the blocks of one table. */
    private void follow(ByteBuffer table, long from, long to) {
      for (long at = from; at < to; at = (at / clusterBytes + 1) * clusterBytes) {
        Extent data = layout.dataOf(table.getLong((int) (at / clusterBytes) * layout.entryBytes()));
        long within = at % clusterBytes;
        changed.add(
            data.length() == clusterBytes
                ? new Extent(data.offset() + within, Math.min(clusterBytes - within, to - at))
                : data);
      }
    }

    private void compareCounts(int block, ByteBuffer before, ByteBuffer now) {
      if (isFirst || before.equals(now)) {
        return;
      }
      int bits = layout.refcountBits();
      for (int at = 0; at < clusterBytes; at++) {
        if (before.get(at) != now.get(at)) {
          long cluster = ((long) block * clusterBytes + at) * Byte.SIZE / bits;
          unexplained.add(
              new Extent(
                  cluster * clusterBytes, (long) Math.ceilDiv(Byte.SIZE, bits) * clusterBytes));
        }
      }
    }
  }

  private static long at(long[] offsets, int index) {
    return index < offsets.length ? offsets[index] : 0;
  }
}
