package waves.agent.reference;

import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits a destination's reads of blocks. A read that has begun cannot be called back, and the
 * switchover's own reads queue behind it. So no more are under way than the storage has shown that
 * it serves promptly. They also keep to the stream's rate, by what they really take from the
 * storage.
 */
final class ReadWindow {
  static final int MOST_READS = 32;

  /** About the longest that the storage may need to serve all the reads that are under way. */
  private static final double PROMPT_S = 0.025;

  /** Storage that is slow even for one read is left alone this many times as long as that took. */
  private static final int REST_FACTOR = 9;

  private static final double LONGEST_REST_S = 2;
  private static final double BURST_S = 0.05;
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  private final DoubleSupplier clock;
  private final Monitor monitor = new Monitor();
  private final Monitor.Guard open = monitor.newGuard(this::isOpen);
  private volatile double bytesPerS = Double.POSITIVE_INFINITY;
  private int most = 1;
  private int underWay;
  private double restsUntilS = Double.NEGATIVE_INFINITY;
  private double paidUntilS = Double.NEGATIVE_INFINITY;

  /** A read is charged this as it begins, since only its end shows what it takes. */
  private long usualBytes;

  /** A read that is under way, as one of so many. */
  record Read(double beganAtS, int among, long chargedBytes) {}

  ReadWindow(DoubleSupplier clock) {
    this.clock = clock;
  }

  void allow(double rate) {
    bytesPerS = rate;
  }

  boolean isOpen() {
    return underWay < most && clock.getAsDouble() >= Math.max(restsUntilS, paidUntilS);
  }

  /** Waits for a turn. Returns null if the read is no longer wanted by then. */
  @Nullable Read begin(BooleanSupplier wanted) {
    while (!monitor.enterWhenUninterruptibly(open, LOOK_EVERY)) {
      if (!wanted.getAsBoolean()) {
        return null;
      }
    }
    try {
      if (!wanted.getAsBoolean()) {
        return null;
      }
      charge(usualBytes);
      return new Read(clock.getAsDouble(), ++underWay, usualBytes);
    } finally {
      monitor.leave();
    }
  }

  void end(Read read, long tookBytes) {
    double nowS = clock.getAsDouble();
    double tookS = nowS - read.beganAtS;
    monitor.enter();
    try {
      underWay--;
      usualBytes = tookBytes;
      charge(tookBytes - read.chargedBytes);
      if (tookS <= PROMPT_S) {
        most = Math.clamp(read.among + 1, most, Math.min(most + 1, MOST_READS));
      } else if (read.among > 1) {
        most = Math.min(most, read.among / 2);
      } else {
        most = 1;
        restsUntilS = nowS + Math.min(REST_FACTOR * tookS, LONGEST_REST_S);
      }
    } finally {
      monitor.leave();
    }
  }

  private void charge(long bytes) {
    paidUntilS = Math.max(paidUntilS, clock.getAsDouble() - BURST_S) + (double) bytes / bytesPerS;
  }
}
