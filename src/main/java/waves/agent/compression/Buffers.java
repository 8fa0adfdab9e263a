package waves.agent.compression;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * Buffers for batches, passed from stream to stream. They lie outside the heap, since the library
 * would hold up the collector, and so the whole agent, for as long as it worked on an array.
 */
public final class Buffers {
  private final int capacity;
  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();

  Buffers(int capacity) {
    this.capacity = capacity;
  }

  public ByteBuffer take() {
    ByteBuffer buffer;
    synchronized (this) {
      buffer = spare.poll();
    }
    return buffer == null ? ByteBuffer.allocateDirect(capacity) : buffer.clear();
  }

  /** Only the one thread that uses a buffer may give it back. */
  public synchronized void giveBack(ByteBuffer buffer) {
    spare.push(buffer);
  }

  /** Leaves the spare ones to the collector. */
  public synchronized void dropSpares() {
    spare.clear();
  }
}
