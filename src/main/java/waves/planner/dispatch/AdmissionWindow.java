package waves.planner.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How many units may be under way. Each open move costs its hosts and the schedulers work, whether
 * or not it gains, and no guest stops while that work keeps commits slow. So the number starts
 * small and grows while commits are quick. While they are slow it falls to the pace of switchovers.
 */
final class AdmissionWindow {
  private static final int LEAST_UNITS = 8;
  private static final int VMS_A_UNIT = 4_000;
  private static final double DOUBLING_S = 0.4;

  /** After a slow spell it grows this slowly for a while, since the work of a move shows late. */
  private static final double WARY_DOUBLING_S = 2;

  private static final double WARY_S = 10;
  private static final double HALVING_S = 1;

  /** As many may always be under way as have switched over in this time. */
  private static final double PACE_S = 2;

  /** It grows to this many times the units under way, so a short slow spell holds up nothing. */
  private static final int MOST_TIMES_USED = 2;

  private final Queue<Double> commitsAtS = new ArrayDeque<>();
  private int leastUnits = LEAST_UNITS;
  private double units = LEAST_UNITS;
  private double slowAtS = Double.NEGATIVE_INFINITY;
  private double reviewedAtS = Double.POSITIVE_INFINITY;

  /**
   * A very large cluster has slow spells that no move causes, and schedulers that can bear more.
   */
  void sizeFor(int clusterVms) {
    leastUnits = Math.max(LEAST_UNITS, clusterVms / VMS_A_UNIT);
  }

  void committed(double nowS) {
    commitsAtS.add(nowS);
  }

  void review(int underWay, boolean logIsSlow, double nowS) {
    double spanS = Math.max(0, nowS - reviewedAtS);
    reviewedAtS = nowS;
    commitsAtS.removeIf(atS -> nowS - atS > PACE_S);
    slowAtS = logIsSlow ? nowS : slowAtS;
    double doublingS = nowS - slowAtS < WARY_S ? WARY_DOUBLING_S : DOUBLING_S;
    double next = units * StrictMath.pow(2, logIsSlow ? -spanS / HALVING_S : spanS / doublingS);
    units =
        Math.max(
            Math.max(leastUnits, commitsAtS.size()), Math.min(next, MOST_TIMES_USED * underWay));
  }

  /** How many more may begin. */
  int vacant(int underWay) {
    return (int) units - underWay;
  }
}
