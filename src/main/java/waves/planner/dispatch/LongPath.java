package waves.planner.dispatch;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Feasibility;
import waves.planner.work.Obstacle;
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

  void review(double measuredS, boolean sending, double nowS) {
    latestS = measuredS;
    if (measuredS >= roundTripS || !sending) {
      quietAtS = nowS;
    }
    roundTripS = nowS - quietAtS < MEASURED_S ? Math.max(roundTripS, measuredS) : measuredS;
  }

  /** Whether the path, as it was last measured, is too long for one of these VMs. */
  boolean isTooLongFor(List<Vm> vms) {
    return obstacle(vms, roundTripS) != null;
  }

  /**
   * Why a member's pause limit leaves the group no commit, on the path as it was just measured;
   * null if none does.
   */
  @Nullable Obstacle rulingOut(CommitGroup group) {
    return obstacle(Lists.transform(group.members(), Migration::vm), latestS);
  }

  /** Adds the unit's VMs, if the path as it was last measured is too long for one of them. */
  void block(List<Vm> unit, Map<String, Obstacle> blocked) {
    if (obstacle(unit, roundTripS) instanceof Obstacle obstacle) {
      unit.forEach(vm -> blocked.putIfAbsent(vm.name(), obstacle));
    }
  }

  private static @Nullable Obstacle obstacle(List<Vm> vms, double roundTripS) {
    for (Vm vm : vms) {
      if (Feasibility.ofPause(vm, roundTripS) instanceof Obstacle obstacle) {
        return obstacle;
      }
    }
    return null;
  }
}
