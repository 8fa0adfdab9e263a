package waves.planner.room;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.Plan;
import waves.planner.api.ClusterView;
import waves.planner.cost.Backlog;
import waves.planner.links.SampledTraffic;
import waves.planner.order.HallTraffic;
import waves.planner.work.Obstacle;
import waves.planner.work.Unit;
import waves.site.Flow;
import waves.site.HallPair;
import waves.site.Vm;

/**
 * A {@link ChatterGuard} for each two halls between which VMs move, and the traffic that they
 * share. Each watches the direction in which most has to move.
 */
public final class ChatterGuards {
  private final ClusterView cluster;
  private final Rooms rooms;
  private final Supplier<Map<String, String>> underWay;
  private final List<ChatterGuard> guards = new ArrayList<>();
  private @Nullable HallTraffic chatter;
  private @Nullable SampledTraffic sampled;
  private List<Flow> listed = List.of();

  /** Whether a plan made from that data is in force. Until then the counters say nothing of it. */
  private boolean followsListed;

  /** {@code underWay} gives the hall of each VM whose move has been started and has not ended. */
  public ChatterGuards(ClusterView cluster, Rooms rooms, Supplier<Map<String, String>> underWay) {
    this.cluster = cluster;
    this.rooms = rooms;
    this.underWay = underWay;
    cluster.inventory().evacuation().pairs().forEach(this::watch);
  }

  /** Null within a hall, and between halls for which no plan has had a move. */
  public @Nullable ChatterGuard of(HallPair halls) {
    for (ChatterGuard guard : guards) {
      if (guard.halls().equals(halls) || guard.halls().equals(halls.reversed())) {
        return guard;
      }
    }
    return null;
  }

  private void watch(HallPair halls) {
    if (of(halls) instanceof ChatterGuard guard) {
      guard.turnTo(halls);
    } else if (!halls.isLocal()) {
      double logged =
          chatter != null
              ? 0
              : rooms.topology().bottlenecks(halls).stream()
                  .mapToDouble(hop -> cluster.loggedChatterBytesPerS(hop.link().name()))
                  .sum();
      guards.add(new ChatterGuard(halls, logged, cluster, rooms, underWay));
      guards.getLast().follow(sampled);
    }
  }

  /** The directions that are watched. */
  public List<HallPair> pairs() {
    return guards.stream().map(ChatterGuard::halls).toList();
  }

  /** The backlog to plan from, with the flow samples, and without data that is refuted. */
  public Supplier<Backlog> corrected(Supplier<Backlog> backlog) {
    if (!listed.equals(cluster.inventory().traffic())) {
      guards.forEach(ChatterGuard::trustAgain);
      followsListed = false;
    }
    listed = cluster.inventory().traffic();
    SampledTraffic latest = cluster.sampledTraffic();
    if (latest == null) {
      return isRefuted() ? () -> backlog.get().withTraffic(List.of()) : backlog;
    }
    Supplier<List<Flow>> best = isRefuted() ? latest::measured : latest::likely;
    return () -> backlog.get().withTraffic(best.get());
  }

  private boolean isRefuted() {
    return guards.stream().anyMatch(ChatterGuard::hasRefuted);
  }

  /** A plan has come into force, with its chatter as it is now. */
  public void adopt(Plan plan, HallTraffic fresh) {
    Map<HallPair, Double> bytes = new LinkedHashMap<>();
    cluster.inventory().evacuation().pairs().forEach(halls -> bytes.put(halls, 0.0));
    plan.units().forEach(unit -> bytes.merge(unit.halls(), unit.bytes(), Double::sum));
    bytes.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(pair -> watch(pair.getKey()));
    chatter = fresh;
    followsListed = !listed.isEmpty();
    guards.forEach(guard -> guard.adopt(plan.backlog().site().traffic(), fresh));
  }

  /** Takes samples that have been worked out. */
  public void follow(@Nullable SampledTraffic latest) {
    sampled = latest;
    guards.forEach(guard -> guard.follow(latest));
  }

  /** The VM has changed halls, and the plan's chatter has followed it. */
  public void crossed(Vm vm, double nowS) {
    guards.forEach(guard -> guard.crossed(vm, nowS));
  }

  /**
   * Follows the counters and the moves. Returns whether a new plan is needed.
   *
   * @param commits how many the moves under way between halls will end in
   */
  public boolean review(int commits, double nowS) {
    guards.forEach(guard -> guard.review(commits, nowS));
    return followsListed
        && !isRefuted()
        && guards.stream().anyMatch(guard -> guard.refutesData(nowS));
  }

  /** Whether the unit's links have room for the chatter that it may add. */
  public boolean admits(Unit unit, double nowS) {
    return !(of(unit.halls()) instanceof ChatterGuard guard) || guard.admits(unit, nowS);
  }

  /**
   * Whether chatter is so heavy, or so little known, that nothing is worth leaving the order for.
   */
  public boolean needsOrder(HallPair halls) {
    return of(halls) instanceof ChatterGuard guard && (isRefuted() || guard.isHeavy());
  }

  /** One more unit is under way between these halls. */
  public void started(HallPair halls) {
    if (!halls.isLocal()) {
      guards.forEach(ChatterGuard::started);
    }
  }

  /** What flows from each hall to each other now, listed or not, for the operator and for plans. */
  public Map<HallPair, Double> byPair() {
    Map<HallPair, Double> all = chatter == null ? new LinkedHashMap<>() : chatter.byPair();
    for (ChatterGuard guard : guards) {
      all.merge(guard.halls(), guard.unlistedBytesPerS(), Double::sum);
      all.merge(guard.halls().reversed(), guard.unlistedBytesPerS(), Double::sum);
    }
    return all;
  }

  /** Why no unit can start between the halls, once chatter has stopped them. */
  public @Nullable Obstacle obstacle(HallPair halls, double nowS) {
    return of(halls) instanceof ChatterGuard guard ? guard.obstacle(nowS) : null;
  }

  public List<String> warnings(double nowS) {
    return guards.stream().flatMap(guard -> guard.warnings(nowS).stream()).distinct().toList();
  }
}
