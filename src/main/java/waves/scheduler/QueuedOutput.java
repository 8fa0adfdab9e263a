package waves.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Output that never makes its writer wait, for a standard error whose disk or reader hangs. What
 * does not fit in the queue is dropped, and counted.
 */
public final class QueuedOutput extends OutputStream {
  static final int MOST_BYTES = 4 << 20;
  private static final Duration LONGEST_DRAIN = Duration.ofSeconds(1);

  private final PrintStream target;
  private final Semaphore room = new Semaphore(MOST_BYTES);
  private final AtomicLong droppedBytes = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("output").factory());

  QueuedOutput(PrintStream target) {
    this.target = target;
  }

  /** Puts one before this process's standard error. */
  public static QueuedOutput ofStandardError() {
    var queued = new QueuedOutput(System.err);
    System.setErr(new PrintStream(queued, true, System.err.charset()));
    return queued;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    if (!room.tryAcquire(length)) {
      droppedBytes.addAndGet(length);
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
    long dropped = droppedBytes.getAndSet(0);
    writer.execute(() -> {
      if (dropped > 0) {
        target.writeBytes("[%d bytes of output were dropped]%n".formatted(dropped).getBytes(UTF_8));
      }
      target.writeBytes(copy);
      room.release(length);
    });
  }

  /** Waits a moment for what is queued to be written. */
  public void drain() {
    CompletableFuture.runAsync(target::flush, writer)
        .completeOnTimeout(null, LONGEST_DRAIN.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
