package waves.control.leader.moves;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.leader.grants.LogSpeed;
import waves.control.leader.grants.Peak;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.log.SubmittedEntries;
import waves.planner.model.PauseBudget;

/**
 * Decides whether a guest that is fit to stop may do so now, and how long it may then take. It goes
 * by what this leader has measured: its commits, and the switchovers that it has ordered.
 *
 * <p>A pause holds one commit that nothing can cut short, so the only defence against a slow one is
 * to leave the guest running. The gate is shut while the log is slow, while other work holds it,
 * and while as many guests are switching over as have been shown to be safe together.
 */
public final class StopGate {
  /** The window grows to this many guests. A larger group still stops as one. */
  private static final int WIDEST_WINDOW = 8;

  /** A switchover that used less of the slack beside its final copy widens a full window by one. */
  private static final double EASY_SLACK_SHARE = 0.5;

  /** One that used more, or was given up, halves the window. */
  private static final double TIGHT_SLACK_SHARE = 0.75;

  /** A switchover that has taken this long is waiting for a failed node, and holds up nothing. */
  public static final double STUCK_S = 0.5;

  /** From a decision to a running guest. Anything slower was a fault, and says little. */
  private static final double SLOWEST_LANDING_S = 0.2;

  private static final double LANDING_MEMORY_S = 10;
  private static final double LANDING_MARGIN = 1.5;

  private static final double KEPT_SLACK_SHARE = 0.5;

  /**
   * Less is kept with disks or after a failure, so that a guest that needs the time still moves.
   */
  private static final double RETRY_SLACK_SHARE = 0.3;

  private static final double RESUME_SHARE = 0.05;

  /** The final copy always keeps this share of a pause limit. */
  private static final double LEAST_COPY_SHARE = 0.5;

  /** A slow log that has kept every guest from stopping for this long has stalled the work. */
  private static final double STALLED_AFTER_S = 10;

  /** A unit that waits for a lull asks again well within this time. */
  private static final double LULL_ASKED_S = 0.05;

  /** What a hold was taken for. It releases the hold once it is through. */
  public interface Work {
    void run(Hold hold, double nowS);
  }

  /** Keeps the gate shut, for work that must not be inside a pause, until it is released. */
  public final class Hold {
    private final double patientUntilS;
    private @Nullable Work work;

    private Hold(Work work, double patientUntilS) {
      this.work = work;
      this.patientUntilS = patientUntilS;
    }

    public void release() {
      holds.remove(this);
    }
  }

  private record Turn(double atS, double limitS, double copyS, boolean filled) {}

  /** Since when a slow log has kept guests from stopping, and the latest one's downtime limit. */
  private record Deferral(double sinceS, double limitS) {}

  private final Collection<LeaderAttempt> undecided;
  private final LogSpeed log;
  private final SubmittedEntries outbox;
  private final Peak slowestLanding = new Peak(LANDING_MEMORY_S);
  private final Map<LeaderAttempt, Turn> turns = new LinkedHashMap<>();
  private final List<Hold> holds = new ArrayList<>();
  private int window = 1;
  private double lullUntilS;
  private @Nullable Deferral deferral;

  /** The mean of the last few. Unlike the slowest, it does not fade in a quiet spell. */
  private double usualLandingS;

  /** {@code undecided} is a live view. */
  StopGate(Collection<LeaderAttempt> undecided, LogSpeed log, SubmittedEntries outbox) {
    this.outbox = outbox;
    this.undecided = undecided;
    this.log = log;
  }

  /** Returns whether the unit may be stopped now, and if so counts it as switching over. */
  boolean admit(List<LeaderAttempt> unit, double limitS, double copyS, double nowS) {
    if (turns.entrySet().removeIf(turn -> isOver(turn.getKey(), turn.getValue(), nowS))) {
      narrow();
    }
    if (isLogSlow(limitS, nowS)) {
      deferral = new Deferral(deferral == null ? nowS : deferral.sinceS, limitS);
      return false;
    } else if (!holds.isEmpty() || turns.size() >= window) {
      return false;
    } else if (needsLull(limitS, nowS) && !takeLull(limitS, nowS)) {
      return false;
    }
    deferral = null;
    var turn = new Turn(nowS, limitS, copyS, turns.size() + unit.size() >= window);
    unit.forEach(flight -> turns.put(flight, turn));
    return true;
  }

  private boolean needsLull(double limitS, double nowS) {
    return log.needsLull(limitS, nowS) || log.steady.queuesTooLongFor(limitS, nowS);
  }

  /** Holds entries back until the log is idle, and then for as long as the switchover may take. */
  private boolean takeLull(double limitS, double nowS) {
    if (!turns.isEmpty()) {
      return false;
    }
    boolean idle = outbox.isIdle();
    double forS = idle ? Math.min(lastChanceS(limitS, nowS), STUCK_S / 2) : LULL_ASKED_S;
    if (!log.steady.bearsLullUntil(nowS + forS)) {
      return false;
    }
    lullUntilS = nowS + forS;
    outbox.holdBack();
    return idle;
  }

  private static boolean isOver(LeaderAttempt flight, Turn turn, double nowS) {
    return nowS - turn.atS > STUCK_S || !flight.isSwitching();
  }

