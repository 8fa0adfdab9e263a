package waves.planner.dispatch;

import java.util.Comparator;

/**
 * Times a convoy's members so that they finish together. A guest's writes cost bytes from the start
 * of its copy until the commit, so each member starts, and later catches up, when the {@link
 * Timetable} says. In between it is parked.
 *
 * <p>A member waits without limit only for one in round one, which ends. Once all are past that,
 * the {@link Corrector} watches them. So a group always comes to its end.
 */
final class Muster {
  /** A member starts this much before its time, which pays for its lease to arrive. */
  private static final double SLACK_S = 0.15;

  /** And this share of the time to the commit, for the error of the timetable. */
  private static final double SLACK_SHARE = 0.03;

  private static final double ADMIT_AHEAD_S = 1;

  /** Its flow holds a group up if that needs this share of its time, and more than any member. */
  private static final double LINK_BOUND_SHARE = 0.6;

  /** In such a group, no member goes sooner than this many of its longest moves before its time. */
  private static final double MOST_TURNS_EARLY = 3;

  /** A member is nearly ready with no more left than it writes in this time. */
  private static final double NEARLY_READY_S = 0.2;

  /** A member is pressed once it needs this share of the group's time, until it needs the less. */
  private static final double PRESSED_SHARE = 0.8;

  private static final double RELIEVED_SHARE = 0.64;

  /** A member that is catching up is waited for this many times as long as it should take. */
  private static final double AWAITED = 1.5;

  private static final double STARVED_SHARE = 0.9;

  /** It is parked again if the commit recedes to this many times its distance, and a little. */
  private static final double RECEDED = 3;

  private static final double LEAST_RECEDED_S = 5;

  /** However much a group writes, catching up is predicted to have this share of a port. */
  private static final double LEAST_CATCH_UP_SHARE = 0.3;

  /** Reports come too seldom to pace a member to be ready in less than this, until the very end. */
  private static final double CATCH_UP_S = 2;

  /** Where others wait for its rate, it is paced for this, though it may overshoot. */
  private static final double HURRIED_S = 0.6;

  private static final double LEAST_HORIZON_S = 0.1;

  private static final Comparator<Mover> IN_TURN =
      Comparator.comparingInt(Muster::turn).thenComparingDouble(Muster::place);

  private final Convoy convoy;
  private final Supply supply;
  private final double nowS;
  private double writesBytesPerS;
  private double slowestS;
  private boolean linkBound;
  private boolean whole = true;
  private boolean loaded = true;

  private Muster(Convoy convoy, Supply supply, double nowS) {
    this.convoy = convoy;
    this.supply = supply;
    this.nowS = nowS;
  }

  /**
   * Sets each member's {@link Mover#wantedBytesPerS}, and sorts the members into the order in which
   * to serve them.
   *
   * @param flowBytesPerS the rate at which the hall empties
   */
  static void want(Convoy convoy, Supply supply, double flowBytesPerS, double nowS) {
    if (convoy.movers.size() > 1) {
      new Muster(convoy, supply, nowS).time(flowBytesPerS);
      return;
    }
    Mover only = convoy.movers.getFirst();
    only.wantedBytesPerS = only.topBytesPerS(supply);
    // One that others have kept short of rate is not late by its own fault.
    boolean starved = only.bytesPerS < STARVED_SHARE * only.wantedBytesPerS;
    if (only.isPastRoundOne() && (!only.closing || starved)) {
      only.predict(only.wantedBytesPerS);
      only.awaitedUntilS = nowS + AWAITED * only.toGoS;
    }
    only.closing = only.isPastRoundOne();
    only.soon = true;
    convoy.closing = only.closing;
    convoy.loaded = only.closing;
  }

  private void time(double hallBytesPerS) {
    convoy.billBytesPerS = 0;
    convoy.movers.forEach(this::count);
    Timetable.lay(convoy, supply, nowS);
    convoy.toGoS = Math.max(convoy.closing ? slowestS : convoy.plannedS, catchUpS());
    double flowBytesPerS = Math.min(hallBytesPerS, convoy.flowBytesPerS);
    convoy.loaded = whole && loaded;
    convoy.closing = true;
    // Rate that such a group left unused would go to a new move, which it would then have to park.
    linkBound =
        convoy.plannedBytes
            > flowBytesPerS * Math.max(slowestS, LINK_BOUND_SHARE * convoy.plannedS);
    for (Mover mover : convoy.movers) {
      double top = mover.topBytesPerS(supply);
      double inS = (1 - SLACK_SHARE) * convoy.plannedS - mover.leadS - SLACK_S;
      inS -= linkBound ? earlyS(mover, flowBytesPerS) : 0;
      if (mover.isPastRoundOne()) {
        catchUp(mover, top, inS <= SLACK_S);
      } else if (mover.begun) {
        mover.wantedBytesPerS = top;
      } else {
        // One that writes less than its share takes any stream that would be left over.
        boolean cheap = mover.writer.writes.bytesPerS() * flowBytesPerS <= writesBytesPerS * top;
        begin(mover, top, linkBound && cheap ? 0 : inS);
      }
      mover.pressed =
          mover.ownS >= (mover.pressed ? RELIEVED_SHARE : PRESSED_SHARE) * convoy.toGoS
              && (loaded || !mover.closing || nowS < mover.awaitedUntilS);
      convoy.closing &= mover.closing;
    }
    convoy.movers.sort(IN_TURN);
  }

