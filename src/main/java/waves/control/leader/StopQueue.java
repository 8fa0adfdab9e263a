package waves.control.leader;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.DoublePredicate;

/**
 * The units that are fit to stop and wait at the {@link StopGate}, in the order in which they came.
 *
 * <p>Each costs its hosts and the leader work, which on a busy machine is what keeps commits slow
 * and the gate shut. So only as many as may soon pass keep reporting promptly, and while others
 * wait behind them no move is admitted.
 */
final class StopQueue {
  /** The pace of switchovers is counted over this time. */
  private static final double PACE_S = 1;

  /** So many may wait whatever the pace, so that a short slow spell idles no link. */
  private static final int LEAST_FRONT = 8;

  /** A unit was last turned away at this time. */
  private record Wait(List<Flight> unit, double limitS, double atS) {
    void setFarBack(boolean farBack) {
      unit.forEach(flight -> flight.farBack = farBack);
    }
  }

  /** By each unit's first member. */
  private final Map<Flight, Wait> waiting = new LinkedHashMap<>();

  private final Queue<Double> passedAtS = new ArrayDeque<>();

  void turnedAway(List<Flight> unit, double limitS, double nowS) {
    waiting.put(unit.getFirst(), new Wait(unit, limitS, nowS));
  }

  void passed(List<Flight> unit, double nowS) {
    for (Flight flight : unit) {
      waiting.remove(flight);
      flight.farBack = false;
    }
    passedAtS.add(nowS);
  }

  /**
   * Marks the units that are far back, and returns whether there are any.
   *
   * @param counts whether a unit with this pause limit takes a place in the queue
   */
  boolean review(DoublePredicate counts, double nowS) {
    while (!passedAtS.isEmpty() && nowS - passedAtS.element() > PACE_S) {
      passedAtS.remove();
    }
    int freePlaces = Math.max(LEAST_FRONT, passedAtS.size());
    for (var each = waiting.values().iterator(); each.hasNext(); ) {
      Wait wait = each.next();
      boolean gone = nowS - wait.atS > PACE_S || !wait.unit.getFirst().undecided();
      wait.setFarBack(!gone && counts.test(wait.limitS) && --freePlaces < 0);
      if (gone) {
        each.remove();
      }
    }
    return freePlaces < 0;
  }
}
