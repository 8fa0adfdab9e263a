package waves.planner.dispatch;

import java.util.HashMap;
import java.util.Map;
import waves.planner.work.Obstacle;

/**
 * The VMs whose copies have been interrupted again and again, and got nowhere. They go on trying,
 * since a longer calm may come, but are blocked for the operator until they have moved.
 */
final class InterruptedCopies {
  private final Map<String, Obstacle> byVm = new HashMap<>();

  void review(CommitGroup group, double nowS) {
    if (group.isStaged()) {
      group.members().forEach(member -> end(member.vm().name()));
    } else if (!group.isEarly()
        && group.convergence().struggle(nowS) instanceof Obstacle obstacle) {
      group.members().forEach(member -> byVm.put(member.vm().name(), obstacle));
    }
  }

  void end(String vm) {
    byVm.remove(vm);
  }

  /** The operator has changed something. */
  void forget() {
    byVm.clear();
  }

  /** Adds those for which no other reason is known. */
  void block(Map<String, Obstacle> blocked) {
    byVm.forEach(blocked::putIfAbsent);
  }
}