  /** How long before its time a member may take spare rate, and save the group what that costs. */
  private double earlyS(Mover mover, double flowBytesPerS) {
    double bytes = mover.isPastRoundOne() ? mover.leftBytes() : mover.unsentBytes;
    double savedBytes = convoy.billBytesPerS * bytes / flowBytesPerS;
    return Math.min(
        MOST_TURNS_EARLY * slowestS, savedBytes / (1 + mover.writer.writes.bytesPerS()));
  }

  private void count(Mover mover) {
    double top = mover.topBytesPerS(supply);
    mover.predict(top);
    mover.shelve(convoy.toGoS - mover.toGoS, top);
    slowestS = Math.max(slowestS, mover.toGoS);
    convoy.billBytesPerS += mover.billBytesPerS();
    writesBytesPerS += mover.writer.writes.bytesPerS();
    loaded &= mover.isPastRoundOne();
    whole &= mover.isAble() || (!mover.begun && !mover.stalled && mover.failures == 0);
    whole &= mover.path != null;
  }

  private void begin(Mover mover, double top, double inS) {
    mover.wantedSinceS = mover.wantedBytesPerS > 0 ? mover.wantedSinceS : nowS;
    mover.soon = inS <= ADMIT_AHEAD_S;
    mover.wantedBytesPerS = inS <= 0 && (whole || mover.failures > 0) ? top : 0;
  }

  private void catchUp(Mover mover, double top, boolean due) {
    if (!mover.isCatchingUp()) {
      mover.bytesPerS = 0; // What it had for round one gives it no claim to be held.
      mover.awaitedUntilS = nowS + AWAITED * Math.max(mover.toGoS, mover.leadS - mover.spareS);
      mover.recededS = RECEDED * convoy.toGoS + LEAST_RECEDED_S;
    }
    mover.closing =
        whole
            && (due
                || convoy.strikes > 0
                || (mover.isCatchingUp() && convoy.plannedS < mover.recededS));
    double leftS = Math.max(convoy.plannedS, slowestS);
    double horizonS =
        linkBound
            ? Math.min(leftS, HURRIED_S)
            : Math.max(leftS - mover.spareS, Math.min(leftS, CATCH_UP_S));
    mover.wantedBytesPerS = mover.closing ? Math.min(top, closingRate(mover, horizonS)) : 0;
  }

  private static double closingRate(Mover mover, double horizonS) {
    double rate =
        mover.holdBytesPerS() + mover.excessBytes() / Math.max(LEAST_HORIZON_S, horizonS - SLACK_S);
    return rate > mover.wantedBytesPerS / 1.2 && rate < mover.wantedBytesPerS * 1.05
        ? mover.wantedBytesPerS
        : rate;
  }

  /** How long the members that are past round one would take to be ready, with all the rate. */
  private double catchUpS() {
    Supply.Tally tally = supply.tally(LEAST_CATCH_UP_SHARE);
    double longestS = 0;
    for (Mover mover : convoy.movers) {
      if (mover.isPastRoundOne() && mover.path != null) {
        double portS = tally.add(mover.path, mover.leftBytes(), mover.holdBytesPerS());
        longestS = Math.max(longestS, portS);
      }
    }
    return Math.max(longestS, tally.linksS());
  }

  /**
   * Whoever has no time to lose goes first, then those under way, then those that are due. One that
   * is nearly ready has its hold rate already, and gets more only when no other wants it.
   */
  private static int turn(Mover mover) {
    if (mover.pressed) {
      return 0;
    } else if (mover.bytesPerS == 0) {
      return 2;
    }
    return mover.closing && mover.excessBytes() < NEARLY_READY_S * mover.holdBytesPerS() ? 3 : 1;
  }

  /** Those that have rate keep their order. */
  private static double place(Mover mover) {
    return mover.bytesPerS == 0 ? -mover.leadS : 0;
  }
}
