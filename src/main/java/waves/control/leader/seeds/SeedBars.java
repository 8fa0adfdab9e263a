package waves.control.leader.seeds;

import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import waves.control.leader.agents.AgentRegistry;
import waves.control.ledger.Admissions;
import waves.control.ledger.Inbound;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Transfer;
import waves.planner.cost.Impediments;
import waves.planner.work.Goal;
import waves.site.Host;

/**
 * The hosts that could not take a VM just now. The night finds another at that VM's turn, but a
 * seed stays where it is put.
 */
final class SeedBars {
  private SeedBars() {}

  /** By VM of the {@code unplaced}, which also keep off the hosts that they {@code failedOn}. */
  static Map<String, Impediments.Refusal> of(
      Ledger ledger,
      AgentRegistry registry,
      Set<String> unplaced,
      Map<String, Set<String>> failedOn) {
    Map<String, Impediments.Refusal> refusals = new HashMap<>();
    var silent =
        new Impediments.Refusal(
            "an agent that answers",
            ledger.fleet().site().hosts().stream()
                .map(Host::name)
                .filter(host -> !registry.reachable(host) || registry.session(host).listing == null)
                .collect(ImmutableSet.toImmutableSet()));
    for (String vm : unplaced) {
      if (ledger.transfers().seedOf(vm) instanceof Transfer seed
          && !registry.mayTake(vm, seed.getDestination())) {
        Set<String> barred =
            ledger.fleet().site().hosts().stream()
                .map(Host::name)
                .filter(host -> !registry.mayTake(vm, host))
                .collect(ImmutableSet.toImmutableSet());
        refusals.merge(
            vm,
            new Impediments.Refusal("no failed try of this VM", barred),
            Impediments.Refusal::and);
      }
      if (ledger.fleet().find(vm) instanceof VmState member
          && ledger.fleet().isSplit(member.group())) {
        Set<String> closed =
            ledger.fleet().site().hosts().stream()
                .filter(host ->
                    !Inbound.mayEnter(ledger, member, host)
                        || Admissions.broken(ledger, member, host) != null)
                .map(Host::name)
                .collect(ImmutableSet.toImmutableSet());
        if (member.goal() instanceof Goal goal
            && goal.halls().contains(ledger.fleet().site().evacuation().from())
            && !closed.isEmpty()) {
          refusals.merge(
              vm,
              new Impediments.Refusal(
                  "its own rules, and a guest that has been there all along", closed),
              Impediments.Refusal::and);
        }
      }
      if (failedOn.get(vm) instanceof Set<String> hosts) {
        refusals.merge(
            vm,
            new Impediments.Refusal("no failure with it or its disks", ImmutableSet.copyOf(hosts)),
            Impediments.Refusal::and);
      }
      if (!silent.hosts().isEmpty()) {
        refusals.merge(vm, silent, Impediments.Refusal::and);
      }
    }
    return refusals;
  }
}
