package waves.scheduler.view;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import waves.control.ledger.rows.VmState;
import waves.site.Constraint;

/**
 * Finds the spread groups in which a moved VM runs too near a mate. No move does that, but a tenant
 * can boot the mate there afterwards, and new files can add the rule.
 */
final class BrokenSpreads {
  private static final Constraint RULE = new Constraint.Spread();

  /** By spread group and name, the VMs that run and have no move ahead. */
  private final Map<String, Map<String, VmState>> settled = new HashMap<>();

  private final Set<String> changed = new HashSet<>();
  private final Map<String, String> breaches = new TreeMap<>();

  void add(VmState vm) {
    String group = vm.vm().spreadGroup();
    if (!group.isEmpty() && vm.present() && !vm.due()) {
      settled.computeIfAbsent(group, _ -> new TreeMap<>()).put(vm.name(), vm);
      changed.add(group);
    }
  }

  void remove(VmState vm) {
    String group = vm.vm().spreadGroup();
    if (settled.get(group) instanceof Map<String, VmState> vms && vms.remove(vm.name(), vm)) {
      changed.add(group);
    }
  }

  /** One sentence for each such group. */
  List<String> list() {
    for (String group : changed) {
      breaches.remove(group);
      firstBreach(settled.getOrDefault(group, Map.of()).values())
          .ifPresent(words -> breaches.put(group, words));
    }
    changed.clear();
    return List.copyOf(breaches.values());
  }

  private static Optional<String> firstBreach(Collection<VmState> group) {
    var byRack = group.stream().collect(groupingBy(vm -> vm.host().rack()));
    return group.stream()
        .filter(vm -> vm.switchedEpochMs() != 0)
        .flatMap(vm ->
            byRack.getOrDefault(vm.host().rack(), List.of()).stream()
                .filter(mate -> mate.id() != vm.id() && areTooNear(vm, mate))
                .map(mate -> words(vm, mate)))
        .findFirst();
  }

  private static boolean areTooNear(VmState vm, VmState mate) {
    return RULE.parts(vm.vm(), vm.host(), new Constraint.Placed(mate.vm(), mate.host()));
  }

  private static String words(VmState vm, VmState mate) {
    String place = vm.host().equals(mate.host()) ? vm.host().name() : vm.host().rack();
    return "%s and %s, of spread group %s, share %s"
        .formatted(vm.name(), mate.name(), vm.vm().spreadGroup(), place);
  }
}
