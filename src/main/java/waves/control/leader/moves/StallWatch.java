package waves.control.leader.moves;

import java.util.List;
import waves.control.leader.leases.Lateness;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.proto.Step;

/**
 * Leaves a guest running while its hosts, its path or the leader are stalling. Stalls come in
 * spells of a few seconds, and a switchover in such a spell is likely to be given up, which loses
 * the whole copy of every guest in it. See journal/stalls-in-a-switchover.md.
 */
final class StallWatch {
  /** A switchover has about six steps, so with less than this share of its limit each, it fits. */
  private static final double HARMLESS_SHARE = 0.05;

  /** Where all streams stall alike, a later moment is no better, and waiting only wastes rate. */
  private static final double TIMES_USUAL = 3;

  private static final double USUAL_MEMORY_S = 10;

  /** Stalls that last longer are no spell, and the guest takes its chance. */
  private static final double PATIENCE_S = 3;

  private final Lateness usual = new Lateness(USUAL_MEMORY_S);

  void hearSource(LeaderAttempt flight, double travelledS, double nowS) {
    if (flight.reports.sourceStep() == Step.COPYING) {
      double lateS = Lateness.of(flight, travelledS);
      flight.switchover.lateness.note(lateS, nowS);
      usual.note(lateS, nowS);
    }
  }

  /** For a unit that is fit to stop. Returns whether it should wait. */
  boolean holdsBack(List<LeaderAttempt> unit, double limitS, double nowS) {
    double mostS = Math.max(HARMLESS_SHARE * limitS, TIMES_USUAL * usual.meanS());
    if (unit.stream().noneMatch(flight -> flight.switchover.lateness.meanS() > mostS)) {
      return false;
    }
    double waitedS = 0;
    for (LeaderAttempt flight : unit) {
      waitedS = Math.max(waitedS, flight.switchover.awaitCalm(nowS));
    }
    return waitedS < PATIENCE_S;
  }
}
