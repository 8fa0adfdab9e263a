package waves.control.leader.grants;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import waves.control.LoopClock;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;

/**
 * How long the log has just been taking to commit. Every pause holds one commit that nothing can
 * cut short, so a guest is better left running through a slow spell.
 *
 * <p>A commit is timed until the leader's thread has applied it, since a stopped guest waits as
 * long. The leader's slow chores do not count, because it runs none while a guest is stopped.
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

  private record Span(double fromS, double untilS) {}

  private final LoopClock clock;

  /** The slow chores that have run while the open entry was on its way. */
  private final List<Span> chores = new ArrayList<>();

  /** The part of {@link #slowest} that committed entries spent waiting for the leader's thread. */
  private final Peak longestWait = new Peak(MEMORY_S);

  private final Peak slowest = new Peak(MEMORY_S);
  private final SlowCommits stalls = new SlowCommits();
  private double openSinceS = LeaderAttempt.NEVER;
  private double lastS;
  private double quickestS;
  private double earlierQuickestS;
  private double earliestQuickestS;
  private double floorS = LeaderAttempt.NEVER;
  private double quickestSinceS = Session.LONG_AGO;

  public LogSpeed() {
    this(LoopClock.INSTANT);
  }

  public LogSpeed(LoopClock clock) {
    this.clock = clock;
  }

  /** One entry is timed at a time. */
  public void submitted(double nowS) {
    openSinceS = clock.presentS(nowS);
    chores.clear();
  }

  /** The leader has just spent this long on work that it keeps out of pauses. */
  public void choreTook(double spanS, double nowS) {
    if (openSinceS < LeaderAttempt.NEVER) {
      double untilS = clock.presentS(nowS);
      chores.add(new Span(untilS - spanS, untilS));
    }
  }

  /** Returns how long the entry would have taken in a pause. */
  public double committed(double nowS) {
    double committedAtS = clock.committedAtS(nowS);
    double waitS = nowS - committedAtS;
    for (Span chore : chores) {
      waitS -= Math.max(0, chore.untilS - Math.max(chore.fromS, committedAtS));
    }
    waitS = Math.max(0, waitS);
    double spanS = Math.max(0, committedAtS - openSinceS) + waitS;
    longestWait.note(Math.min(waitS, SLOWEST_S), nowS);
    slowest.note(Math.min(spanS, SLOWEST_S), nowS);
    // Only a quicker commit shows that a slow spell is over, so the figure fades with commits
    // alone.
    lastS = slowest.at(nowS);
    stalls.committed(nowS - spanS, nowS);
    floorS = Math.min(floorS, spanS);
    openSinceS = LeaderAttempt.NEVER;
    if (nowS - quickestSinceS >= USUAL_S) {
      earliestQuickestS = earlierQuickestS;
      earlierQuickestS = quickestS;
      quickestS = LeaderAttempt.NEVER;
      quickestSinceS = nowS;
    }
    quickestS = Math.min(quickestS, commitS(nowS));
    return spanS;
  }

  /** Whether the slow commits are slow mostly because the leader's thread is late to apply them. */
  public boolean isLeaderToBlame(double nowS) {
    return longestWait.at(nowS) > slowest.at(nowS) / 2;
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
