package waves.control.host;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.ListIterator;
import waves.control.Timing;
import waves.control.proto.AttemptReport;
import waves.control.proto.Clocks;
import waves.control.proto.Grant;

/**
 * For how long a source's guest has been throttled and stopped. An agent cannot tell a leap of its
 * clock from a freeze, so each stretch stays unsure until a grant shows how long the leader took it
 * to be. A leap or a late message can only lengthen a span, so the shorter reading is the truer.
 */
final class SlowdownMeter {
  /** Two sound clocks differ by less than this share. */
  private static final double DRIFT = 0.1;

  /** A source reports more often than this, unless it is frozen or its clock leaps. */
  private static final double GAP_S = 1.2 * Timing.REPORT_S;

  /** The same while its guest has just stopped. */
  private static final double URGENT_GAP_S = 1.6 * Source.URGENT_REPORT_S;

  /** A report and its answer that spend longer than this in transit time a pause too loosely. */
  private static final double SLOW_TRIP_S = 0.05;

  /**
   * A time between two readings of the clock.
   *
   * @param isGap it is so long that the agent was frozen in it, or its clock leapt
   */
  private record Stretch(
      double fromS, double untilS, double throttle, boolean stopped, boolean isGap) {
    double lengthS() {
      return untilS - fromS;
    }

    /** What it cost if it lasted so long. The watchdog ends the throttle early in a long freeze. */
    double throttleS(double lastedS) {
      return throttle * Math.min(lastedS, Timing.THROTTLED_STALL_S);
    }
  }

  /**
   * When this clock read {@code ownS}, that of the term's leader read {@code leaderS} or more.
   *
   * @param peerAheadS the destination's clock less that leader's, or NaN
   * @param wallAheadS likewise for that leader's time of day
   */
  private record Mark(
      long term, double ownS, double leaderS, double peerAheadS, double wallAheadS) {
    /**
     * The same moment on a later leader's clock. The destination's clock carries it over, or else
     * the time of day, which the two leaders need not agree on.
     */
    double laterLeaderS(double laterPeerAheadS, double laterWallAheadS) {
      double byPeerS = peerAheadS - laterPeerAheadS;
      return leaderS + (Double.isNaN(byPeerS) ? wallAheadS - laterWallAheadS : byPeerS);
    }
  }

  private final long attempt;
  private final List<Stretch> unsure = new ArrayList<>();
  private Mark mark = new Mark(-1, Double.NEGATIVE_INFINITY, Double.NaN, Double.NaN, Double.NaN);
  private double readAtS = Double.NaN;
  private double leaderGapsS;
  private double throttle;
  private boolean stopped;
  private double throttleS;
  private double stoppedS;
  private double stoppedInGapsS;
  private double urgentUntilS;
  private double easedAtS = Side.NEVER;

  /** The throttle at the order to stop, until it is known how long the guest ran on under it. */
  private double throttleAtStop;

  private double stopOrderedAtS;
  private double longGapsSinceStopS;
  private boolean pauseMayBeShort;
  private boolean throttleMayBeShort;

  SlowdownMeter(long attempt) {
    this.attempt = attempt;
  }

  double throttle() {
    return throttle;
  }

  void setThrottle(double share, double nowS) {
    advance(nowS);
    easedAtS = share < throttle ? Math.min(easedAtS, nowS) : easedAtS;
    throttle = share;
  }

  /** The hypervisor has carried out all that it was told until {@code toldAtS}. */
  void obeyed(double toldAtS, double nowS) {
    throttleMayBeShort |= isEasingLate(nowS);
    easedAtS = toldAtS >= easedAtS ? Side.NEVER : easedAtS;
  }

  /**
   * A throttle counts as lowered from the order on, but a freeze of either process holds that up.
   */
  private boolean isEasingLate(double nowS) {
    return nowS - easedAtS > 2 * GAP_S;
  }

  /** The pause is counted from here on, and the throttle only once {@link #ranUntil} is told. */
  void orderStop(double nowS) {
    throttleAtStop = throttle;
    stopOrderedAtS = nowS;
    setThrottle(0, nowS);
    stopped = true;
    urgentUntilS = nowS + Source.URGENT_FOR_S - URGENT_GAP_S;
  }

