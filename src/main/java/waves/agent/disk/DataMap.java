package waves.agent.disk;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.List;

/** The offsets of a disk that may hold data, as its storage has listed them for a first pass. */
record DataMap(RangeSet<Long> data) {
  private static final long STRETCH_BYTES = 256 << 20;

  static DataMap whole(long sizeBytes) {
    return new DataMap(ImmutableRangeSet.of(Range.closedOpen(0L, Math.max(1, sizeBytes))));
  }

  /** See {@link Original#status}. */
  Nbd.Status status(long from, long to) {
    Range<Long> next =
        Iterables.getFirst(data.subRangeSet(Range.closedOpen(from, to)).asRanges(), null);
    if (next == null) {
      return new Nbd.Status(List.of(), to);
    }
    long length = Math.min(STRETCH_BYTES, next.upperEndpoint() - next.lowerEndpoint());
    var extent = new Nbd.Extent(next.lowerEndpoint(), length);
    return new Nbd.Status(List.of(extent), extent.end());
  }
}
