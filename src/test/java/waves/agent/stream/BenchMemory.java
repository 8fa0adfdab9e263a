package waves.agent.stream;

import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.concurrent.atomic.AtomicLong;

/** A guest that goes round some pages. Every byte is copied, as a hypervisor's socket would. */
final class BenchMemory implements ByteChannel {
  static final int PIECE_BYTES = 256 << 10;

  private final AtomicLong bytes = new AtomicLong();
  private final ByteBuffer pages;
  private volatile long lastByte = Long.MAX_VALUE;

  BenchMemory() {
    this(ByteBuffer.allocate(PIECE_BYTES));
  }

  BenchMemory(ByteBuffer pages) {
    this.pages = pages;
  }

  /** How many it has given or taken. */
  long bytes() {
    return bytes.get();
  }

  /** Returns the length of the whole stream. */
  synchronized long endAfter(long moreBytes) {
    lastByte = bytes.get() + moreBytes;
    return lastByte;
  }

  @Override
  public synchronized int read(ByteBuffer into) {
    int at = (int) (bytes.get() % pages.limit());
    int length = Math.min(Math.min(PIECE_BYTES, pages.limit() - at), into.remaining());
    length = (int) Math.min(length, lastByte - bytes.get());
    into.put(pages.slice(at, length));
    bytes.addAndGet(length);
    return length > 0 ? length : -1;
  }

  @Override
  public int write(ByteBuffer from) {
    int length = Math.min(pages.limit(), from.remaining());
    pages.put(0, from, from.position(), length);
    from.position(from.position() + length);
    bytes.addAndGet(length);
    return length;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() {}
}
