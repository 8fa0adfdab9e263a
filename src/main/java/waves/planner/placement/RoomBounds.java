package waves.planner.placement;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import waves.planner.cost.Backlog;
import waves.planner.cost.PlanningJob;
import waves.site.Vm;

/**
 * Tells a hall that has too little room from one for which the planner only found no placement.
 * Placement is bin packing, so its heuristic and its bounded search can both miss one that exists.
 */
public final class RoomBounds {
  /** Each check reads every host and VM, and VMs that are left out tend to share a cause. */
  private static final int MOST_CHECKED = 20;

  private RoomBounds() {}

  /** Whether neither a count nor a complete search shows that some of these VMs must stay. */
  public static boolean mayHaveRoom(Backlog backlog, Set<String> unplaced) {
    var empty = new Destinations(backlog, Map.of());
    List<PlanningJob> jobs = PlanningJob.of(backlog);
    List<PlanningJob> incomplete =
        jobs.stream()
            .filter(job -> unplaced.contains(job.vms().getFirst().name()))
            .limit(MOST_CHECKED)
            .toList();
    for (PlanningJob job : incomplete) {
      List<HostCapacity> hosts =
          job.halls.stream().flatMap(hall -> empty.hall(hall).stream()).toList();
      List<Vm> rivals =
          jobs.stream()
              .filter(other -> job.halls.containsAll(other.halls))
              .flatMap(other -> other.vms().stream())
              .filter(vm -> !empty.isPinned(vm))
              .toList();
      if (job.vms().stream().anyMatch(vm -> !empty.isPinned(vm) && isShort(vm, rivals, hosts))) {
        return false;
      }
    }
    return !PlacementSearch.suits(empty, jobs) || PlacementSearch.givesUp(empty, jobs);
  }

  /** Whether the VM and those that need the same hosts ask for more than those hosts have. */
  private static boolean isShort(Vm vm, List<Vm> rivals, List<HostCapacity> hosts) {
    List<String> needs = vm.rules().needs();
    List<Vm> alike = rivals.stream().filter(one -> one.rules().needs().containsAll(needs)).toList();
    List<HostCapacity> labeled =
        hosts.stream().filter(host -> host.host.labels().containsAll(needs)).toList();
    return hosts.stream().noneMatch(host -> host.fits(vm))
        // No count is made of these resources, so the heuristic's finding stands.
        || !vm.rules().dedicated().isEmpty()
        || vm.disks().localBytes() > 0
        || exceeds(vm, alike, labeled, Vm::roomBytes, HostCapacity::freeBytes)
        || exceeds(vm, alike, labeled, Vm::vcpus, HostCapacity::freeVcpus)
        || cannotSpread(vm, alike, hosts);
  }

  /** Compares the totals of one resource, and how many VMs of at least this one's size fit. */
  private static boolean exceeds(
      Vm vm,
      List<Vm> vms,
      List<HostCapacity> hosts,
      ToDoubleFunction<Vm> size,
      ToDoubleFunction<HostCapacity> free) {
    double own = size.applyAsDouble(vm);
    double[] rooms = hosts.stream().mapToDouble(free).filter(room -> room > 0).toArray();
    return vms.stream().mapToDouble(size).sum() > Arrays.stream(rooms).sum()
        || (double) vms.stream().mapToDouble(size).filter(other -> other >= own).count()
            > Arrays.stream(rooms).map(room -> Math.floor(room / own)).sum();
  }

  private static boolean cannotSpread(Vm vm, List<Vm> vms, List<HostCapacity> hosts) {
    List<Vm> group =
        vms.stream()
            .filter(
                one -> !vm.spreadGroup().isEmpty() && one.spreadGroup().equals(vm.spreadGroup()))
            .toList();
    List<HostCapacity> fitting =
        hosts.stream().filter(host -> group.stream().anyMatch(host::fits)).toList();
    boolean byRack = group.stream().anyMatch(one -> one.rules().spreadByRack());
    return group.size()
        > (byRack
            ? fitting.stream().mapToInt(HostCapacity::rackNumber).distinct().count()
            : fitting.size());
  }
}
