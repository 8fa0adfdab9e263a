package waves.scheduler.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.util.function.CheckedRunnable;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * A write that failed for want of a file descriptor. It says nothing about the disk, so the write
 * is repeated, and only a shortage that lasts stops the replica.
 */
final class DescriptorShortage extends IOException {
  private static final long serialVersionUID = 1;
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY_AFTER = Duration.ofMillis(20);

  /** It has no cause, since only the root of a chain is shown to the operator. */
  private DescriptorShortage(IOException last) {
    super(
        "no file descriptor has been free for %d s (%s). Raise `ulimit -n` or the system's limit, and start the scheduler again"
            .formatted(PATIENCE.toSeconds(), last.getMessage()));
  }

  /** Does a write that may be begun again from its start. */
  static void outlast(CheckedRunnable<IOException> write) throws IOException {
    open(() -> {
      write.run();
      return true;
    });
  }

  /** The same for a step that gives something. */
  static <T> T open(CheckedSupplier<T, IOException> step) throws IOException {
    for (long retries = PATIENCE.dividedBy(RETRY_AFTER); ; retries--) {
      try {
        return step.get();
      } catch (IOException e) {
        if (!isOne(e)) {
          throw e;
        } else if (retries == 0) {
          throw new DescriptorShortage(e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_AFTER);
    }
  }

  /** Java gives only the C library's words for {@code EMFILE} and {@code ENFILE}. */
  private static boolean isOne(IOException failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("Too many open files"));
  }
}
