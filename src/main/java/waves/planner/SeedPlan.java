package waves.planner;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import waves.site.Site;
import waves.site.Vm;

/**
 * Where the disks that have no seed are to go.
 *
 * @param hosts by VM, in the order in which to seed them
 * @param blocked by VM, for those that get no host
 * @param yielding the VMs that cannot move, and whose seeds must give up their room to others
 */
public record SeedPlan(
    SequencedMap<String, String> hosts, Map<String, Obstacle> blocked, List<String> yielding) {
  /** A seed begins at least so many times its own length before the last one is to end. */
  private static final double LEAD = 3;

  /** A seed is given up only if more VMs can then move, since its own may yet be unblocked. */
  public static SeedPlan of(Backlog backlog, Map<String, Writes> measured) {
    Plan plan = Planner.plan(backlog, measured, Map.of());
    List<String> stuck =
        plan.blocked().stream()
            .map(Blocked::vm)
            .filter(vm -> !backlog.seedHost(vm).isEmpty() && !backlog.inFlight().containsKey(vm))
            .toList();
    if (!stuck.isEmpty()
        && plan.blocked().stream().anyMatch(vm -> vm.cause() == Blocked.Cause.NO_ROOM)) {
      Map<String, DiskMove> disks = new LinkedHashMap<>(backlog.disks());
      stuck.forEach(vm ->
          disks.computeIfPresent(
              vm, (_, move) -> move.seedingOn("", false, (double) move.bytes(), 1)));
      Plan freed = Planner.plan(backlog.withDisks(disks), measured, Map.of());
      if (freed.blocked().size() < plan.blocked().size()) {
        return of(
            backlog,
            freed,
            stuck.stream()
                .filter(vm -> !backlog.seedHost(vm).equals(freed.destinations().get(vm)))
                .toList());
      }
    }
    return of(backlog, plan, List.of());
  }

  /** Seeds follow the night's order, but for those so large that they would then end it alone. */
  private static SeedPlan of(Backlog backlog, Plan plan, List<String> yielding) {
    Site site = backlog.site();
    double streams =
        site.links().stream().mapToDouble(site::budgetBytesPerS).sum()
            / site.limits().streamBytesPerS();
    Map<String, Double> bytesBehind = new LinkedHashMap<>();
    double bytes = 0;
    for (Unit unit : plan.units().reversed()) {
      for (Vm vm : unit.vms()) {
        if (backlog.disks().get(vm.name()) instanceof DiskMove move && move.host().isEmpty()) {
          bytes += (double) move.bytes();
          bytesBehind.put(vm.name(), Math.max(bytes, LEAD * (streams - 1) * (double) move.bytes()));
        }
      }
    }
    SequencedMap<String, String> hosts = new LinkedHashMap<>();
    bytesBehind.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(
            vm -> hosts.put(vm.getKey(), requireNonNull(plan.destinations().get(vm.getKey()))));
    Map<String, Obstacle> blocked = new HashMap<>();
    plan.blocked().stream()
        .filter(vm -> !plan.destinations().containsKey(vm.vm()))
        .forEach(vm -> blocked.put(vm.vm(), vm.obstacle()));
    return new SeedPlan(hosts, blocked, yielding);
  }
}
