package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.planner.ClusterView;
import waves.planner.ClusterView.Split;
import waves.planner.CrossingTime;
import waves.planner.Directives;
import waves.planner.Goal;
import waves.planner.JointConvergence.Member;
import waves.planner.PauseBudget;
import waves.planner.Unit;
import waves.planner.WireRate;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Vm;

/**
 * Watches the declared groups that are in both halls, and turns round one that will not make it. If
 * its way back closes and its way on opens, it is turned again.
 */
final class SplitGuard {
  /** A way back is allowed this many times its predicted time, and this share of the limit. */
  private static final double BACK_MARGIN = 1.5;

  private static final double RESERVE_SHARE = 0.15;

  /** A member that has not switched over this long after it should have is not counted on. */
  private static final double OVERDUE_S = 2;

  /** How often a group has turned back, from which split, and until when it rests. */
  private record Setback(int count, long sinceEpochMs, double untilS) {
    private static final double FIRST_REST_S = 10;
    private static final double MOST_REST_S = 300;

    static Setback of(Split split, @Nullable Setback last, double nowS) {
      int count =
          last == null ? 1 : last.count + (last.sinceEpochMs == split.sinceEpochMs() ? 0 : 1);
      double restS = Math.min(MOST_REST_S, FIRST_REST_S * Math.pow(2, count - 1));
      return new Setback(count, split.sinceEpochMs(), nowS + restS);
    }
  }

  /** A group that has turned looks stalled until it has been planned for and admitted. */
  private static final double TURNING_S = 10;

  /** Which way a split group faces, and how often it has turned under this leader. */
  private record Course(boolean retreating, int turns) {}

  /** A guest that would have to move the other way is judged by samples no older than this. */
  private static final double FRESH_S = 5;

  private final ClusterView cluster;
  private final CommitGroups groups;
  private final Sampler sampler;
  private final Set<String> split = new HashSet<>();
  private final Map<String, Double> stalledSinceS = new HashMap<>();
  private final Map<String, Course> courses = new HashMap<>();
  private final Map<String, Setback> setbacks = new HashMap<>();

  SplitGuard(ClusterView cluster, CommitGroups groups, Sampler sampler) {
    this.sampler = sampler;
    this.cluster = cluster;
    this.groups = groups;
  }

  /** Notes which groups are split, and gives their moves first call on the links. */
  void follow(boolean holding) {
    split.clear();
    cluster.splits().forEach(each -> split.add(each.group()));
    for (CommitGroup group : groups.all()) {
      boolean apart = !split.isEmpty() && split.contains(group.first().vm().affinityGroup());
      group.follow(apart, holding);
    }
  }

  boolean isSplit(Unit unit) {
    return unit.declared() && split.contains(unit.name());
  }

  boolean isStaging(String name) {
    return groups.all().stream().anyMatch(group -> group.isStaged() && group.unit().equals(name));
  }

  /** A group that has turned back has no moves until it has been planned for, and counts too. */
  boolean isStagingAny() {
    return groups.all().stream().anyMatch(group -> group.isStaged())
        || cluster.splits().stream().anyMatch(each -> each.retreating() && leftS(each) > 0);
  }

  private double leftS(Split each) {
    double limitS = cluster.inventory().limits().maxSplitS();
    return limitS - (double) (cluster.epochMs() - each.sinceEpochMs()) / 1e3;
  }

  /** When a group that has turned back may be staged again. */
  double restsUntilS(String name) {
    Setback last = setbacks.get(name);
    return last == null ? Double.NEGATIVE_INFINITY : last.untilS;
  }

  /** Turns the groups that must go the other way now to be whole in time, or at all. */
  void steer(WireRate room, Directives directives, double nowS) {
    stalledSinceS.keySet().retainAll(split);
    courses.keySet().retainAll(split);
    for (Split each : split.isEmpty() ? List.<Split>of() : cluster.splits()) {
      if (each.retreating()) {
        setbacks.compute(each.group(), (_, last) -> Setback.of(each, last, nowS));
      }
      if (mustTurn(each, turns(each), room, nowS)) {
        (each.retreating() ? directives.advances : directives.retreats).add(each.group());
      }
    }
  }

  private int turns(Split each) {
    Course course = courses.getOrDefault(each.group(), new Course(false, 0));
    if (course.retreating != each.retreating()) {
      course = new Course(each.retreating(), course.turns + 1);
      courses.put(each.group(), course);
      stalledSinceS.remove(each.group());
    }
    return course.turns;
  }

