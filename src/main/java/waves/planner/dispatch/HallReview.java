package waves.planner.dispatch;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import waves.planner.Plan;
import waves.planner.api.ClusterView;
import waves.planner.links.LinkRates;
import waves.planner.work.Goal;
import waves.site.HallPair;

/** Holds a plan's choice of halls against the room that the paths to them have now. */
final class HallReview {
  /** The halls are chosen again once one's share of the room has changed by this much, */
  private static final double SHARE_STEP = 0.08;

  /** and has stayed so for this long. */
  private static final double LASTING_S = 20;

  private final ClusterView cluster;
  private final Bandwidth bandwidth;
  private Map<HallPair, Double> planned = Map.of();
  private double alikeAtS;

  HallReview(ClusterView cluster, Bandwidth bandwidth) {
    this.cluster = cluster;
    this.bandwidth = bandwidth;
  }

  void adopt(Plan plan, double nowS) {
    boolean choice =
        plan.backlog().goals().values().stream().anyMatch(goal -> goal.halls().size() > 1);
    planned =
        shares(
            choice ? Sets.filter(plan.choices(), halls -> !halls.isLocal()) : Set.of(),
            plan.room());
    alikeAtS = nowS;
  }

  private static Map<HallPair, Double> shares(Set<HallPair> pairs, LinkRates room) {
    double all = 1 + pairs.stream().mapToDouble(room::between).sum();
    return Maps.toMap(pairs, halls -> room.between(halls) / all);
  }

  /** Whether to plan again. It says so once for each change. */
  boolean isOutdated(double nowS) {
    if (shares(planned.keySet(), bandwidth.usable()).entrySet().stream()
        .allMatch(now -> now.getValue() - planned.getOrDefault(now.getKey(), 0.0) < SHARE_STEP)) {
      alikeAtS = nowS;
    } else if (nowS - alikeAtS > LASTING_S) {
      planned = Map.of();
      return true;
    }
    return false;
  }

  /** Whether the group's paths have long had no room, and those to another of its halls have. */
  boolean hasBetterHall(CommitGroup group, double nowS) {
    return group.paths().shutS(nowS) > LASTING_S
        && !group.isUrgent()
        && cluster.goal(group.first().vm().name()) instanceof Goal goal
        && goal.halls().stream()
            .anyMatch(
                hall -> bandwidth.usable().between(new HallPair(group.halls().from(), hall)) > 0);
  }
}
