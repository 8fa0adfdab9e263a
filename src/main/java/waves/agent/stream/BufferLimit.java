package waves.agent.stream;

import java.util.concurrent.atomic.AtomicLong;

/** What all the {@link Spool}s of one agent may hold together, in real bytes. */
final class BufferLimit {
  /** Half of what lasts in an agent's heap, and more than one stream's widest window. */
  static final long AGENT_BYTES = 160 << 20;

  /** A stream may always have this much on its way, so that no other can stop it. */
  static final int LEAST_STREAM_BYTES = 1 << 20;

  /** Blocks that wait to be used again get this fraction of the limit, beside it. */
  private static final int SPARE_PART = 4;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong spareBytes = new AtomicLong();

  BufferLimit(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long freeBytes() {
    return Math.max(0, limitBytes - usedBytes.get());
  }

  boolean hasTooManySpares() {
    return spareBytes.get() > limitBytes / SPARE_PART;
  }

  /** Takes a change in what one spool holds. */
  void add(long used, long spare) {
    usedBytes.addAndGet(used);
    spareBytes.addAndGet(spare);
  }

  long heldBytes() {
    return usedBytes.get() + spareBytes.get();
  }
}
