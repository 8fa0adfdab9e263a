package waves.planner.dispatch;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import waves.planner.Feasibility;
import waves.planner.Obstacle;
import waves.planner.PauseBudget;
import waves.site.Vm;

/**
 * A measured round trip lapses, so that a stream can measure it again. The units that it blocked
 * are tried then, and stay blocked for the operator until the path has proved to be shorter.
 */
final class LongPath {
  /** Streams that have run for this long have measured the path. */
  private static final double MEASURED_S = 10;

  private double latestS;
  private double roundTripS;
  private double quietAtS;

  void review(double measuredS, Collection<CommitGroup> groups, double nowS) {
    latestS = measuredS;
    if (measuredS >= roundTripS || groups.stream().noneMatch(CommitGroup::isSending)) {
      quietAtS = nowS;
    }
    roundTripS = nowS - quietAtS < MEASURED_S ? Math.max(roundTripS, measuredS) : measuredS;
  }

  /** Whether the path, as it was last measured, is too long for one of these VMs. */
  boolean isTooLongFor(List<Vm> vms) {
    return vms.stream().anyMatch(vm -> !PauseBudget.canKeep(vm.maxDowntimeS(), roundTripS));
  }

  /** Whether the latest measurement leaves the group no commit, whichever members have begun. */
  boolean rulesOut(CommitGroup group) {
    return !group.isLone()
        && group.members().stream()
            .map(member -> member.vm().maxDowntimeS())
            .anyMatch(
                limitS -> PauseBudget.canKeep(limitS) && !PauseBudget.canKeep(limitS, latestS));
  }

  /** Adds the unit's VMs, if the path as it was last measured is too long for one of them. */
  void block(List<Vm> unit, Map<String, Obstacle> blocked) {
    unit.stream()
        .map(vm -> Feasibility.ofPause(vm, roundTripS))
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(obstacle -> unit.forEach(vm -> blocked.putIfAbsent(vm.name(), obstacle)));
  }
}