  /** "On" is the way that it faces now, and "back" the other. */
  private boolean mustTurn(Split each, int turns, WireRate room, double nowS) {
    List<Vm> ahead = new ArrayList<>();
    var on = new CrossingTime(cluster.costs(), room);
    var back = new CrossingTime(cluster.costs(), room);
    String hall = dueIn(each.group());
    boolean stalled = false;
    boolean welcome = true;
    for (String name : cluster.members(each.group())) {
      Vm vm = cluster.vm(name);
      Migration migration = groups.of(name);
      if (vm == null) {
        continue;
      }
      if (cluster.goal(name) != null) {
        stalled |= migration == null || isStalled(migration, nowS);
        on.add(
            migration == null ? member(vm, "") : migration.member(),
            migration == null ? (double) vm.memoryBytes() : migration.left().bytes());
      } else if (cluster.host(vm.host()).hall().equals(hall)) {
        boolean outward = hall.equals(cluster.inventory().evacuation().to());
        String home = cluster.cameFrom(name);
        if ((outward && !each.retreating() && vm.host().equals(home))
            || !cluster.reachable(vm.host())) {
          return false; // It was there before the evacuation, or cannot leave.
        }
        ahead.add(vm);
        boolean listed = outward && isListed(home);
        welcome &=
            !outward || (listed && cluster.reachable(home) && cluster.controls().takesVms(home));
        back.add(member(vm, listed ? home : ""), (double) vm.memoryBytes());
      }
    }
    double limitS = cluster.inventory().limits().maxSplitS();
    double leftS = leftS(each);
    double backS = back.timeS();
    double onS = on.timeS();
    if (!stalled) {
      stalledSinceS.remove(each.group());
    }
    double stalledS = stalled ? nowS - stalledSinceS.computeIfAbsent(each.group(), _ -> nowS) : 0;
    if (turns > 0) {
      // Each turn throws copies away, so it waits twice as long before the next.
      ahead.stream()
          .filter(_ -> stalledS > OVERDUE_S)
          .forEach(vm -> sampler.refresh(sampler.of(vm), FRESH_S, nowS));
      return stalledS > Math.scalb(Math.max(TURNING_S, backS + OVERDUE_S), turns - 1)
          && !ahead.isEmpty()
          && ahead.stream().allMatch(vm -> canLeave(vm, hall));
    } else if (backS >= leftS) {
      // Too late to be whole in time. It waits as long as the way back would take, and no longer.
      return welcome && stalledS > backS + OVERDUE_S;
    }
    boolean lastChance = leftS < BACK_MARGIN * backS + RESERVE_SHARE * limitS;
    return lastChance && (stalled || (BACK_MARGIN * onS > leftS && backS < onS));
  }

  /** Whether some host of the other hall could take the VM now. */
  private boolean canLeave(Vm vm, String hall) {
    Evacuation halls = cluster.inventory().evacuation();
    String other = hall.equals(halls.to()) ? halls.from() : halls.to();
    return PauseBudget.canKeep(vm.maxDowntimeS(), cluster.costs().roundTripS())
        && cluster.inventory().hosts().stream()
            .anyMatch(host -> host.hall().equals(other) && cluster.fits(vm.name(), host.name()));
  }

  /** Later files may leave out a host that a member has left. */
  private boolean isListed(String host) {
    return cluster.inventory().hosts().stream().anyMatch(one -> one.name().equals(host));
  }

  /** The hall that the group's remaining members are due in, or empty. */
  private String dueIn(String name) {
    for (String vm : cluster.members(name)) {
      Goal goal = cluster.goal(vm);
      if (goal != null) {
        return goal.hall();
      }
    }
    return "";
  }

  private static boolean isStalled(Migration migration, double nowS) {
    Convergence convergence = migration.group().convergence();
    boolean overdue = migration.schedule().overdueS(nowS) > OVERDUE_S;
    return convergence.strikes() > 2
        || (!migration.isStopping() && (overdue || !migration.isAble() || convergence.isParked()));
  }

  /** The destination is a host's name, or empty if it is not known. */
  private Member member(Vm vm, String destination) {
    Host to = destination.isEmpty() ? null : cluster.host(destination);
    return sampler.of(vm).member(vm, cluster.host(vm.host()), to);
  }
}
