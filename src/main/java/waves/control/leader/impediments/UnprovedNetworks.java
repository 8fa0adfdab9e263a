package waves.control.leader.impediments;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.ledger.Ledger;
import waves.control.ledger.Networks;
import waves.control.ledger.rows.VmState;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.work.Obstacle;

/** Holds back the guests for which {@link Networks} has no place, until it has one. */
public final class UnprovedNetworks {
  private record Hold(String hall, boolean unprobed, Impediment impediment) {}

  private final Ledger ledger;
  private final Runnable onChange;
  private final Map<String, Hold> held = new TreeMap<>();

  UnprovedNetworks(Ledger ledger, Runnable onChange) {
    this.ledger = ledger;
    this.onChange = onChange;
  }

  /** Whether neither this guest can be checked, nor one of its group on the same network. */
  public static boolean isUnprobed(LeaderAttempt flight, Collection<LeaderAttempt> flights) {
    String group = flight.vm.affinityGroup();
    return flight.reports.source().getUnprobed()
        && (group.isEmpty()
            || flights.stream()
                .filter(mate -> mate.undecided() && mate.vm.affinityGroup().equals(group))
                .filter(mate -> Networks.vouches(mate.vm, flight.vm))
                .allMatch(mate -> mate.reports.source().getUnprobed()));
  }

  /** A split group is never held, since its own promise comes first. */
  public void review(Collection<LeaderAttempt> undecided) {
    for (LeaderAttempt flight : undecided) {
      if (!flight.attempt.hasCheck()
          || flight.isSwitching()
          || isSplit(flight.vm.affinityGroup())) {
        continue;
      }
      String hall = flight.destination().hall();
      boolean unprobed = isUnprobed(flight, undecided);
      List<String> full = Networks.full(ledger, flight.vm, hall, unprobed);
      if (!full.isEmpty() && !held.containsKey(flight.vm.name())) {
        String why =
            (unprobed ? "it answers no probe, and " : "")
                + "guests of %s that went to %s are unchecked or have failed; make sure that they can be reached"
                    .formatted(String.join(" and ", full), hall);
        var impediment = new Impediment(new Obstacle(why, "waves resume"), false, false);
        held.put(flight.vm.name(), new Hold(hall, unprobed, impediment));
        onChange.run();
      }
    }
  }

  void tick() {
    if (held.entrySet().removeIf(hold -> !stands(hold.getKey(), hold.getValue()))) {
      onChange.run();
    }
  }

  private boolean stands(String name, Hold hold) {
    return ledger.fleet().find(name) instanceof VmState vm
        && ledger.fleet().isToMove(name)
        && !isSplit(vm.group())
        && ledger.agent(vm.host().name()).getChecksGuests()
        && !Networks.full(ledger, vm.vm(), hold.hall, hold.unprobed).isEmpty();
  }

  private boolean isSplit(String group) {
    return ledger.fleet().isSplit(group);
  }

  /** It is probed again at its next attempt. */
  void retry(Collection<String> vms) {
    if (held.keySet().removeAll(vms)) {
      onChange.run();
    }
  }

  void addTo(Map<String, Impediment> byVm) {
    held.forEach((vm, hold) -> byVm.put(vm, hold.impediment));
  }
}
