package waves.agent.reference;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import waves.agent.compression.Buffers;

/** Counts the chunks that all of an agent's streams hold, to and from its host. */
final class Room {
  private static final long MOST_BYTES = 128 << 20;
  private static final AtomicLong USED_BYTES = new AtomicLong();

  private Room() {}

  static boolean isLeft() {
    return USED_BYTES.get() < MOST_BYTES;
  }

  static ByteBuffer take(Buffers buffers, int bytes) {
    ByteBuffer buffer = buffers.take(bytes);
    USED_BYTES.addAndGet(buffer.capacity());
    return buffer;
  }

  static void giveBack(Buffers buffers, ByteBuffer buffer) {
    abandon(buffer);
    buffers.giveBack(buffer);
  }

  /** Leaves to the collector a buffer that another thread may still use. */
  static void abandon(ByteBuffer buffer) {
    USED_BYTES.addAndGet(-buffer.capacity());
  }
}
