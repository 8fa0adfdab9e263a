package waves.planner.dispatch;

import org.jspecify.annotations.Nullable;

/**
 * Notices that moves are under way and get nowhere, whatever the cause. A true forecast of the time
 * that is left falls as time passes. One that stands still while no VM lands is not to be believed.
 */
final class Standstill {
  private static final double STALLED_AFTER_S = 60;

  /** A forecast that falls by this much in that time shows work at a tenth of the planned pace. */
  private static final double LEAST_FALL_S = 6;

  /**
   * Copies that keep failing rest between their tries, and each new plan leaves a moment with no
   * forecast. So short a gap does not end a stall.
   */
  private static final double LONGEST_REST_S = 15;

  private double workedAtS = Double.NEGATIVE_INFINITY;
  private double sinceS = Double.POSITIVE_INFINITY;
  private double mostLeftS;

  /** A VM has switched over. */
  void landed() {
    sinceS = Double.POSITIVE_INFINITY;
  }

  /**
   * Says why there is no forecast, if the work has stalled.
   *
   * @param working some move is being tried or waits for a stuck seed, and neither a pause nor a
   *     known obstacle holds it
   * @param leftS the forecast of the time that is left
   */
  @Nullable String review(boolean working, double leftS, double nowS) {
    if (working && Double.isFinite(leftS)) {
      workedAtS = nowS;
      if (sinceS > nowS || leftS <= mostLeftS - LEAST_FALL_S) {
        sinceS = nowS;
        mostLeftS = leftS;
      }
      mostLeftS = Math.max(mostLeftS, leftS);
    } else if (nowS - workedAtS > LONGEST_REST_S) {
      sinceS = Double.POSITIVE_INFINITY;
    }
    return nowS - sinceS < STALLED_AFTER_S
        ? null
        : "no VM has landed for over a minute, and the copies are getting no nearer to their end."
            + " `waves status --list moving` says what each waits for, and `waves disks` lists"
            + " the seeds. Check those hosts' CPUs and the paths between them";
  }
}
