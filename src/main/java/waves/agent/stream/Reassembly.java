package waves.agent.stream;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts a stream in order, from pieces that repeat and overlap, for the one thread that writes it to
 * the hypervisor.
 */
final class Reassembly {
  static final long NOWHERE = Long.MAX_VALUE;

  /** The writer is not woken for less than this share of the window, unless the source asks. */
  private static final int BATCHES_A_WINDOW = 16;

  /** The place for the stream's bytes from an offset on. */
  record Gap(long at, ByteBuffer space) {
    long end() {
      return at + space.remaining();
    }
  }

  private final int windowBytes;
  private final int mostWindowBytes;
  private final int batchBytes;
  private final BufferLimit limit;
  private final Spool spool;

  /** The ends of the spans that came early, by their starts. */
  private final TreeMap<Long, Long> early = new TreeMap<>();

  /** The starts of the gaps that are being filled. */
  private final PriorityQueue<Long> filling = new PriorityQueue<>();

  /** The spans that hold compressed batches, until they are written. */
  private final RangeSet<Long> compressed = TreeRangeSet.create();

  private long firstCompressed = NOWHERE;
  private long needed;
  private long whole;
  private long pushed;
  private long written;
  private boolean closed;

  /**
   * Takes frames up to {@code mostWindowBytes} ahead, and sizes its batches for the usual window.
   */
  Reassembly(int windowBytes, int mostWindowBytes, BufferLimit limit) {
    this.limit = limit;
    this.windowBytes = windowBytes;
    this.mostWindowBytes = mostWindowBytes;
    batchBytes = windowBytes / BATCHES_A_WINDOW;
    spool = new Spool(mostWindowBytes + 2 * batchBytes, windowBytes, limit);
  }

  /** Takes all that remains in the buffer. Connections copy side by side, outside the lock. */
  void accept(long offset, ByteBuffer bytes) throws ProtocolException {
    long end = offset + bytes.remaining();
    long at = offset;
    do {
      Gap gap = claim(at, end);
      if (gap == null) {
        break;
      }
      ByteBuffer space = gap.space();
      space.put(space.position(), bytes, bytes.limit() - (int) (end - gap.at()), space.remaining());
      filled(gap);
      at = gap.end();
    } while (at < end);
    bytes.position(bytes.limit());
  }

  /** Comes before these bytes are accepted. */
  synchronized void markCompressed(long offset, long end) throws ProtocolException {
    requireInWindow(end);
    long at = Math.max(offset, whole);
    if (at < end) {
      compressed.add(Range.closedOpen(at, end));
      firstCompressed = Math.min(firstCompressed, at);
    }
  }

  private void requireInWindow(long end) throws ProtocolException {
    if (end - taken() > mostWindowBytes) {
      throw new ProtocolException("a frame is more than " + mostWindowBytes + " bytes ahead");
    }
  }

  /** Where the first of these bytes go that are not known to be here. Null if all are. */
  synchronized @Nullable Gap claim(long offset, long end) throws ProtocolException {
    requireInWindow(end);
    long at = Math.max(offset, whole);
    if (at >= end) {
      return null;
    }
    if (limit.freeBytes() == 0
        && end > Math.max(taken(), needed) + BufferLimit.LEAST_STREAM_BYTES) {
      // Its connection is reset, and the source sends it again, the earliest bytes first.
      throw new ProtocolException("this host's buffers are full");
    }
    filling.add(at);
    return new Gap(at, spool.at(at, end - at));
  }

  /** The claimed space now holds its bytes. */
  synchronized void filled(Gap gap) {
    filling.remove(gap.at());
    if (gap.at() > whole) {
      early.merge(gap.at(), gap.end(), Math::max);
      return;
    }
    whole = Math.max(whole, gap.end());
    while (!early.isEmpty() && early.firstKey() <= whole) {
      whole = Math.max(whole, early.pollFirstEntry().getValue());
    }
  }

  /**
   * Wakes the writer if it has a batch, or anything at all from before an offset, and returns
   * {@link #taken}.
   */
  synchronized long push(long urgentUpTo) {
    pushed = Math.max(pushed, urgentUpTo);
    if (hasWork()) {
      notifyAll();
    }
    return taken();
  }

  /**
   * What the source may forget: what is written, and what waits in order as in a socket. A
   * compressed batch may be any amount of work, so the source counts it until it is written.
   */
  synchronized long taken() {
    return Math.min(Math.min(whole, firstCompressed), written + 2L * batchBytes);
  }

  /**
   * Waits for bytes to write. They stay until {@link #written}. They are none if a compressed batch
   * comes first, and null once it is closed.
   */
  synchronized @Nullable ByteBuffer next() throws InterruptedException {
    while (!closed && !hasWork()) {
      wait();
    }
    return closed ? null : spool.at(written, Math.min(whole, firstCompressed) - written);
  }

  /** The writer can do nothing until the stream is whole up to here. */
  synchronized void need(long upTo) {
    needed = upTo;
  }

  synchronized boolean isWholeUpTo(long offset) {
    return whole >= offset;
  }

  /**
   * Where the next compressed bytes are, if all before them are here: none can then come between.
   */
  synchronized long nextCompressed(long offset) {
    long next = firstCompressedFrom(offset);
    return next < whole ? next : NOWHERE;
  }

  private long firstCompressedFrom(long offset) {
    if (offset <= firstCompressed) {
      return firstCompressed;
    }
    RangeSet<Long> later = compressed.subRangeSet(Range.atLeast(offset));
    return later.isEmpty() ? NOWHERE : later.span().lowerEndpoint();
  }

  /** For the writer: fills a buffer with bytes that are whole and not yet written. */
  void copy(long offset, ByteBuffer into) {
    for (long end = offset + into.remaining(); into.hasRemaining(); ) {
      into.put(view(end - into.remaining(), into.remaining()));
    }
  }

  private synchronized ByteBuffer view(long offset, int mostBytes) {
    return spool.at(offset, mostBytes);
  }

  /** Returns whether the source may be waiting to hear of it. */
  synchronized boolean written(int bytes) {
    long before = taken();
    written += bytes;
    spool.release(written);
    if (written > firstCompressed) {
      compressed.remove(Range.lessThan(written));
      firstCompressed = firstCompressedFrom(written);
    }
    if (!filling.isEmpty() && filling.element() < written) {
      // A repeat has overtaken a copy, which must not land on later bytes.
      spool.dropSpares();
    }
    return whole - before > windowBytes / 4 || (taken() > before && taken() == whole);
  }

  synchronized void close() {
    closed = true;
    spool.close();
    notifyAll();
  }

  synchronized boolean hasWork() {
    return whole > written
        && whole >= needed
        && (pushed > written || whole - written >= batchBytes || whole > firstCompressed);
  }
}