  /**
   * Adds the throttle under which the guest ran on after the order to stop, as it does while its
   * disks finish their copy. Gaps in this clock are left out, since they may be leaps, and so is
   * any time after the watchdog may have ended the copy. If that leaves out more than a moment, the
   * figure becomes a lower bound.
   */
  void ranUntil(double atS) {
    if (throttleAtStop > 0) {
      advance(Math.max(readAtS, atS));
      double sureS =
          Math.clamp(atS - stopOrderedAtS - longGapsSinceStopS, 0, Timing.THROTTLED_STALL_S);
      throttleS += throttleAtStop * sureS;
      throttleAtStop = 0;
      easedAtS += sureS;
    }
  }

  /** The guest has run again since this time, which may be some way back. */
  void resumed(double atS, double nowS) {
    advance(nowS);
    stopped = false;
    for (ListIterator<Stretch> each = unsure.listIterator(); each.hasNext(); ) {
      Stretch stretch = each.next();
      if (stretch.stopped() && stretch.untilS() > atS) {
        double fromS = Math.max(atS, stretch.fromS());
        stoppedS -= stretch.untilS() - fromS;
        each.set(new Stretch(stretch.fromS(), fromS, stretch.throttle(), true, stretch.isGap()));
        each.add(new Stretch(fromS, stretch.untilS(), stretch.throttle(), false, stretch.isGap()));
      }
    }
  }

  /**
   * The copy has failed, which ended its throttle. If this agent has only just woken from a freeze,
   * that may have been at any time in it, so the freeze is left out and the figure is a lower
   * bound.
   */
  void copyFailed(double nowS) {
    advance(nowS);
    unsure.replaceAll(stretch -> {
      if (!stretch.isGap() || stretch.throttle() == 0 || nowS - stretch.untilS() > GAP_S) {
        return stretch;
      }
      throttleS -= stretch.throttleS(stretch.lengthS());
      throttleMayBeShort = true;
      return new Stretch(stretch.fromS(), stretch.untilS(), 0, stretch.stopped(), true);
    });
  }

  /** Takes back the whole pause, since the guest has run all along. */
  void neverStopped(double nowS) {
    ranUntil(nowS);
    resumed(Double.NEGATIVE_INFINITY, nowS);
    unsure.removeIf(Stretch::stopped);
    stoppedS = 0;
    pauseMayBeShort = false;
  }

  private void advance(double nowS) {
    double lengthS = nowS - readAtS;
    if (lengthS > 0 && (throttle > 0 || stopped || lengthS > GAP_S)) {
      boolean gap = lengthS > (stopped && readAtS < urgentUntilS ? URGENT_GAP_S : GAP_S);
      unsure.add(new Stretch(readAtS, nowS, throttle, stopped, gap));
      stoppedInGapsS += stopped && gap ? lengthS : 0;
      longGapsSinceStopS += stopped && lengthS > GAP_S ? lengthS : 0;
      recount(unsure.getLast(), 0, lengthS);
    }
    readAtS = nowS;
  }

  /** Changes the length with which a stretch counts. */
  private void recount(Stretch stretch, double oldS, double newS) {
    throttleS += stretch.throttleS(newS) - stretch.throttleS(oldS);
    stoppedS += stretch.stopped() ? newS - oldS : 0;
  }

  /** Checks all that passed before the report that the grant names, and says if there was any. */
  boolean hear(Grant grant, double nowS) {
    Clocks clocks = grant.getClocks();
    double ownS = clocks.getReportSentAtS();
    if (!grant.hasClocks() || ownS < mark.ownS()) {
      return false;
    }
    boolean sameLeader = grant.getTerm() == mark.term();
    if (sameLeader && ownS == mark.ownS() && clocks.getLeaderGapsS() > leaderGapsS) {
      // That gap came after the report, so it belongs to the span that the next report ends.
      return false;
    }
    double peerAheadS =
        clocks.getPeerAheadSOrDefault(attempt, sameLeader ? mark.peerAheadS() : Double.NaN);
    double wallAheadS =
        clocks.hasWallAheadS()
            ? clocks.getWallAheadS()
            : sameLeader ? mark.wallAheadS() : Double.NaN;
    double markS = sameLeader ? mark.leaderS() : mark.laterLeaderS(peerAheadS, wallAheadS);
    double spanS = ownS - mark.ownS();
    double mostS = Math.max(0, clocks.getReportArrivedAtS() - markS);
    // A gap in the leader's clock bears out no gap in this one, since both may have leapt.
    double doubtS = sameLeader ? clocks.getLeaderGapsS() - leaderGapsS : 0;
    boolean doubted = doubtS > 0 && doubtS <= mostS;
    mostS -= doubted ? doubtS : 0;
    leaderGapsS = clocks.getLeaderGapsS();
    if (spanS > (1 + DRIFT) * mostS) {
      double tripS = nowS - ownS - (clocks.getGrantSentAtS() - clocks.getReportArrivedAtS());
      takeOut(spanS - mostS, ownS, sameLeader && !doubted, tripS > SLOW_TRIP_S);
    } else {
      leaveOutUnwatched(spanS, ownS);
    }
    // The watchdog counted from the freeze, which began some time after the gap did.
    throttleMayBeShort |=
        !(mostS <= Timing.THROTTLED_STALL_S)
            && unsure.stream()
                .anyMatch(gap ->
                    gap.untilS() <= ownS
                        && gap.throttle() > 0
                        && gap.lengthS() > Timing.THROTTLED_STALL_S);
    int before = unsure.size();
    while (!unsure.isEmpty() && unsure.getFirst().untilS() <= ownS) {
      unsure.removeFirst();
    }
    double leaderS = clocks.getGrantSentAtS() - (nowS - ownS);
    if (spanS <= (1 + DRIFT) * mostS && sameLeader) {
      leaderS = Math.max(leaderS, markS + (1 - DRIFT) * spanS);
    }
    mark = new Mark(grant.getTerm(), ownS, leaderS, peerAheadS, wallAheadS);
    return unsure.size() < before;
  }

