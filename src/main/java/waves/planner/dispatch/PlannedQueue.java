package waves.planner.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.planner.Plan;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Resources;
import waves.planner.order.HallTraffic;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.planner.work.Unit;
import waves.planner.work.Wave;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * A plan's entries and their paths. They cost as much as the hall is large, so they are made with
 * the plan, off the leader's thread, and then handed over to the {@link MoveQueue}.
 */
final class PlannedQueue {
  final Map<MoveQueue.Line, NavigableSet<QueueEntry>> lines = new LinkedHashMap<>();
  final Map<String, QueueEntry> byVm = new HashMap<>();
  final Map<String, Obstacle> homeless = new LinkedHashMap<>();
  final Set<String> requests = new HashSet<>();
  final Resources resources = new Resources();

  PlannedQueue(Plan plan, HallTraffic chatter) {
    Site site = plan.backlog().site();
    Map<String, Host> hosts = Maps.uniqueIndex(site.hosts(), Host::name);

    int place = 0;
    for (Unit unit : inOrder(plan, chatter)) {
      QueueEntry entry = entry(plan, unit, hosts, resources);
      requests.addAll(entry.requests);
      entry.place = place++;
      unit.vms().forEach(vm -> byVm.put(vm.name(), entry));
      lines.computeIfAbsent(entry.line, _ -> new TreeSet<>(MoveQueue.BY_PLACE)).add(entry);
    }
    for (Wave wave : plan.waves()) {
      for (Unit unit : wave.units()) {
        QueueEntry entry = byVm.get(unit.vms().getFirst().name());
        if (entry != null) {
          entry.wave = wave.number();
        }
      }
    }
    for (Blocked blocked : plan.blocked()) {
      if (!byVm.containsKey(blocked.vm())) {
        homeless.put(blocked.vm(), blocked.obstacle());
      }
    }
  }

  static QueueEntry entry(Plan plan, Unit unit, Map<String, Host> hosts, Resources resources) {
    Site site = plan.backlog().site();
    int priority = plan.backlog().controls().termsOf(unit.drain()).priority();
    var entry = new QueueEntry(unit, plan.requests(unit), priority);
    Goal goal = plan.backlog().goals().get(unit.vms().getFirst().name());
    entry.goalPriority = goal == null ? 0 : goal.priority();
    entry.urgent = priority > 0 || unit.halls().isLocal() || entry.goalPriority > 0;
    ImmutableMap.Builder<String, Host> unsampled = ImmutableMap.builder();
    double packedBytes = 0;
    double pagesBytes = 0;
    for (Vm vm : unit.vms()) {
      Host from = requireNonNull(hosts.get(vm.host()));
      Host to = requireNonNull(hosts.get(plan.destinations().getOrDefault(vm.name(), vm.host())));
      ResourceCosts ports = resources.planned(vm, from, to, plan.backlog());
      entry.plannedPorts.add(ports);
      if (!ports.isCompressed()
          && site.mayCompress(vm)
          && !plan.backlog().compressions().containsKey(vm.name())) {
        unsampled.put(vm.name(), to);
      }
      packedBytes += ports.packed() * (double) vm.memoryBytes();
      pagesBytes += ports.pages().packed() * (double) vm.memoryBytes();
    }
    entry.unsampled = unsampled.buildOrThrow();
    entry.resendFactor =
        Math.max(1, (site.payloadShare() * unit.bytes() + (pagesBytes - packedBytes)) / pagesBytes);
    entry.plannedPorts.replaceAll(ports -> ports.overAllRounds(1 / entry.resendFactor));
    entry.ports.addAll(entry.plannedPorts);
    return entry;
  }

  /**
   * The plan's order, but a unit that talks to no one waits until it would have ended. Started
   * early, it would hold a stream while talkers are crossing, and so keep them apart for longer.
   */
  private static List<Unit> inOrder(Plan plan, HallTraffic chatter) {
    NavigableMap<Double, List<Unit>> later = new TreeMap<>();
    List<Unit> order = new ArrayList<>();
    for (Unit unit : plan.units()) {
      while (!later.isEmpty() && later.firstKey() <= unit.startS()) {
        order.addAll(later.pollFirstEntry().getValue());
      }
      boolean silent =
          unit.vms().stream().allMatch(vm -> chatter.withPeers(vm.name(), _ -> true) == 0);
      double latestS = plan.forecast().timeS() - 2 * (unit.endS() - unit.startS());
      if (silent
          && latestS > unit.startS()
          && unit.startS() > 0
          && !unit.split()
          && Double.isInfinite(unit.window().closesEpochMs())) {
        later.computeIfAbsent(Math.min(unit.endS(), latestS), _ -> new ArrayList<>()).add(unit);
      } else {
        order.add(unit);
      }
    }
    later.values().forEach(order::addAll);
    return order;
  }
}
