package waves.control.ledger;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.proto.Scope;
import waves.planner.Backlog;
import waves.planner.Controls;
import waves.planner.Goal;
import waves.site.Site;
import waves.site.Vm;

/** Turns the ledger into the planner's input. */
final class Backlogs {
  private Backlogs() {}

  /** Copies what it needs now, and leaves the rest to any thread. */
  static Supplier<Backlog> of(Ledger ledger, long epochMs) {
    List<VmState> all = ledger.fleet().copyOfAll();
    Site site = asAgentsHaveIt(ledger);
    Controls controls = ledger.controls();
    Scope emptying = ledger.emptying();
    Map<String, String> inFlight = new LinkedHashMap<>();
    ledger.attempts().undecided().forEach(one -> inFlight.put(one.getVm(), one.getDestination()));
    return () -> {
      Set<String> named = Set.copyOf(emptying.getWholeHall() ? List.of() : emptying.getHostsList());
      List<Vm> vms = new ArrayList<>();
      Map<String, Goal> goals = new LinkedHashMap<>();
      for (VmState vm : all) {
        if (vm.present() || vm.keepsPlace()) {
          vms.add(toPlace(vm));
        }
        if (vm.goal() instanceof Goal goal) {
          boolean ofEvacuation =
              vm.goalHall().equals(site.evacuation().to())
                  && (named.isEmpty()
                      || named.contains(vm.host().name())
                      || named.contains(vm.home()));
          goals.put(vm.name(), ofEvacuation ? goal : goal.forRequest("moves"));
        }
      }
      return new Backlog(site.withVms(vms), goals, inFlight, controls, epochMs);
    };
  }

  private static Vm toPlace(VmState vm) {
    if (!vm.present()) {
      return vm.vm().withoutGroup();
    }
    // A group that turns back is exempt on the hosts that it left. Admission guards the rest.
    boolean turnsBack = vm.goal() instanceof Goal goal && !goal.hall().equals(vm.askedHall());
    return turnsBack ? vm.vm().withoutConstraints() : vm.vm();
  }

  private static Site asAgentsHaveIt(Ledger ledger) {
    Site listed = ledger.fleet().site();
    Site site = ledger.assumesMtu() ? listed.withAssumedMtu() : listed;
    return ledger.excessBytes().isEmpty()
        ? site
        : site.withHosts(
            site.hosts().stream().map(host -> host.withMemory(ledger.memoryBytes(host))).toList());
  }
}