  /**
   * A leap lengthens the stretch that it falls in, so it is looked for in the longest. Across a
   * change of leader, it may as well be of a clock that bridged the two.
   *
   * @param late the report may have been held up, which hides as much of the leap, so what is left
   *     of that stretch does not count as a pause
   */
  private void takeOut(double leapS, double untilS, boolean sameLeader, boolean late) {
    double shortestS = sameLeader ? 0 : GAP_S;
    List<Stretch> suspects =
        unsure.stream()
            .filter(stretch -> stretch.untilS() <= untilS && stretch.lengthS() > shortestS)
            .sorted(Comparator.comparingDouble(Stretch::lengthS).reversed())
            .toList();
    double leftS = leapS;
    for (Stretch stretch : suspects) {
      double cutS = Math.min(leftS, stretch.lengthS());
      recount(stretch, stretch.lengthS(), stretch.lengthS() - cutS);
      leftS -= cutS;
      if (late && cutS > 0 && stretch.stopped()) {
        stoppedS -= stretch.lengthS() - cutS;
        pauseMayBeShort = true;
      }
      if (!sameLeader && cutS > 0) {
        pauseMayBeShort |= stretch.stopped();
        throttleMayBeShort |= stretch.throttle() > 0;
      }
    }
  }

  /**
   * A leap that is short beside the silence around it fits the leader's clock as well as a freeze
   * does. So a gap counts only if it takes up most of the span that the leader has timed.
   */
  private void leaveOutUnwatched(double spanS, double untilS) {
    List<Stretch> gaps =
        unsure.stream().filter(stretch -> stretch.isGap() && stretch.untilS() <= untilS).toList();
    double gapsS = gaps.stream().mapToDouble(Stretch::lengthS).sum();
    if (spanS - gapsS > Math.max(2 * GAP_S, gapsS)) {
      for (Stretch gap : gaps) {
        recount(gap, gap.lengthS(), 0);
        pauseMayBeShort |= gap.stopped();
        throttleMayBeShort |= gap.throttle() > 0;
      }
    }
  }

  /** How much of the pause so far has passed in gaps. */
  double stoppedInGapsS(double nowS) {
    advance(nowS);
    return stoppedInGapsS;
  }

  /**
   * Adds its figures to a report.
   *
   * @param pauseCounts whether the pause may yet be logged from this side's figure
   */
  void report(AttemptReport.Builder report, boolean pauseCounts, double nowS) {
    advance(nowS);
    double unsureThrottleS = 0;
    boolean unsurePause = false;
    for (int i = 0; i < unsure.size(); i++) {
      unsureThrottleS += unsure.get(i).throttleS(unsure.get(i).lengthS());
      unsurePause |= unsure.get(i).stopped();
    }
    report
        .setThrottle(throttle)
        .setThrottleS(throttleS)
        .setStoppedForS(stoppedS)
        .setPauseMayBeShort(pauseMayBeShort)
        .setThrottleMayBeShort(throttleMayBeShort || isEasingLate(nowS))
        .setUnsureThrottleS(unsureThrottleS)
        .setUnsure(unsureThrottleS > 0 || (unsurePause && pauseCounts));
  }
}
