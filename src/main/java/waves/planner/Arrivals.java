package waves.planner;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import waves.planner.cost.Backlog;
import waves.planner.work.Blocked;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** Guests that drains bring into the hall before its night, and that must then leave with it. */
public final class Arrivals {
  private Arrivals() {}

  /** The work once those of these VMs that can have arrived. */
  public static Backlog after(Set<String> wanted, PlanInput input) {
    return wanted.isEmpty()
        ? input.backlog()
        : arrived(Sets.difference(wanted, blocked(wanted, input)), input.backlog());
  }

  /** Those that cannot move in. The guests of a host that waits for its turn have no goal yet. */
  private static Set<String> blocked(Set<String> wanted, PlanInput input) {
    Backlog all = input.backlog();
    var inward = new Goal(List.of(all.site().evacuation().from()), "", 0, null, Goal.MOVES);
    Map<String, Goal> goals = new LinkedHashMap<>();
    all.site().vms().stream()
        .map(Vm::name)
        .filter(wanted::contains)
        .forEach(vm -> goals.put(vm, all.goals().getOrDefault(vm, inward)));
    Plan plan = Planner.plan(all.withGoals(goals).narrowed(), input.writes(), input.links());
    return plan.blocked().stream().map(Blocked::vm).collect(Collectors.toSet());
  }

  /** Each stands where its place is held. The others are spread evenly. */
  private static Backlog arrived(Set<String> arriving, Backlog backlog) {
    Site site = backlog.site();
    List<String> hall =
        site.hosts().stream()
            .filter(host -> host.hall().equals(site.evacuation().from()))
            .map(Host::name)
            .toList();
    Iterator<String> inTurn = Iterators.cycle(hall);
    Map<String, Goal> goals = new LinkedHashMap<>(backlog.goals());
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.replaceAll(vm -> {
      if (!arriving.contains(vm.name()) || hall.isEmpty()) {
        return vm;
      }
      String held = backlog.reservedHost(vm.name());
      String host = hall.contains(held) ? held : inTurn.next();
      goals.put(vm.name(), new Goal(site.evacuation().targets(), host, 0, null, Goal.EVACUATION));
      return vm.on(host);
    });
    Site later = site.withVms(vms);
    Map<String, DiskMove> disks = new LinkedHashMap<>(backlog.disks());
    disks.keySet().removeAll(arriving);
    disks.putAll(Maps.filterKeys(DiskMove.of(later), arriving::contains));
    return new Backlog(
        later,
        goals,
        Maps.filterKeys(backlog.inFlight(), vm -> !arriving.contains(vm)),
        backlog.controls(),
        backlog.epochMs(),
        backlog.impediments(),
        backlog.compressions(),
        backlog.roundTripsS(),
        disks);
  }
}
