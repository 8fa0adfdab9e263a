package waves.control.leader;

import java.util.ArrayList;
import java.util.List;

/**
 * Says when a unit that is fit to stop may do so. Guests that stop together compete for the log and
 * for their hosts, and each one's end begins another move, so only a few switch over at a time.
 */
final class Turns {
  /** No unit is stopped while so many guests are. A larger group still stops as one. */
  static final int MOST_STOPPED = 8;

  /** A switchover that has taken this long is waiting for a failed node, and holds up no other. */
  private static final double STUCK_S = 0.5;

  /** A switchover of this many VMs waits for the slowest of many hosts. */
  private static final int CROWD = 16;

  private final LogSpeed log;
  private final Lull lull;
  private final Influx influx;
  private final List<Turn> taken = new ArrayList<>();

  private record Turn(Flight flight, double atS, boolean inCrowd) {
    boolean isOver(double nowS) {
      return nowS - atS > STUCK_S || !flight.isSwitching();
    }
  }

  Turns(LogSpeed log, Lull lull, Influx influx) {
    this.influx = influx;
    this.lull = lull;
    this.log = log;
  }

  /** Returns whether the unit may be stopped now, and notes on its moves that they wait if not. */
  boolean take(List<Flight> unit, double limitS, double nowS) {
    taken.removeIf(turn -> turn.isOver(nowS));
    boolean quick = log.isQuickEnoughFor(limitS, nowS);
    boolean may = quick && !lull.holds() && !influx.holds(nowS) && taken.size() < MOST_STOPPED;
    for (Flight flight : unit) {
      flight.deferred = !may;
      flight.slowLogSinceS = quick ? Flight.NEVER : Math.min(flight.slowLogSinceS, nowS);
      if (may) {
        taken.add(new Turn(flight, nowS, unit.size() >= CROWD));
      }
    }
    return may;
  }

  /**
   * Whether a large group is stopped. Its hosts should not be given new moves to begin just then,
   * since their handshakes would compete with its final copies and resumes.
   */
  boolean callsForHush(double nowS) {
    for (Turn turn : taken) {
      if (turn.inCrowd && !turn.isOver(nowS)) {
        return true;
      }
    }
    return false;
  }

  double commitS(double nowS) {
    return log.commitS(nowS);
  }
}
