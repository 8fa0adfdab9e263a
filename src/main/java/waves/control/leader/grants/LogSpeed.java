package waves.control.leader.grants;

import com.google.common.primitives.Doubles;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;

/**
 * How long the log has just been taking to commit. Every pause holds one commit that nothing can
 * cut short, so a guest is better left running through a slow spell.
 */
public final class LogSpeed {
  private static final double MEMORY_S = 1;

  /** Anything slower was a fault, and the log is not judged by it for longer. */
  private static final double SLOWEST_S = 1;

  /** A commit that takes this share of a pause limit leaves room for one twice as slow. */
  private static final double EASY_SHARE = 0.25;

  /** Past this share, too little is left for the final copy and the resume. */
  private static final double HOPELESS_SHARE = 0.7;

  /** A calm log's slowest commits are within this share of a limit of its quickest. */
  private static final double CALM_SHARE = 0.1;

  /**
   * A log that has been no quicker in two whole spans of this length is not waited for. One span
   * would not do: a log that is warming up is always at its quickest so far.
   */
  private static final double USUAL_S = 8;

  private static final double USUAL_MARGIN = 1.25;

  /** A steady log is used if a lone commit takes up to this share of a limit. */
  private static final double STEADY_SHARE = 0.55;

  /** A commit can wait for a sync on the leader and for one on a follower. Any more is a stall. */
  private static final double MOST_SYNCS = 3.25;

  public final SteadyLog steady = new SteadyLog();

  private final Peak slowest = new Peak(MEMORY_S);
  private final SlowCommits stalls = new SlowCommits();
  private double openSinceS = LeaderAttempt.NEVER;
  private double lastS;
  private double quickestS;
  private double earlierQuickestS;
  private double earliestQuickestS;
  private double floorS = LeaderAttempt.NEVER;
  private double quickestSinceS = Session.LONG_AGO;

  /** One entry is timed at a time. */
  public void submitted(double nowS) {
    openSinceS = nowS;
  }

  public void committed(double nowS) {
    slowest.note(Math.min(nowS - openSinceS, SLOWEST_S), nowS);
    // Only a quicker commit shows that a slow spell is over, so the figure fades with commits
    // alone.
    lastS = slowest.at(nowS);
    stalls.committed(openSinceS, nowS);
    floorS = Math.min(floorS, nowS - openSinceS);
    openSinceS = LeaderAttempt.NEVER;
    if (nowS - quickestSinceS >= USUAL_S) {
      earliestQuickestS = earlierQuickestS;
      earlierQuickestS = quickestS;
      quickestS = LeaderAttempt.NEVER;
      quickestSinceS = nowS;
    }
    quickestS = Math.min(quickestS, commitS(nowS));
  }

  /** What the next commit should be expected to take. */
  public double commitS(double nowS) {
    return Math.max(lastS, nowS - openSinceS);
  }

  /** The same, or what it keeps stalling for if that is too long for this pause limit. */
  public double fearedS(double limitS, double nowS) {
    return Math.max(commitS(nowS), stalls.habitS(HOPELESS_SHARE * limitS, nowS));
  }

  /** Whether it is slow, but so steady that a guest with this limit can be stopped in a lull. */
  public boolean isSteadyFor(double limitS, double nowS) {
    double loneS = steady.loneS(nowS);
    return loneS > CALM_SHARE * limitS
        && loneS <= STEADY_SHARE * limitS
        && fearedS(limitS, nowS)
            <= (steady.needsLull(limitS, nowS) ? MOST_SYNCS : USUAL_MARGIN) * loneS;
  }

  /** Whether a guest with this limit is to stop only in a lull of the log. */
  public boolean needsLull(double limitS, double nowS) {
    return steady.needsLull(limitS, nowS) && isSteadyFor(limitS, nowS);
  }

  /** What the commit in a pause with this limit should be expected to take. */
  public double commitInPauseS(double limitS, double nowS) {
    if (!isSteadyFor(limitS, nowS)) {
      return commitS(nowS);
    }
    return Math.max(steady.loneS(nowS), steady.needsLull(limitS, nowS) ? 0 : commitS(nowS));
  }

  /** With {@code calm}, its commits must also be alike, as they are when no core is short. */
  public boolean isQuickEnoughFor(double limitS, boolean calm, double nowS) {
    double easyS = Math.min(EASY_SHARE * limitS, calm ? floorS + CALM_SHARE * limitS : limitS);
    double usualS = USUAL_MARGIN * Doubles.min(quickestS, earlierQuickestS, earliestQuickestS);
    return fearedS(limitS, nowS) <= Math.clamp(usualS, easyS, HOPELESS_SHARE * limitS)
        || isSteadyFor(limitS, nowS);
  }
}
