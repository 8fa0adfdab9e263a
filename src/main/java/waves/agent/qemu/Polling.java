package waves.agent.qemu;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for what a hypervisor sends no event for. */
public final class Polling {
  private static final Duration POLL = Duration.ofMillis(2);

  /** What is waited for. */
  public interface Condition {
    boolean holds() throws IOException;
  }

  private Polling() {}

  /** If time runs out, the error says that {@code who} did not do {@code what}. */
  public static void await(Duration most, Object who, String what, Condition condition)
      throws IOException {
    if (!holdsWithin(most, condition)) {
      throw new IOException("%s did not %s within %d s".formatted(who, what, most.toSeconds()));
    }
  }

  public static boolean holdsWithin(Duration most, Condition condition) throws IOException {
    return holdsWithin(most, POLL, condition);
  }

  public static boolean holdsWithin(Duration most, Duration every, Condition condition)
      throws IOException {
    long endNanos = System.nanoTime() + most.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
      sleep(every);
    }
    return true;
  }

  public static void sleep(Duration time) throws IOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the hypervisor");
    }
  }
}
