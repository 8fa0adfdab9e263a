package waves.control.leader;

import waves.planner.PauseBudget;

/**
 * How long it has lately taken from a decision to a running guest. That time is inside the pause,
 * so while the log or the hosts are slow, switchovers are given up earlier to leave room for it.
 */
final class Landings {
  /** Anything slower was a fault, which says little about the next switchover. */
  private static final double SLOWEST_S = 0.2;

  private static final double MEMORY_S = 10;
  private static final double MARGIN = 1.5;

  /** The final copy always keeps this share of a pause limit. */
  private static final double LEAST_SHARE = 0.5;

  private final Peak slowest = new Peak(MEMORY_S);
  private final LogSpeed log;

  Landings(LogSpeed log) {
    this.log = log;
  }

  void took(double spanS, double nowS) {
    slowest.note(Math.min(spanS, SLOWEST_S), nowS);
  }

  private double recentS(double nowS) {
    return Math.max(slowest.at(nowS), log.commitS(nowS));
  }

  /** As {@link PauseBudget#giveUpS}, or sooner. */
  double giveUpS(double limitS, double nowS) {
    return Math.clamp(
        limitS - MARGIN * recentS(nowS), LEAST_SHARE * limitS, PauseBudget.giveUpS(limitS));
  }

  /** As {@link PauseBudget#copyS}, or shorter in step with {@link #giveUpS}. */
  double copyS(double limitS, double nowS) {
    return PauseBudget.copyS(limitS) * (giveUpS(limitS, nowS) / PauseBudget.giveUpS(limitS));
  }
}
