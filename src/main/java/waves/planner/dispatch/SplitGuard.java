package waves.planner.dispatch;

import static java.util.function.UnaryOperator.identity;
import static waves.planner.dispatch.SplitWays.OVERDUE_S;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.api.ClusterView.Split;
import waves.planner.api.Directives;
import waves.planner.cost.CrossingTime;
import waves.planner.links.LinkRates;
import waves.planner.model.WireRate;
import waves.planner.work.DrainTerms;
import waves.planner.work.Precedence;
import waves.planner.work.Restriction;
import waves.planner.work.Unit;
import waves.site.Hop;
import waves.site.Site;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * Watches the declared groups that are in both halls, and turns round one that will not make it. If
 * its way back closes and its way on opens, it is turned again. One that could no longer make it is
 * not split in the first place.
 */
final class SplitGuard {
  /** A way is allowed this many times its predicted time, and the way back this share besides. */
  static final double MARGIN = CrossingTime.MARGIN;

  private static final double RESERVE_SHARE = 0.15;

  private static final double LEAST_MARGIN = 1.2;

  /** A group that could no longer cross in time keeps its copies this long, or through a dip. */
  private static final double KEPT_S = 20;

  /** A group that has turned looks stalled until it has been planned for and admitted. */
  private static final double TURNING_S = 10;

  /** Which way a split group faces, and how often it has turned under this leader. */
  private record Course(boolean retreating, int turns) {}

  /** A guest that would have to move the other way is judged by samples no older than this. */
  private static final double FRESH_S = 5;

  private final ClusterView cluster;
  private final CommitGroups groups;
  private final Sampler sampler;
  private final Bandwidth bandwidth;

  /** The whole groups that may not be split now, and when a dip last explained that. */
  private final Map<String, Double> heldSinceS = new HashMap<>();

  private final Set<String> split = new HashSet<>();
  private final Map<String, Double> stalledSinceS = new HashMap<>();
  private final Map<String, Course> courses = new HashMap<>();
  private final Setbacks setbacks = new Setbacks();

  SplitGuard(ClusterView cluster, CommitGroups groups, Sampler sampler, Bandwidth bandwidth) {
    this.bandwidth = bandwidth;
    this.sampler = sampler;
    this.cluster = cluster;
    this.groups = groups;
  }

  /** Notes which groups are split, and gives their moves first call on the links. */
  void follow(double nowS) {
    split.clear();
    cluster.splits().forEach(each -> split.add(each.group()));
    Map<String, Double> before = Map.copyOf(heldSinceS);
    heldSinceS.clear();
    for (Split each : toBeSplit(_ -> true)) {
      var ways = new SplitWays(each, cluster, groups, sampler, nowS);
      PairRoom paths = bandwidth.of(ways.halls());
      if (!canCross(ways, paths.now())) {
        boolean dip = canCross(ways, paths.usual());
        heldSinceS.put(each.group(), dip ? nowS : before.getOrDefault(each.group(), nowS));
      }
    }
    for (CommitGroup group : groups.all()) {
      boolean apart =
          !split.isEmpty()
              && !group.halls().isLocal()
              && split.contains(group.first().vm().affinityGroup());
      DrainTerms terms = groups.terms(group);
      boolean holding = cluster.controls().holds(terms, cluster.epochMs());
      group.follow(
          apart,
          holding,
          group.isStaged() && heldSinceS.containsKey(group.unit()),
          terms.priority());
    }
  }

  /** The whole groups that have such a staged move, as if it were committed now. */
  private List<Split> toBeSplit(Predicate<CommitGroup> such) {
    return groups.all().stream()
        .filter(group -> group.isStaged() && group.abandoned() == null && such.test(group))
        .map(CommitGroup::unit)
        .filter(name -> !split.contains(name))
        .distinct()
        .map(name -> new Split(name, cluster.epochMs(), false))
        .toList();
  }

  private boolean canCross(SplitWays ways, WireRate room) {
    return ways.behind().isEmpty()
        || MARGIN
                * ways.onS(
                    new WireRate(room.bytesPerS() - bandwidth.squeeze(ways.behind(), ways.halls())),
                    identity())
            <= cluster.inventory().limits().maxSplitS();
  }

  /** Whether it has been held back from splitting for too long to keep its copy. */
  boolean givesUp(CommitGroup group, double nowS) {
    return group.isStaged() && nowS - heldSinceS.getOrDefault(group.unit(), nowS) > KEPT_S;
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
    return leftS(each, cluster);
  }

  /** What {@code max_split_s} leaves it. */
  static double leftS(Split each, ClusterView cluster) {
    double limitS = cluster.inventory().limits().maxSplitS();
    return limitS - (double) (cluster.epochMs() - each.sinceEpochMs()) / 1e3;
  }

  private List<Vm> members(String group) {
    return cluster.members(group).stream().map(cluster::vm).filter(Objects::nonNull).toList();
  }

  /** Those of a staged move's declared group that have yet to cross. */
  List<Vm> due(CommitGroup group) {
    return cluster.toCross(group.unit()).stream()
        .map(cluster::vm)
        .filter(Objects::nonNull)
        .toList();
  }

  private double windowLeftS(Split each) {
    return SwitchWindow.of(members(each.group()), cluster.controls().acknowledgedEpochMs())
        .closesInS(cluster.epochMs());
  }

  /** Why and until when a group that has turned back may not be staged again; null if it may. */
  Setbacks.@Nullable Rest rest(String name, double nowS) {
    return setbacks.rest(name, circumstances(name), nowS);
  }

  /** What the operator can change to give a group a better chance. */
  private Setbacks.Circumstances circumstances(String name) {
    return new Setbacks.Circumstances(cluster.controls(), members(name));
  }

