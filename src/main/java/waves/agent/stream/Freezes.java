package waves.agent.stream;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * Notices that a destination has been frozen. A reply goes under the lease of the frame that it
 * answers, and what waited in the kernel through a freeze may be older than any lease.
 */
final class Freezes {
  /** A source gives a lane up after twice this. */
  private static final double SHORTEST_S = 0.5;

  /** A connection that is accepted this soon after a freeze may have waited through it. */
  private static final double BACKLOG_S = 0.1;

  private static final long BEAT_NANOS = 100_000_000;

  private final DoubleSupplier clock;
  private volatile double beatAtS = Double.POSITIVE_INFINITY;
  private volatile double thawedAtS = Double.NEGATIVE_INFINITY;
  private boolean wanted;
  private boolean beating;

  Freezes(DoubleSupplier clock) {
    this.clock = clock;
  }

  /** An idle host is not woken for it. */
  synchronized void watch(boolean on) {
    wanted = on;
    if (on && !beating) {
      beating = true;
      beatAtS = clock.getAsDouble();
      StreamThreads.named("freeze-watch").start(this::run);
    }
  }

  /** Fails for a connection that was accepted at this time, if it has been through a freeze. */
  void requireNoneSince(double acceptedAtS) throws IOException {
    double nowS = clock.getAsDouble();
    if (nowS - beatAtS > SHORTEST_S || acceptedAtS <= thawedAtS + BACKLOG_S) {
      throw new SocketTimeoutException("this agent was frozen, so its replies would be too late");
    }
  }

  private void run() {
    while (beat()) {
      LockSupport.parkNanos(BEAT_NANOS);
    }
  }

  private synchronized boolean beat() {
    double nowS = clock.getAsDouble();
    if (nowS - beatAtS > SHORTEST_S) {
      thawedAtS = nowS;
    }
    beating = wanted;
    beatAtS = beating ? nowS : Double.POSITIVE_INFINITY;
    return beating;
  }
}
