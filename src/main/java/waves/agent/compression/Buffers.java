package waves.agent.compression;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Buffers for batches, passed from stream to stream. They lie outside the heap, since the library
 * would hold up the collector, and so the whole agent, for as long as it worked on an array.
 */
public final class Buffers {
  /** Each size is this many times the last, so a host of many slow streams holds small buffers. */
  private static final int STEP = 4;

  private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();

  private final int leastBytes;
  private final ListMultimap<Integer, ByteBuffer> spareByCapacity = ArrayListMultimap.create();

  Buffers(int leastBytes) {
    this.leastBytes = leastBytes;
  }

  /** A new buffer outside the heap. Only a collection frees it. */
  public static ByteBuffer allocate(int capacity) {
    ALLOCATED_BYTES.addAndGet(capacity);
    return ByteBuffer.allocateDirect(capacity);
  }

  /** All that this process has ever had from {@link #allocate}. */
  public static long allocatedBytes() {
    return ALLOCATED_BYTES.get();
  }

  /** Its capacity also holds what zstd may make of so many bytes at worst, and a header. */
  public ByteBuffer take(int bytes) {
    int size = leastBytes;
    while (size < bytes) {
      size *= STEP;
    }
    int capacity = size + size / 128 + 512;
    synchronized (this) {
      List<ByteBuffer> spare = spareByCapacity.get(capacity);
      if (!spare.isEmpty()) {
        return spare.removeLast().clear().limit(bytes);
      }
    }
    return allocate(capacity).limit(bytes);
  }

  /** Only the one thread that uses a buffer may give it back. */
  public synchronized void giveBack(ByteBuffer buffer) {
    spareByCapacity.put(buffer.capacity(), buffer);
  }

  /** Leaves the spare ones to the collector. */
  public synchronized void dropSpares() {
    spareByCapacity.clear();
  }
}