  /** Turns the groups that must go the other way now to be whole in time, or at all. */
  void steer(Directives directives, double nowS) {
    stalledSinceS.keySet().retainAll(split);
    courses.forEach((name, course) -> {
      if (!course.retreating && !split.contains(name)) {
        setbacks.forget(name);
      }
    });
    courses.keySet().retainAll(split);
    for (Split each : split.isEmpty() ? List.<Split>of() : cluster.splits()) {
      if (each.retreating()) {
        setbacks.turnedBack(each, nowS);
      }
      courses.putIfAbsent(each.group(), new Course(false, 0));
      if (mustTurn(each, turns(each), nowS)) {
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

  private boolean mustTurn(Split each, int turns, double nowS) {
    var ways = new SplitWays(each, cluster, groups, sampler, nowS);
    PairRoom on = bandwidth.of(ways.halls());
    PairRoom back = bandwidth.of(ways.halls().reversed());
    if (!on.isOpen() && !back.isOpen()) {
      return false;
    }
    double limitS = cluster.inventory().limits().maxSplitS();
    double leftS = leftS(each);
    // The round trip is the same either way, and only the way on has streams to measure it.
    double backS =
        on.length.isTooLongFor(ways.ahead())
            ? Double.POSITIVE_INFINITY
            : ways.backS(back.now(), identity());
    double onS = ways.onS(on.now(), identity());
    boolean stalled = ways.isStalled();
    // A member that was lost in the commit can split a group at any time in its window.
    double windowS = windowLeftS(each);
    boolean hurried = turns > 0 || Precedence.inHandS(onS, leftS, windowS, limitS) < 0;
    double dueInS = Math.min(leftS, windowS);
    groups.all().stream()
        .filter(group -> group.unit().equals(each.group()) && hurried)
        .forEach(group -> group.hurry(dueInS > 0 ? nowS + dueInS : Precedence.DUE_LAST));
    if (!stalled) {
      stalledSinceS.remove(each.group());
    }
    double stalledS = stalled ? nowS - stalledSinceS.computeIfAbsent(each.group(), _ -> nowS) : 0;
    if (turns > 0 && stalledS > OVERDUE_S) {
      ways.ahead().forEach(vm -> sampler.refresh(sampler.of(vm), FRESH_S, nowS));
    }
    // Either way may pass the window, but one that keeps it is better.
    if (turns == 0
        && backS < windowS
        && windowS < Math.min(leftS, MARGIN * backS + TURNING_S)
        && ((stalledS > OVERDUE_S && isSafer(backS, onS, windowS))
            || (onS > windowS && backS < onS))) {
      return true;
    }
    // Each turn throws copies away, so it waits twice as long before the next.
    double patienceS = turns == 0 ? 0 : Math.scalb(TURNING_S, turns - 1);
    boolean slow = turns == 0 && MARGIN * onS > leftS && backS < onS;
    if (backS >= leftS) {
      // Too late to be whole in time. It waits as long as the other way would take, and no longer.
      return stalledS > Math.max(patienceS, Math.scalb(backS + OVERDUE_S, Math.max(0, turns - 1)))
          || (slow && !stalled && onS > MARGIN * backS + TURNING_S);
    }
    boolean lastChance = leftS < MARGIN * backS + RESERVE_SHARE * limitS;
    return lastChance && (slow || (stalled && stalledS >= patienceS));
  }

  /** A stall may pass, so it is no reason to take a longer way that has no time to spare. */
  private static boolean isSafer(double backS, double onS, double windowS) {
    return backS < onS || LEAST_MARGIN * backS + OVERDUE_S < windowS;
  }

  /**
   * Why a change would keep a group that is split, or is about to be, from being whole in time;
   * null if it would not. It is judged on the links' present room, and on their budgets alone in
   * case that is only a dip.
   */
  @Nullable String objection(Restriction change, ToDoubleFunction<Hop> roomOfLink, double nowS) {
    List<Split> crossing = new ArrayList<>(cluster.splits());
    crossing.addAll(toBeSplit(CommitGroup::isStopping));
    for (Split each : crossing) {
      var ways = new SplitWays(each, cluster, groups, sampler, nowS);
      for (ToDoubleFunction<Hop> room : List.of(roomOfLink, _ -> Double.POSITIVE_INFINITY)) {
        double afterS = wholeInS(each, ways, change, room);
        if (leftS(each) > 0
            && MARGIN * afterS + OVERDUE_S > leftS(each)
            && afterS > wholeInS(each, ways, Restriction.NONE, room)) {
          return ("group %s is split, and could then neither finish nor turn back in the %.0f s"
                  + " that max_split_s leaves it; run `waves pause`, which stops every other"
                  + " move, and ask again once the group is whole")
              .formatted(each.group(), leftS(each));
        }
      }
    }
    return null;
  }

  /** By the way that {@link #mustTurn} would take. */
  private double wholeInS(
      Split each, SplitWays ways, Restriction change, ToDoubleFunction<Hop> roomOfLink) {
    Site site = cluster.inventory();
    LinkRates rooms =
        bandwidth
            .usable()
            .topology()
            .rates(hop ->
                Math.min(
                    roomOfLink.applyAsDouble(hop),
                    change
                        .budgets()
                        .getOrDefault(
                            hop.link().name(),
                            cluster.controls().budgetBytesPerS(site, hop.link()))));
    var room = new WireRate(rooms.between(ways.halls()));
    var roomBack = new WireRate(rooms.between(ways.halls().reversed()));
    double backS =
        each.retreating() ? Double.POSITIVE_INFINITY : ways.backS(roomBack, change.limits());
    return ways.isStalled() && Double.isFinite(backS)
        ? backS
        : Math.min(backS, ways.onS(room, change.limits()));
  }
}
