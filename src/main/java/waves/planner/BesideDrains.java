package waves.planner;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import waves.planner.cost.Backlog;
import waves.planner.cost.PlannedLinks;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/**
 * Judges a night beside open drains of hosts. Its figures and its doubt are those of the night
 * alone. The drains count only by the room that they take, and by how long they delay it.
 */
public final class BesideDrains {
  private final Backlog all;
  private final double untilStartS;
  private final Set<String> drained = new HashSet<>();

  /** Those of them that need none of the night's halls or links. */
  private final Set<String> harmless = new HashSet<>();

  /** Those of the others whose paths are shut. They take room, but no rate. */
  private final Set<String> shut = new HashSet<>();

  public BesideDrains(Backlog backlog, PlannedLinks links) {
    all = backlog.atStart();
    untilStartS = (double) (all.epochMs() - backlog.epochMs()) / 1e3;
    Map<String, Host> hosts = Maps.uniqueIndex(all.site().hosts(), Host::name);
    Function<Vm, List<HallPair>> ways =
        vm ->
            all.goals().get(vm.name()) instanceof Goal goal
                    && hosts.get(vm.host()) instanceof Host from
                ? goal.halls().stream().map(to -> new HallPair(from.hall(), to)).toList()
                : List.of();
    Set<HallPair> own =
        all.site().vms().stream()
            .filter(all::isOfNight)
            .map(ways)
            .flatMap(List::stream)
            .collect(toSet());
    for (Vm vm : all.site().vms()) {
      if (all.goals().containsKey(vm.name()) && !all.isOfNight(vm)) {
        drained.add(vm.name());
        if (ways.apply(vm).stream().noneMatch(way -> meets(way, own, links))) {
          harmless.add(vm.name());
        } else if (ways.apply(vm).stream().allMatch(way -> links.room().between(way) <= 0)) {
          shut.add(vm.name());
        }
      }
    }
  }

  private static boolean meets(HallPair way, Set<HallPair> own, PlannedLinks links) {
    return own.stream()
        .anyMatch(one -> one.to().equals(way.to()) || links.topology().compete(one, way));
  }

  /** The night's work, at its start. */
  public Backlog alone() {
    return all.without(drained);
  }

  /** The plan of {@link #alone}, as the drains change it. */
  public Plan appliedTo(Plan alone, Function<Backlog, Plan> planner) {
    if (harmless.size() == drained.size()) {
      return alone;
    }
    Set<String> idle = Sets.union(shut, doneBeforeStart(planner));
    Plan whole = planner.apply(all.without(Sets.union(harmless, idle)).narrowed());
    Plan withIdle = idle.isEmpty() ? whole : planner.apply(all.without(harmless).narrowed());
    List<Unit> units =
        whole.units().stream()
            .filter(unit -> unit.vms().stream().allMatch(all::isOfNight))
            .toList();
    Map<String, Blocked> blocked = new LinkedHashMap<>();
    Iterables.concat(withIdle.blocked(), whole.blocked())
        .forEach(vm -> blocked.putIfAbsent(vm.vm(), vm));
    blocked.keySet().removeAll(drained);
    double endS = Math.max(alone.forecast().timeS(), whole.endS(units));
    return new Plan(
        alone.backlog(),
        alone.traffic(),
        units,
        whole.destinations(),
        whole.waves(),
        List.copyOf(blocked.values()),
        whole.contested().stream().filter(vm -> !drained.contains(vm)).toList(),
        alone.forecast().until(endS),
        alone.room());
  }

  /** Drains do not wait for the night's start. These VMs will by then only take room. */
  private Set<String> doneBeforeStart(Function<Backlog, Plan> planner) {
    if (untilStartS == 0) {
      return Set.of();
    }
    Set<String> going = Sets.difference(drained, Sets.union(harmless, shut));
    Plan own = planner.apply(all.without(Sets.difference(all.goals().keySet(), going)).narrowed());
    return own.units().stream()
        .filter(unit -> unit.endS() + own.forecast().doubtS() < untilStartS)
        .flatMap(unit -> unit.vms().stream())
        .map(Vm::name)
        .collect(toSet());
  }
}
