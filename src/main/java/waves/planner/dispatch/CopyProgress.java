package waves.planner.dispatch;

import waves.planner.api.AttemptView;
import waves.planner.api.AttemptView.Stage;
import waves.planner.model.Encoding;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;

/** One attempt as its reports show it, in bytes of memory. Its rounds correct the guest's rates. */
final class CopyProgress {
  private static final double ANSWER_S = 2;

  /** A wait for other switchovers is shorter than this, and not worth a change of rate. */
  private static final double IDLING_S = 0.1;

  /** A report and a review may both have to come before a move is parked. */
  private static final double PARKING_S = 0.55;

  /** What a look at the attempt found. */
  enum News {
    NONE,
    /** It has got through round one, or down to its final copy. */
    MILESTONE,
    /** It can use a rate and could not before, or the other way round. */
    STATE
  }

  private final AttemptView move;
  private final DirtyRateEstimator estimator;
  private final double admittedAtS;

  private Stage stage = Stage.PREPARING;
  private boolean stalled;
  private boolean idling;
  private double deferredSinceS = Double.POSITIVE_INFINITY;
  private double heardAtS = Double.NaN;
  private boolean near;
  private boolean cutShort;

  // The round under way, where its beginning was seen.
  private int round;
  private double roundSeenS = Double.NaN;
  private double throttleSinceS = Double.NEGATIVE_INFINITY;
  private double reportedThrottle;

  CopyProgress(AttemptView move, DirtyRateEstimator estimator, double nowS) {
    this.move = move;
    this.estimator = estimator;
    admittedAtS = nowS;
  }

  /** Takes in the latest report. */
  News follow(Encoding encoding, double nowS) {
    // Idle agents say nothing, so the hosts of a new attempt look quiet until they have answered.
    boolean quiet =
        move.stalled() && (move.stage() != Stage.PREPARING || nowS - admittedAtS > ANSWER_S);
    deferredSinceS = move.deferred() ? Math.min(deferredSinceS, nowS) : Double.POSITIVE_INFINITY;
    boolean idle = nowS - deferredSinceS >= IDLING_S;
    boolean changed = stage != move.stage() || stalled != quiet || idling != idle;
    boolean milestone = false;
    idling = idle;
    stage = move.stage();
    stalled = quiet;
    if (move.measuredAtS() != heardAtS) {
      heardAtS = move.measuredAtS();
      boolean wasNear = near;
      near = isReady();
      milestone = (near && !wasNear) || (round <= 1 && move.round() > 1);
      learn(encoding, nowS);
    }
    return changed ? News.STATE : milestone ? News.MILESTONE : News.NONE;
  }

  private void learn(Encoding encoding, double nowS) {
    if (move.throttle() > 0) {
      estimator.throttledAtS = nowS;
    }
    if (move.throttle() != reportedThrottle) {
      reportedThrottle = move.throttle();
      throttleSinceS = heardAtS;
    }
    if (move.round() == round) {
      return;
    }
    if (round <= 1 && move.round() > 1) {
      estimator.emptyPages.found(move.vm(), move.emptyBytes());
    }
    double dirty = move.dirtyBytesPerS();
    if (move.round() > 1 && dirty > 0 && stage == Stage.COPYING && reportedThrottle < 1) {
      double lengthS = (heardAtS - roundSeenS) / (move.round() - round);
      MemoryRate leased = encoding.memory(new WireRate(move.leasedBytesPerS()));
      // Rounds that are shorter than reports are about as long as what is left takes.
      if (!(lengthS > 1) && leased.bytesPerS() > 0) {
        lengthS = Math.min(1, move.remainingBytes() / Math.min(dirty, leased.bytesPerS()));
      }
      if (lengthS > 0 && heardAtS - throttleSinceS > 2 * lengthS + 0.5) {
        estimator.copied(dirty * lengthS, lengthS, reportedThrottle);
      }
    }
    roundSeenS = move.round() == 1 || round > 0 ? heardAtS : Double.NaN;
    round = move.round();
  }

  AttemptView move() {
    return move;
  }

  Stage stage() {
    return stage;
  }

  double heardAtS() {
    return heardAtS;
  }

  boolean isStalled() {
    return stalled;
  }

  /** It has been fit to stop for a while, and was not allowed to. */
  boolean isIdling() {
    return idling;
  }

  /** Whether little enough is left for it to stop. */
  boolean isReady() {
    return move.remainingBytes() <= move.pace().stopBelowBytes();
  }

  boolean isPastRoundOne() {
    return round > 1 || (round == 1 && (near || cutShort));
  }

  /**
   * Counts the end of round one as catching up, if the move is about to wait. Once round two has
   * begun, a page that is in it and is written again goes twice.
   */
  void cutShortToWait(double waitS, MemoryRate top) {
    if (round == 1 && !cutShort && waitS > 0) {
      Writes writes = estimator.writes;
      double unvisited = (double) move.vm().memoryBytes() - move.sentBytes() - move.emptyBytes();
      double dirty = move.remainingBytes() - unvisited;
      double twice = dirty + writes.dirtyAfter(waitS) - writes.dirtyAfter(dirty, waitS);
      cutShort = unvisited < PARKING_S * top.bytesPerS() && twice > unvisited / 2;
    }
  }

  /** What is left of that copy, which has not begun. */
  RemainingPreCopy rest(RemainingPreCopy whole) {
    double left = move.remainingBytes();
    if (isPastRoundOne()) {
      return whole.catchingUp(new MemoryBytes(left));
    }
    double memory = (double) move.vm().memoryBytes();
    double visited = move.sentBytes() + move.emptyBytes();
    if (visited >= memory) {
      return whole.inFirstRound(new MemoryBytes(left), MemoryBytes.NONE);
    }
    // What is left counts a dirty page only once it has been sent; all of them go again.
    double unvisited = memory - visited;
    double dirty = visited > 0 ? (left - unvisited) * memory / visited : 0;
    return whole.inFirstRound(
        new MemoryBytes(estimator.emptyPages.unsentBytes(move.vm(), unvisited, move.emptyBytes())),
        new MemoryBytes(Math.clamp(dirty, 0, estimator.writes.workingSetBytes())));
  }
}
