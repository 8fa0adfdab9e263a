package waves.agent.stream;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts a stream in order, from pieces that repeat and overlap, for the one thread that writes it to
 * the hypervisor.
 */
final class Reassembly {
  /** The writer is not woken for less than this share of the window, unless the source asks. */
  private static final int BATCHES_A_WINDOW = 16;

  private final int windowBytes;
  private final int batchBytes;
  private final Spool spool;

  /** The ends of the spans that came early, by their starts. */
  private final TreeMap<Long, Long> early = new TreeMap<>();

  private long whole;
  private long pushed;
  private long written;
  private boolean closed;

  Reassembly(int windowBytes) {
    this.windowBytes = windowBytes;
    batchBytes = windowBytes / BATCHES_A_WINDOW;
    spool = new Spool(windowBytes + 2 * batchBytes);
  }

  /** Takes all that remains in the buffer. */
  synchronized void accept(long offset, ByteBuffer bytes) throws ProtocolException {
    long end = offset + bytes.remaining();
    if (end - taken() > windowBytes) {
      throw new ProtocolException("a frame is more than " + windowBytes + " bytes ahead");
    }
    for (long at = Math.max(offset, whole); at < end; ) {
      ByteBuffer space = spool.at(at, end - at);
      space.put(space.position(), bytes, bytes.limit() - (int) (end - at), space.remaining());
      at += space.remaining();
    }
    bytes.position(bytes.limit());
    if (offset > whole) {
      early.merge(offset, end, Math::max);
      return;
    }
    whole = Math.max(whole, end);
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

  /** What the source may forget: what is written, and what waits in order as in a socket. */
  synchronized long taken() {
    return Math.min(whole, written + 2L * batchBytes);
  }

  /** Waits for bytes to write. They stay until {@link #written}. Null once it is closed. */
  synchronized @Nullable ByteBuffer next() throws InterruptedException {
    while (!closed && !hasWork()) {
      wait();
    }
    return closed ? null : spool.at(written, whole - written);
  }

  /** Returns whether the source may be waiting to hear of it. */
  synchronized boolean written(int bytes) {
    long before = taken();
    written += bytes;
    spool.release(written);
    return whole - before > windowBytes / 4 || (taken() > before && taken() == whole);
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  synchronized boolean hasWork() {
    return whole > written && (pushed > written || whole - written >= batchBytes);
  }
}
