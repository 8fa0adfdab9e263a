package waves.control.leader.moves;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import waves.control.leader.impediments.UnprovedNetworks;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.ledger.FailedChecks;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.Networks;
import waves.control.ledger.Vlans;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.site.Subnets;

/**
 * Bounds the guests that a bad destination can cut off. Those that have switched over and await
 * their check, with those that have failed it, are at most one more than a drain may lose. So the
 * first few of a drain go ahead alone, and a fault that only later guests meet costs no more.
 */
public record Canaries(Ledger ledger, Collection<LeaderAttempt> flights) {
  /** Whether the unit may stop now. A larger group goes alone, and a split one never waits. */
  boolean allow(List<LeaderAttempt> unit) {
    long checked = unit.stream().filter(Canaries::canFail).count();
    if (checked == 0 || ledger.fleet().isSplit(unit.getFirst().vm.affinityGroup())) {
      return true;
    }
    List<LeaderAttempt> awaited = flights.stream().filter(Canaries::awaitsCheck).toList();
    return (awaited.isEmpty()
            || awaited.size() + checked <= FailedChecks.untilPause(ledger, unit.getFirst().attempt))
        && unit.stream()
            .allMatch(flight -> !flight.attempt.hasCheck() || hasPlace(flight, unit, awaited));
  }

  /** Without {@code --verify}, a guest that can only pass or go unchecked holds up no other. */
  private static boolean canFail(LeaderAttempt flight) {
    return flight.attempt.hasCheck() || flight.reports.source().getCheckCanFail();
  }

  private boolean hasPlace(
      LeaderAttempt flight, List<LeaderAttempt> unit, List<LeaderAttempt> awaited) {
    boolean unprobed = UnprovedNetworks.isUnprobed(flight, flights);
    String hall = flight.destination().hall();
    Fleet fleet = ledger.fleet();
    VmState vm = fleet.get(flight.vm.name());
    return fit(
            new Vlans(fleet, hall).places(vm, unprobed),
            unit,
            awaited,
            mate -> Vlans.mayShare(vm, fleet.get(mate.vm.name())))
        && Subnets.of(flight.vm).stream()
            .allMatch(network ->
                fit(
                    Networks.places(ledger, flight.vm, network, hall, unprobed),
                    unit,
                    awaited,
                    mate -> Subnets.of(mate.vm).contains(network)));
  }

  private static boolean fit(
      long places,
      List<LeaderAttempt> unit,
      List<LeaderAttempt> awaited,
      Predicate<LeaderAttempt> counts) {
    long ahead = awaited.stream().filter(counts).count();
    return ahead == 0 ? places > 0 : ahead + unit.stream().filter(counts).count() <= places;
  }

  /** A move that waits for a failed host would hold up all others for as long. */
  private static boolean awaitsCheck(LeaderAttempt flight) {
    if (!canFail(flight) || !flight.sender.connected) {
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
