package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.proto.Scope;
import waves.control.proto.SplitState;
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
    Set<String> retreating =
        ledger.fleet().splits().stream()
            .filter(SplitState::getRetreating)
            .map(SplitState::getGroup)
            .collect(toSet());
    Scope emptying = ledger.emptying();
    Map<String, String> inFlight = new LinkedHashMap<>();
    ledger.attempts().undecided().forEach(one -> inFlight.put(one.getVm(), one.getDestination()));
    return () -> {
      Set<String> named = Set.copyOf(emptying.getWholeHall() ? List.of() : emptying.getHostsList());
      List<Vm> vms = new ArrayList<>();
      Map<String, Goal> goals = new LinkedHashMap<>();
      for (VmState vm : all) {
        if (vm.present() || vm.keepsPlace()) {
          vms.add(toPlace(vm, retreating));
        }
        if (vm.goal() instanceof Goal goal) {
          boolean ofEvacuation =
              vm.goalHall().equals(site.evacuation().to())
                  && (named.isEmpty()
                      || named.contains(vm.host().name())
                      || named.contains(vm.home()));
          boolean asItIs = ofEvacuation || !goal.drain().equals(Goal.EVACUATION);
          goals.put(vm.name(), asItIs ? goal : goal.forRequest(Goal.MOVES));
        }
      }
      return new Backlog(site.withVms(vms), goals, inFlight, controls, epochMs);
    };
  }

  private static Vm toPlace(VmState vm, Set<String> retreating) {
    if (!vm.present()) {
      return vm.vm().withoutGroup();
    }
    // A group that turns back is exempt on the hosts that it left. Admission guards the rest.
    return retreating.contains(vm.group()) && vm.goal() != null
        ? vm.vm().withoutConstraints()
        : vm.vm();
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
