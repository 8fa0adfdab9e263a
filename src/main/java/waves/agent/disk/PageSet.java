package waves.agent.disk;

import static waves.agent.disk.Nbd.PAGE_BYTES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import waves.agent.disk.Nbd.Extent;

/** Some pages of a file. It takes memory only near those, and at most a bit for each page. */
final class PageSet {
  private static final int CHUNK_PAGES = 4096;
  private static final long CHUNK_BYTES = (long) CHUNK_PAGES * PAGE_BYTES;

  private final NavigableMap<Long, BitSet> chunks = new TreeMap<>();

  /** Adds every page that the range touches. */
  void add(Extent range) {
    set(range, true);
  }

  /** Removes every page that the range touches. */
  void remove(Extent range) {
    set(range, false);
  }

  private void set(Extent range, boolean present) {
    for (long at = range.offset(); at < range.end(); ) {
      long start = at / CHUNK_BYTES * CHUNK_BYTES;
      long end = Math.min(range.end(), start + CHUNK_BYTES);
      BitSet pages = chunks.computeIfAbsent(start, _ -> new BitSet());
      pages.set(
          (int) ((at - start) / PAGE_BYTES), (int) Math.ceilDiv(end - start, PAGE_BYTES), present);
      if (pages.isEmpty()) {
        chunks.remove(start);
      }
      at = end;
    }
  }

  /** Keeps only the pages of a file of this length. */
  void cutAt(long lengthBytes) {
    chunks.tailMap(lengthBytes, true).clear();
    remove(new Extent(Math.ceilDiv(lengthBytes, PAGE_BYTES) * PAGE_BYTES, CHUNK_BYTES));
  }

  void addAll(PageSet other) {
    other.chunks.forEach(
        (start, pages) -> chunks.computeIfAbsent(start, _ -> new BitSet()).or(pages));
  }

  void removeAll(PageSet other) {
    chunks.forEach((start, pages) -> pages.andNot(other.chunks.getOrDefault(start, new BitSet())));
    chunks.values().removeIf(BitSet::isEmpty);
  }

  /** The pages that both have. */
  PageSet within(PageSet other) {
    var both = new PageSet();
    both.addAll(this);
    both.chunks.forEach(
        (start, pages) -> pages.and(other.chunks.getOrDefault(start, new BitSet())));
    both.chunks.values().removeIf(BitSet::isEmpty);
    return both;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  long bytes() {
    return chunks.values().stream().mapToLong(BitSet::cardinality).sum() * PAGE_BYTES;
  }

  /** Describes some of a range, from its start on, with these pages marked. */
  Nbd.Status status(long from, long to) {
    if (!(chunks.ceilingKey(from / CHUNK_BYTES * CHUNK_BYTES) instanceof Long start)
        || start >= to) {
      return new Nbd.Status(List.of(), to);
    }
    BitSet pages = chunks.getOrDefault(start, new BitSet());
    List<Extent> marked = new ArrayList<>();
    for (int first = pages.nextSetBit(0); first >= 0; ) {
      int next = pages.nextClearBit(first);
      long offset = Math.max(from, start + (long) first * PAGE_BYTES);
      long end = Math.min(to, start + (long) next * PAGE_BYTES);
      if (offset < end) {
        marked.add(new Extent(offset, end - offset));
      }
      first = pages.nextSetBit(next);
    }
    return new Nbd.Status(marked, Math.min(to, start + CHUNK_BYTES));
  }
}
