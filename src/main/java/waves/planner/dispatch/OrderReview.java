package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.Plan;
import waves.planner.api.ClusterView;
import waves.planner.cost.Backlog;
import waves.planner.links.SampledTraffic;
import waves.planner.order.HallTraffic;
import waves.planner.room.ChatterGuards;
import waves.planner.work.Unit;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;

/**
 * Holds the plan's order against each new estimate of the traffic. The order stands unless the
 * chatter that it will cause has changed much. Noise in the rates cancels out of that sum, and a
 * flow between VMs that the order keeps far apart does not.
 */
final class OrderReview {
  /** The change that calls for a new order: this share of the planned chatter, */
  private static final double CHATTER_SHARE = 0.15;

  /** and this share of the links' budgets. */
  private static final double BUDGET_SHARE = 0.001;

  private record Verdict(boolean outdated, HallTraffic measured) {}

  private final ClusterView cluster;
  private final ChatterGuards chatter;
  private final List<Vm> overtaken = new ArrayList<>();
  private @Nullable SampledTraffic reviewed;
  private @Nullable HallTraffic measured;
  private @Nullable Plan outdated;
  private boolean running;

  OrderReview(ClusterView cluster, ChatterGuards chatter) {
    this.cluster = cluster;
    this.chatter = chatter;
  }

  /** Whether the plan has been found outdated. Begins a review if there is a new estimate. */
  @SuppressWarnings("ReferenceEquality") // Comparing plans would cost as much as they hold.
  boolean isOutdated(Plan plan, Supplier<Supplier<Backlog>> work) {
    if (plan == outdated) {
      return true;
    }
    outdated = null;
    SampledTraffic traffic = cluster.sampledTraffic();
    if (!running && traffic != null && !traffic.equals(reviewed)) {
      running = true;
      reviewed = traffic;
      Supplier<Backlog> backlog = work.get();
      cluster.background(
          () -> judge(plan, backlog.get(), traffic),
          verdict -> {
            running = false;
            outdated = verdict.outdated ? plan : null;
            measured = verdict.measured;
            chatter.follow(traffic);
            overtaken.forEach(this::landed);
            overtaken.clear();
          });
    }
    return false;
  }

  private static Verdict judge(Plan plan, Backlog now, SampledTraffic traffic) {
    traffic.workOut();
    Site site = now.site();
    Map<String, Double> ends = ends(plan, now);
    double planned = meanChatter(plan.backlog().site().traffic(), ends);
    double change = Math.abs(meanChatter(site.traffic(), ends) - planned);
    double budget = site.links().stream().mapToDouble(site::budgetBytesPerS).sum();
    return new Verdict(
        change > Math.max(CHATTER_SHARE * planned, BUDGET_SHARE * budget),
        HallTraffic.of(site.withTraffic(traffic.measured())));
  }

  /** By VM that has yet to move, the share of the rest of the night after which it crosses. */
  private static Map<String, Double> ends(Plan plan, Backlog now) {
    List<Unit> left =
        plan.units().stream()
            .filter(unit -> !unit.halls().isLocal())
            .filter(unit -> now.goals().containsKey(unit.vms().getFirst().name()))
            .sorted(Comparator.comparingDouble(Unit::endS))
            .toList();
    double bytes = left.stream().mapToDouble(Unit::bytes).sum();
    Map<String, Double> ends = new HashMap<>();
    double share = 0;
    for (Unit unit : left) {
      share += unit.bytes() / bytes;
      for (Vm vm : unit.vms()) {
        ends.put(vm.name(), share);
      }
    }
    return ends;
  }

  private static double meanChatter(List<Flow> flows, Map<String, Double> ends) {
    double sum = 0;
    for (Flow flow : flows) {
      double apart = ends.getOrDefault(flow.from(), 0.0) - ends.getOrDefault(flow.to(), 0.0);
      sum += flow.bytesPerS() / 2 * Math.abs(apart);
    }
    return sum;
  }

  /** The VM has a new owner. */
  void landed(Vm vm) {
    if (running) {
      overtaken.add(vm);
    }
    if (measured != null) {
      measured.move(vm.name(), cluster.host(vm.host()).hall());
    }
  }

  /** The chatter by the flow samples alone, or null if there are none. */
  @Nullable Double measuredBytesPerS() {
    return measured == null ? null : measured.bytesPerS();
  }
}
