package waves.control.leader.leases;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Set;
import waves.control.Timing;
import waves.planner.api.AttemptView.Stage;
import waves.site.HallPair;

/**
 * Picks the moves that will take over the rates of those about to end, and has their hypervisors
 * begin the copy ahead of the lease. A hypervisor takes 50 ms or more to give its first page, and
 * the rate would be idle for that long at each handover. See journal/where-the-time-goes.md.
 */
final class Successors {
  /**
   * The leader looks once a tick, which leaves a hypervisor at least 50 ms. Any earlier, more of
   * the guest's writes would be sent twice.
   */
  private static final double AHEAD_S = Timing.TICK_S + 0.05;

  private Successors() {}

  /**
   * Primes one waiting move for each that is about to end between the same halls.
   *
   * @param flights oldest first, which is the order in which waiting moves get their rates
   */
  static void prime(List<LeaderAttempt> flights, Set<Session> toGrant, double nowS) {
    Multiset<HallPair> vacancies = HashMultiset.create();
    for (LeaderAttempt flight : flights) {
      if (isEnding(flight, nowS)) {
        vacancies.add(flight.halls());
      }
    }
    for (LeaderAttempt flight : flights) {
      if (vacancies.isEmpty()) {
        return;
      }
      if (isWaiting(flight)
          && vacancies.remove(flight.halls())
          && !flight.lease.primed
          && mayBeginEarly(flight)) {
        flight.lease.primed = true;
        toGrant.add(flight.sender);
      }
    }
  }

  private static boolean isEnding(LeaderAttempt flight, double nowS) {
    double sinceReportS = Math.min(nowS - flight.measuredAtS(), Timing.REPORT_S);
    double gainBytesPerS = flight.memoryBytesPerS() - flight.dirtyBytesPerS();
    return flight.streaming()
        && flight.commitsAlone()
        && flight.round() > 0
        && flight.lease.wantedBytesPerS > 0
        && flight.reports.source().getRemainderCount() == 0 // Or its rate has been handed on.
        && flight.remainingBytes() < (sinceReportS + AHEAD_S) * gainBytesPerS;
  }

  private static boolean isWaiting(LeaderAttempt flight) {
    return flight.stage() == Stage.STANDBY && flight.able() && flight.lease.wantedBytesPerS == 0;
  }

  /**
   * A copy that can be throttled is ended if it stands still, and a group's members begin by their
   * own timetable. A copy of disks would slow the guest's writes while it waited.
   */
  private static boolean mayBeginEarly(LeaderAttempt flight) {
    return !flight.seeding
        && flight.commitsAlone()
        && !flight.expectsThrottle()
        && !flight.attempt.hasDisks()
        && !flight.attempt.getShutOff();
  }
}