  /** The guest runs at its destination. */
  void landed(LeaderAttempt flight, double decidedAtS, double resumedAtS, double nowS) {
    double landingS = Math.min(resumedAtS - decidedAtS, SLOWEST_LANDING_S);
    slowestLanding.note(landingS, nowS);
    if (landingS < SLOWEST_LANDING_S) {
      usualLandingS += (landingS - usualLandingS) / 4;
    }
    Turn turn = turns.remove(flight);
    if (turn != null) {
      double slackShare = (resumedAtS - turn.atS - turn.copyS) / (turn.limitS - turn.copyS);
      if (slackShare > TIGHT_SLACK_SHARE) {
        narrow();
      } else if (slackShare <= EASY_SLACK_SHARE && turn.filled) {
        window = Math.min(window + 1, WIDEST_WINDOW);
      }
    }
  }

  private void narrow() {
    window = Math.max(1, window / 2);
  }

  /** More is asked of the log until some switchover has gone well. */
  public boolean isLogSlow(double limitS, double nowS) {
    return !log.isQuickEnoughFor(limitS, window == 1, nowS);
  }

  /** Says why no guest can switch over, if a slow log has prevented that for a while. */
  public @Nullable String stall(double nowS) {
    if (deferral == null
        || nowS - deferral.sinceS < STALLED_AFTER_S
        || !isLogSlow(deferral.limitS, nowS)) {
      return null;
    }
    String advice =
        log.isLeaderToBlame(nowS)
            ? "Most of that time is spent waiting for the leader's own decision thread, so the"
                + " disks are not at fault. Give the leader more CPU, or send it fewer commands and"
                + " reads"
            : "Check the schedulers' disks and CPUs with `waves replicas`. If only the leader is"
                + " slow, restart it, so that another scheduler leads";
    return ("no guest has switched over for %.0f s, because the leader's commits take up to %.0f"
            + " ms, which is too long for a downtime limit of %.0f ms. %s")
        .formatted(
            nowS - deferral.sinceS,
            1000 * log.fearedS(deferral.limitS, nowS),
            1000 * deferral.limitS,
            advice);
  }

  double commitS(double nowS) {
    return log.commitS(nowS);
  }

  double fearedCommitS(double limitS, double nowS) {
    return log.fearedS(limitS, nowS);
  }

  /** The latest that a guest can be ready and keep its limit, if the log stays as it is. */
  double lastChanceS(double limitS, double nowS) {
    return (1 - RESUME_SHARE) * limitS - log.commitInPauseS(limitS, nowS);
  }

  /** As {@link PauseBudget#giveUpS}, or sooner while commits or resumes are slow. */
  double giveUpS(double limitS, double nowS) {
    double landingS = Math.max(slowestLanding.at(nowS), log.commitInPauseS(limitS, nowS));
    return giveUpLeavingS(limitS, Math.max(LANDING_MARGIN * landingS, usualLandingS));
  }

  /**
   * The same for a large group, whose abort takes as long as its commit. Resumes that were slow
   * among other streams say little of hosts that have been cleared.
   */
  double giveUpLargeS(double limitS, double nowS) {
    return giveUpLeavingS(limitS, log.commitInPauseS(limitS, nowS));
  }

  private static double giveUpLeavingS(double limitS, double keptS) {
    return Math.clamp(limitS - keptS, LEAST_COPY_SHARE * limitS, PauseBudget.giveUpS(limitS));
  }

  /**
   * When to give up on a switchover that should be ready in this time. A host that is very late is
   * likely to resume its guest late too, so a share of the slack is kept for that and the commit.
   */
  static double withSlackS(double limitS, double readyS, boolean retry) {
    return limitS - (retry ? RETRY_SLACK_SHARE : KEPT_SLACK_SHARE) * (limitS - readyS);
  }

  /** As {@link PauseBudget#copyS}, or shorter in step with {@link #giveUpS}. */
  double copyS(double limitS, double nowS) {
    return PauseBudget.copyS(limitS) * (giveUpS(limitS, nowS) / PauseBudget.giveUpS(limitS));
  }

  /** Whether a guest has just been stopped, and its outcome is not yet in the log. */
  public boolean isDecisionAwaited(double nowS) {
    for (LeaderAttempt flight : undecided) {
      if (flight.isSwitching() && nowS - flight.switchover.sinceS() <= STUCK_S) {
        return true;
      }
    }
    return false;
  }

  /**
   * Shuts the gate, and runs the work at the first {@link #review} that finds no guest stopped.
   *
   * @param patienceS how long a switchover that a fault has hit is waited for
   */
  public Hold hold(Work work, double patienceS, double nowS) {
    var hold = new Hold(work, nowS + patienceS);
    holds.add(hold);
    review(nowS);
    return hold;
  }

  public void review(double nowS) {
    if (nowS >= lullUntilS) {
      outbox.release();
    }
    if (deferral != null && undecided.isEmpty() && !isLogSlow(deferral.limitS, nowS)) {
      deferral = null;
    }
    if (holds.isEmpty()) {
      return;
    }
    boolean noneStopped = undecided.stream().noneMatch(LeaderAttempt::isSwitching);
    for (Hold hold : List.copyOf(holds)) {
      Work work = hold.work;
      if (work != null && (noneStopped || nowS >= hold.patientUntilS)) {
        hold.work = null;
        work.run(hold, nowS);
      }
    }
  }
}
