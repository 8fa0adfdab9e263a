package waves.agent.disk;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import waves.net.SecureSocket;

/**
 * Joins {@link DiskRecord}s and a guest's memory into one stream, so that both share one lease.
 * Memory is read only when the stream is, since what is read ahead lengthens the pause.
 */
public final class Multiplexer implements ReadableByteChannel {
  private static final int MOST_WAITING_BYTES = 256 << 10;
  private static final int MOST_MEMORY_BYTES = 256 << 10;
  private static final int CAPACITY =
      MOST_WAITING_BYTES
          + DiskRecord.MOST_DISK_BYTES
          + MOST_MEMORY_BYTES
          + 2 * DiskRecord.HEADER_BYTES;

  /**
   * Once reads have waited this long in all, one gives nothing. Its reader must then send what it
   * has gathered, since the next record may wait for the answer to the last.
   */
  private static final Duration LULL = Duration.ofMillis(50);

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition filled = lock.newCondition();
  private final Condition emptied = lock.newCondition();
  private final Condition memoryWanted = lock.newCondition();

  /** Each holds whole records, and they change places when the second is empty. */
  private ByteBuffer filling = ByteBuffer.allocate(CAPACITY);

  private ByteBuffer draining = ByteBuffer.allocate(CAPACITY).flip();
  private final Stopwatch waited = Stopwatch.createUnstarted();
  private int wantedBytes;
  private boolean ended;
  private volatile @Nullable IOException failure;
  private volatile @Nullable ReadableByteChannel memory;

  /** Adds a record, once few enough bytes are waiting. */
  public void put(DiskRecord kind, ByteBuffer... parts) throws IOException {
    lock.lock();
    try {
      while (filling.position() > MOST_WAITING_BYTES && failure == null) {
        emptied.awaitUninterruptibly();
      }
      requireOpen();
      append(kind, parts);
      ended = kind == DiskRecord.END;
    } finally {
      lock.unlock();
    }
  }

  private void append(DiskRecord kind, ByteBuffer... parts) {
    int start = filling.position();
    filling.putInt(0);
    for (ByteBuffer part : parts) {
      filling.put(part);
    }
    filling.putInt(start, kind.header(filling.position() - start - DiskRecord.HEADER_BYTES));
    filled.signal();
  }

  /** Carries what a channel gives from now on, and owns it. {@code onEnd} follows its last byte. */
  public void carry(ReadableByteChannel channel, Runnable onEnd) {
    memory = channel;
    if (!isOpen()) {
      SecureSocket.closeQuietly(channel);
    }
    Workers.start(
        "disk-memory",
        () -> {
          pump(channel);
          onEnd.run();
        },
        this::fail);
  }

  private void pump(ReadableByteChannel channel) throws IOException {
    var buffer = ByteBuffer.allocate(MOST_MEMORY_BYTES);
    while (channel.read(buffer.clear().limit(awaitWanted())) >= 0) {
      lock.lock();
      try {
        wantedBytes = 0;
        append(DiskRecord.MEMORY, buffer.flip());
      } finally {
        lock.unlock();
      }
    }
  }

  private int awaitWanted() throws IOException {
    lock.lock();
    try {
      while (wantedBytes == 0 && failure == null) {
        memoryWanted.awaitUninterruptibly();
      }
      requireOpen();
      return wantedBytes;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    lock.lock();
    try {
      if (!draining.hasRemaining()) {
        refill(into.remaining());
      }
      requireOpen();
      int length = Math.min(draining.remaining(), into.remaining());
      into.put(draining.array(), draining.position(), length);
      draining.position(draining.position() + length);
      return length == 0 && ended && into.hasRemaining() ? -1 : length;
    } finally {
      lock.unlock();
    }
  }

  private void refill(int roomBytes) {
    wantedBytes = Math.clamp(roomBytes - DiskRecord.HEADER_BYTES, 1, MOST_MEMORY_BYTES);
    memoryWanted.signal();
    boolean gaveBytes = draining.limit() > 0;
    while (filling.position() == 0 && !ended && failure == null) {
      if (!gaveBytes) {
        filled.awaitUninterruptibly();
      } else if (waited.elapsed().compareTo(LULL) < 0) {
        var _ = Uninterruptibles.awaitUninterruptibly(filled, LULL.minus(waited.start().elapsed()));
        waited.stop();
      } else {
        waited.reset();
        break;
      }
    }
    ByteBuffer empty = draining.clear();
    draining = filling.flip();
    filling = empty;
    emptied.signal();
  }

  /** What has been put and not yet read. */
  public int waitingBytes() {
    lock.lock();
    try {
      return filling.position() + draining.remaining();
    } finally {
      lock.unlock();
    }
  }

  void requireOpen() throws IOException {
    if (failure instanceof IOException cause) {
      throw new IOException(cause.getMessage(), cause);
    }
  }

  /** Makes every call throw from now on. The first cause stands. */
  public void fail(IOException cause) {
    lock.lock();
    try {
      if (failure == null) {
        failure = cause;
      }
      List.of(filled, emptied, memoryWanted).forEach(Condition::signalAll);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public boolean isOpen() {
    return failure == null;
  }

  @Override
  public void close() {
    fail(new IOException("the stream is closed"));
    if (memory instanceof ReadableByteChannel channel) {
      SecureSocket.closeQuietly(channel);
    }
  }
}
