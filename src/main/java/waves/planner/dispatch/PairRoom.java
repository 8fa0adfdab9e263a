package waves.planner.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import waves.planner.cost.CostModel;
import waves.planner.model.WireRate;

/**
 * The room that the paths from one hall to another have, now and lately, and what moves cost there.
 */
final class PairRoom {
  /** Room that has been lower for this long is no longer taken for a dip. */
  private static final double LONGEST_DIP_S = 300;

  /** The paths had this room, and have had less ever since. */
  private record Peak(double bytesPerS, double untilS) {}

  private final Deque<Peak> peaks = new ArrayDeque<>();
  final LongPath length = new LongPath();
  private CostModel costs;
  private double bytesPerS;
  private double budgetBytesPerS = Double.POSITIVE_INFINITY;
  private double shutSinceS = Double.POSITIVE_INFINITY;

  /** Much of the room had no use in the last round. */
  boolean wasIdle;

  /** It has so much left to carry that it cannot leave a shared link to other halls. */
  boolean critical;

  /** Since when some of it has had no use but to send raw. */
  double spareSinceS = Double.POSITIVE_INFINITY;

  /** When a move that could be compressed was last sent raw for that reason. */
  double sentRawAtS = Double.NEGATIVE_INFINITY;

  /** As its {@link CriticalPath} has counted them. */
  WireBacklogs backlogs = new WireBacklogs();

  PairRoom(double bytesPerS, CostModel costs) {
    this.bytesPerS = bytesPerS;
    this.costs = costs;
  }

  /** Sets the room, and what the budgets allow. Room that the operator has taken away is no dip. */
  void offer(double roomBytesPerS, double mostBytesPerS, CostModel now, double nowS) {
    costs = now;
    budgetBytesPerS = mostBytesPerS;
    while (!peaks.isEmpty() && peaks.getLast().bytesPerS <= bytesPerS) {
      peaks.removeLast();
    }
    peaks.addLast(new Peak(bytesPerS, nowS));
    while (peaks.getFirst().untilS < nowS - LONGEST_DIP_S) {
      peaks.removeFirst();
    }
    bytesPerS = roomBytesPerS;
    shutSinceS = bytesPerS > 0 ? Double.POSITIVE_INFINITY : Math.min(shutSinceS, nowS);
  }

  CostModel costs() {
    return costs;
  }

  /** What its moves could have with every link to themselves. */
  WireRate now() {
    return new WireRate(bytesPerS);
  }

  boolean isOpen() {
    return bytesPerS > 0;
  }

  /** The most that they have lately had. Anything less is a dip, which can be waited out. */
  WireRate usual() {
    double peak = peaks.isEmpty() ? 0 : peaks.getFirst().bytesPerS;
    return new WireRate(Math.max(Math.min(peak, budgetBytesPerS), bytesPerS));
  }

  /** For how long it has had no room at all. */
  double shutS(double nowS) {
    return Math.max(0, nowS - shutSinceS);
  }

  /** Whether that is longer than a dip. */
  boolean isShut(double nowS) {
    return shutS(nowS) > LONGEST_DIP_S;
  }

  /**
   * Whether a dip has halved the headway that each byte makes against these writes.
   *
   * @param streamsBytesPerS the most that their moves could use
   */
  boolean dipMakesDear(double writesBytesPerS, double streamsBytesPerS) {
    double now = Math.min(streamsBytesPerS, bytesPerS);
    double usual = Math.min(streamsBytesPerS, usual().bytesPerS());
    return now < usual && 1 - writesBytesPerS / now < (1 - writesBytesPerS / usual) / 2;
  }
}
