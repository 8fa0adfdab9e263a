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
import org.slf4j.LoggerFactory;

/**
 * Touches files for as long as a move answers for the writes to the images in their store. Any
 * later agent can so tell, by that store's own clock, whether somebody else has written since.
 */
final class Pulse implements Closeable {
  private static final Duration BEAT = Duration.ofSeconds(1);

  /** A write that was under way may land this long after the last beat. */
  static final Duration SLACK = Duration.ofSeconds(5);

  /** It is asked before each beat. */
  interface Voucher {
    boolean mayTouch(Path file) throws IOException;
  }

  private final CountDownLatch closed = new CountDownLatch(1);

  /** Each file holds a JSON object. */
  void start(Collection<Path> files, Voucher voucher) {
    for (Path file : files) {
      Workers.start("pulse", () -> beat(file, voucher), _ -> {});
    }
  }

  private void beat(Path file, Voucher voucher) {
    while (!Uninterruptibles.awaitUninterruptibly(closed, BEAT)) {
      try {
        if (voucher.mayTouch(file)) {
          Files.write(file, new byte[] {'{'}, StandardOpenOption.WRITE);
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(Pulse.class).debug("cannot touch {}", file, e);
      }
    }
  }

  static boolean hadEndedBy(FileTime time, Path file) throws IOException {
    return hadEndedBy(time, Files.getLastModifiedTime(file));
  }

  static boolean hadEndedBy(FileTime time, FileTime lastBeat) {
    return time.toInstant().isAfter(lastBeat.toInstant().plus(SLACK));
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
