package waves.agent.disk;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Touches files for as long as a move may write the images in their store. Any later agent can so
 * tell, by that store's own clock, whether somebody else has written an image since.
 */
final class Pulse implements Closeable {
  private static final Duration BEAT = Duration.ofSeconds(1);

  /** A write that was under way may land this long after the last beat. */
  private static final Duration SLACK = Duration.ofSeconds(5);

  private final CountDownLatch closed = new CountDownLatch(1);
  private final Collection<Path> files;
  private volatile @Nullable Long asleepSinceNanos;

  /** Each file holds a JSON object. */
  Pulse(Collection<Path> files) {
    this.files = files;
  }

  /** Beats until it is closed, whenever {@code mayWrite} holds. */
  void start(Workers.Call<Boolean> mayWrite) {
    for (Path file : files) {
      Workers.start("pulse", () -> beat(file, mayWrite), _ -> {});
    }
  }

  private void beat(Path file, Workers.Call<Boolean> mayWrite) {
    asleepSinceNanos = System.nanoTime();
    while (!Uninterruptibles.awaitUninterruptibly(closed, BEAT)) {
      try {
        if (mayWrite.run()) {
          asleepSinceNanos = null;
          touch(file);
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(Pulse.class).debug("cannot tell whether to touch {}", file, e);
      }
      asleepSinceNanos = System.nanoTime();
    }
  }

  /** Whether it has missed beats because the agent stood still, and not because a store did. */
  boolean hasOverslept() {
    return asleepSinceNanos instanceof Long since
        && System.nanoTime() - since > SLACK.minus(BEAT).toNanos();
  }

  void beatNow() {
    files.forEach(Pulse::touch);
  }

  private static void touch(Path file) {
    try {
      Files.write(file, new byte[] {'{'}, StandardOpenOption.WRITE);
    } catch (IOException e) {
      LoggerFactory.getLogger(Pulse.class).debug("cannot touch {}", file, e);
    }
  }

  static boolean hadEndedBy(FileTime time, Path file) throws IOException {
    return time.toInstant().isAfter(Files.getLastModifiedTime(file).toInstant().plus(SLACK));
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
