package waves.agent;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Checks, just before a guest is stopped, that its network disks answer. A stop waits for all the
 * guest's requests and cannot be called off, so the guest would stand still until the storage is
 * back. The check starts a program, and so is made ahead of the order to stop.
 */
final class StorageCheck {
  /** Long enough for the rest of a group to prepare, and for the order to arrive. */
  static final Duration GOOD_FOR = Duration.ofSeconds(2);

  /** It throws if the storage does not answer within a few seconds. */
  interface Probe {
    void run() throws IOException;
  }

  private record Result(long beganNs, long atNs, @Nullable IOException failure) {}

  private final Probe probe;
  private final Executor aside;
  private final Ticker ticker;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile @Nullable Result last;

  StorageCheck(Probe probe, Executor aside, Ticker ticker) {
    this.probe = probe;
    this.aside = aside;
    this.ticker = ticker;
  }

  boolean hasJustPassed() {
    return last instanceof Result result && isGoodFor(result, 0);
  }

  private boolean isGoodFor(Result result, long moreNs) {
    return result.failure == null && ticker.read() + moreNs - result.atNs < GOOD_FOR.toNanos();
  }

  /**
   * Begins a check, unless one is under way or the last is good for some time yet. It begins early
   * enough to leave no gap, since all the members of a group must have passed at the same moment.
   */
  void renew() {
    boolean isDue =
        !(last instanceof Result result && isGoodFor(result, 2 * (result.atNs - result.beganNs)));
    if (isDue && isRunning.compareAndSet(false, true)) {
      long beganNs = ticker.read();
      aside.execute(() -> {
        try {
          probe.run();
          last = new Result(beganNs, ticker.read(), null);
        } catch (IOException e) {
          last = new Result(beganNs, ticker.read(), e);
        } finally {
          isRunning.set(false);
        }
      });
    }
  }

  /** For the stop itself, which a leader also orders once it has waited long enough. */
  void requireNoStall() throws IOException {
    if (last instanceof Result result && result.failure != null) {
      throw new IOException(result.failure.getMessage(), result.failure);
    }
  }
}
