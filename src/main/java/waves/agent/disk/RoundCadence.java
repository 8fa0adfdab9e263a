package waves.agent.disk;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides when a stream of disks makes its next round. One thread asks, and any may give news.
 *
 * <p>A guest with only local disks has a round whenever it has written. One with a network disk has
 * as few as will do. Each round changes QEMU's exports, which freezes the guest if its storage
 * begins to stall just then. Such a round also takes much of a downtime limit, so none should be
 * under way when the order to stop comes. See journal/preparing-the-stop.md.
 */
final class RoundCadence {
  /** A round is made at once for this much, except in the memory's first pass. */
  private static final long MUCH_BYTES = 2 << 20;

  /** So it is for this much, while the stop may come at any time. */
  private static final long SOME_BYTES = 128 << 10;

  /** Smaller amounts wait this long, while the stop is far off and once it is not. */
  private static final Duration RELAXED = Duration.ofSeconds(10);

  private static final Duration BRISK = Duration.ofMillis(500);

  /** The least time between two rounds in the memory's first pass, as between a seed's. */
  private static final Duration FIRST_PASS_GAP = Duration.ofSeconds(1);

  /**
   * A stream has caught up once a round takes no longer, or is hardly shorter than the one before.
   */
  private static final Duration SHORT_ROUND = Duration.ofMillis(150);

  private static final double SHORTER_SHARE = 0.75;

  /**
   * A stream that is prepared waits for the order for this long before it catches up again, or for
   * longer than its last round took. So it is prepared for most of the time, and is sure to meet a
   * mate that is prepared too.
   */
  static final Duration HOLD = Duration.ofSeconds(1);

  private static final double HOLD_IN_ROUNDS = 1.25;

  /** The steps with which a stream prepares for a stop. */
  private enum Step {
    CATCHING_UP,
    CAUGHT_UP,
    HOLDING
  }

  private final boolean moves;
  private final Stopwatch sinceBegun;
  private final Stopwatch held;
  private volatile boolean mayStall;
  private volatile boolean isPastFirstPass;
  private volatile boolean isStopNear;
  private volatile Step step = Step.CATCHING_UP;
  private boolean hasMadeRound;
  private Duration holdFor = HOLD;

  /** How long the last round since the notice has taken, if there has been one. */
  private double lastRoundS = Double.POSITIVE_INFINITY;

  RoundCadence(boolean moves, Ticker ticker) {
    this.moves = moves;
    sinceBegun = Stopwatch.createStarted(ticker);
    held = Stopwatch.createUnstarted(ticker);
  }

  /** The guest has a network disk, whether or not that one is copied. */
  void guestMayStall() {
    mayStall = true;
  }

  void memoryIsPastFirstPass() {
    isPastFirstPass = true;
  }

  void expectStop(boolean soon) {
    isStopNear = soon;
  }

  /** Whether an order to stop would find the stream at rest, with little left to send. */
  boolean isPrepared() {
    return !mayStall || step == Step.HOLDING;
  }

  /** Whether to make a round for this much now. {@link #ended} must then follow. */
  boolean begins(long dirtyBytes) {
    boolean isDue = dirtyBytes > 0 && (!mayStall || isDue(dirtyBytes));
    if (!isStopNear) {
      step = Step.CATCHING_UP;
      lastRoundS = Double.POSITIVE_INFINITY;
    } else if (step == Step.CATCHING_UP && !isDue) {
      step = Step.CAUGHT_UP;
    } else if (step == Step.CAUGHT_UP && isDue) {
      hold(); // Its guest writes too fast for any rest, and it is as prepared as it will be.
    }
    if (isDue) {
      sinceBegun.reset().start();
    }
    return isDue;
  }

  private boolean isDue(long dirtyBytes) {
    if (!moves) {
      return dirtyBytes >= MUCH_BYTES || !hasMadeRound || isOver(sinceBegun, RELAXED);
    } else if (isStopNear) {
      return dirtyBytes >= MUCH_BYTES || step == Step.CATCHING_UP;
    } else if (isPastFirstPass) {
      return dirtyBytes >= SOME_BYTES || isOver(sinceBegun, BRISK);
    }
    return isOver(sinceBegun, dirtyBytes >= MUCH_BYTES ? FIRST_PASS_GAP : RELAXED);
  }

  /** What the guest has written during a long round makes a long last round, so another follows. */
  void ended() {
    hasMadeRound = true;
    double roundS = sinceBegun.elapsed().toNanos() / 1e9;
    if (isStopNear && step == Step.CATCHING_UP) {
      if (!isOver(sinceBegun, SHORT_ROUND) || roundS > SHORTER_SHARE * lastRoundS) {
        step = Step.CAUGHT_UP;
      }
      lastRoundS = roundS;
    }
  }

  /** For between rounds. {@code isFlushed} says that the destination has stored all of the last. */
  void review(boolean isFlushed) {
    if (step == Step.CAUGHT_UP && isFlushed) {
      hold();
    } else if (step == Step.HOLDING && isOver(held, holdFor)) {
      step = Step.CATCHING_UP;
    }
  }

  private void hold() {
    double catchUpS = Double.isFinite(lastRoundS) ? lastRoundS : 0;
    holdFor = Comparators.max(HOLD, Duration.ofMillis((long) (1000 * HOLD_IN_ROUNDS * catchUpS)));
    held.reset().start();
    step = Step.HOLDING;
  }

  /** Whether the round that has just ended may well be the last before the stop. */
  boolean expectsStop() {
    return mayStall && isStopNear;
  }

  private static boolean isOver(Stopwatch since, Duration span) {
    return since.elapsed().compareTo(span) >= 0;
  }
}
