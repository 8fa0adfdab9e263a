package waves.control.leader;

import java.util.Collection;
import java.util.List;
import waves.control.ledger.FailedChecks;
import waves.control.ledger.Ledger;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * Bounds the guests that a bad destination can cut off. Those that have switched over and await
 * their check, with those that have failed it, are at most one more than a drain may lose. So the
 * first few of a drain go ahead alone, and a fault that only later guests meet costs no more.
 */
record Canaries(Ledger ledger, Collection<Flight> flights) {
  /** Whether the unit may stop now. A larger group goes alone, and a split one never waits. */
  boolean allow(List<Flight> unit) {
    long checked = unit.stream().filter(flight -> flight.attempt.hasCheck()).count();
    if (checked == 0 || ledger.fleet().isSplit(unit.getFirst().vm.affinityGroup())) {
      return true;
    }
    long awaited = flights.stream().filter(Canaries::awaitsCheck).count();
    return awaited == 0
        || awaited + checked <= FailedChecks.untilPause(ledger, unit.getFirst().attempt);
  }

  /** A move that waits for a failed host would hold up all others for as long. */
  private static boolean awaitsCheck(Flight flight) {
    if (!flight.attempt.hasCheck() || !flight.sender.connected) {
      return false;
    }
    return flight.attempt.getOutcome() == Outcome.LANDED
        ? !flight.attempt.getSourceSettled() && flight.reports.source().getTrouble().isEmpty()
        : (flight.isSwitching() || flight.attempt.getOutcome() == Outcome.COMMITTED)
            && flight.receiver.connected
            && flight.reports.destinationStep() != Step.IN_DOUBT
            && flight.reports.destination().getTrouble().isEmpty()
            && !flight.attempt.getDoubted();
  }
}
