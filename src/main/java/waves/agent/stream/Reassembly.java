package waves.agent.stream;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts a stream in order, from pieces that repeat and overlap, for the threads that take turns to
 * write it to the hypervisor.
 */
final class Reassembly {
  /** The writer is not woken for less than this share of the window, unless the source asks. */
  private static final int BATCHES_A_WINDOW = 16;

  /** The place for the stream's bytes from an offset on. */
  record Gap(long at, ByteBuffer space) {
    /** How far it has been filled. */
    long end() {
      return at + space.position();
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

  /** Where the first unwritten record begins that is not known to be raw memory. */
  private long rawUpTo;

  private long needed;
  private long whole;
  private long pushed;
  private long written;

  /** A thread has the turn to write, until it says what it has {@link #written}. */
  private boolean writing;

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

  /**
   * Where the first of these bytes go that are not known to be here. Null if all are. Connections
   * fill their gaps side by side, outside the lock.
   */
  synchronized @Nullable Gap claim(long offset, long end) throws ProtocolException {
    if (end - taken() > mostWindowBytes) {
      throw new ProtocolException("a frame is more than " + mostWindowBytes + " bytes ahead");
    }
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

  /** The claimed space now holds its bytes up to its position, and will be given no more. */
  synchronized void filled(Gap gap) {
    filling.remove(gap.at());
    if (gap.end() == gap.at()) {
      return;
    } else if (gap.at() > whole) {
      early.merge(gap.at(), gap.end(), Math::max);
      return;
    }
    whole = Math.max(whole, gap.end());
    while (!early.isEmpty() && early.firstKey() <= whole) {
      whole = Math.max(whole, early.pollFirstEntry().getValue());
    }
    passRawRecords();
  }

  /**
   * Wakes the writer if it has a batch, or anything at all from before an offset, and returns
   * {@link #taken}.
   */
  synchronized long push(long urgentUpTo) {
    pushed = Math.max(pushed, urgentUpTo);
    if (!writing && hasWork()) {
      notifyAll();
    }
    return taken();
  }

  /**
   * What the source may forget: what is written, and raw memory that waits in order as in a socket.
   * Any other record may be any amount of work, so the source counts it until it is written.
   */
  synchronized long taken() {
    return Math.min(Math.min(whole, rawUpTo), written + 2L * batchBytes);
  }

  /**
   * Waits until there is something to write, and takes the turn. Returns false once it is closed.
   */
  synchronized boolean awaitWork() throws InterruptedException {
    while (!closed && (writing || !hasWork())) {
      wait();
    }
    writing = true;
    return !closed;
  }

  /** Whether raw memory is next, however little, and nobody is writing. */
  synchronized boolean hasRawWork() {
    return !closed && !writing && Math.min(whole, rawUpTo) > written;
  }

  /** Takes the turn to write, if it {@link #hasRawWork}. */
  synchronized boolean claimRawWork() {
    boolean claimed = hasRawWork();
    writing |= claimed;
    return claimed;
  }

  /** The first of these bytes, as far as they have arrived. They stay until {@link #written}. */
  synchronized ByteBuffer arrived(long offset, long end) {
    return spool.at(offset, Math.min(whole, end) - offset);
  }

  /** The writer can do nothing until the stream is whole up to here. */
  synchronized void need(long upTo) {
    needed = upTo;
  }

  synchronized boolean isWholeUpTo(long offset) {
    return whole >= offset;
  }

  synchronized long rawUpTo() {
    return rawUpTo;
  }

  private void passRawRecords() {
    while (whole >= rawUpTo + Records.HEADER_BYTES) {
      int header = intAt(rawUpTo);
      if (!Records.is(Records.Kind.MEMORY, header)) {
        return;
      }
      rawUpTo += Records.HEADER_BYTES + Records.length(header);
    }
  }

  /** Reads from bytes that are whole and not yet written. */
  int intAt(long offset) {
    var bytes = ByteBuffer.allocate(Integer.BYTES);
    copy(offset, bytes);
    return bytes.getInt(0);
  }

  /** For the writer: fills a buffer with bytes that are whole and not yet written. */
  void copy(long offset, ByteBuffer into) {
    for (long end = offset + into.remaining(); into.hasRemaining(); ) {
      into.put(arrived(end - into.remaining(), end));
    }
  }

  /** Ends a turn to write. Returns whether the source may be waiting to hear of it. */
  synchronized boolean written(int bytes) {
    long before = taken();
    writing = false;
    written += bytes;
    spool.release(written);
    if (written > rawUpTo) {
      rawUpTo = written;
      passRawRecords();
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
        && (pushed > written
            || whole - written >= batchBytes
            || whole >= rawUpTo + Records.HEADER_BYTES);
  }
}
