package waves.planner;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import waves.planner.cost.Backlog;
import waves.planner.work.DiskMove;
import waves.planner.work.Obstacle;
import waves.planner.work.Unit;
import waves.site.Site;
import waves.site.Vm;

/**
 * Where the disks that have no seed are to go.
 *
 * @param hosts by VM, in the order in which to seed them
 * @param blocked by VM, for those that get no host
 */
public record SeedPlan(
    SequencedMap<String, String> hosts, Map<String, Obstacle> blocked, SeedReview review) {
  /** A seed begins at least so many times its own length before the last one is to end. */
  private static final double LEAD = 3;

  /**
   * Seeds follow the night's order, but for those so large that they would then end it alone.
   *
   * @param unplaced the VMs that are free of the seeds that they have
   */
  public static SeedPlan of(PlanInput input, Set<String> unplaced) {
    Backlog backlog = input.backlog().withoutSeeds(unplaced);
    SeedReview review = SeedReview.of(input.with(backlog));
    Plan plan = review.plan();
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
    return new SeedPlan(hosts, blocked, review);
  }
}
