package waves.planner.dispatch;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.Backlog;
import waves.planner.ClusterView;
import waves.planner.Destinations;
import waves.planner.Goal;
import waves.planner.Indexing;
import waves.planner.LinkState;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.Progress;
import waves.planner.Unit;
import waves.site.Hop;
import waves.site.Host;
import waves.site.SwitchWindow;

/**
 * Plans new work in a very large cluster at once, one drain at a time, beside a main plan that
 * takes seconds to make. Each side plan knows only its own VMs and some hosts with room. Of a large
 * request it plans the first VMs, which keep the links busy meanwhile. A failover forgets all of
 * them.
 */
final class SidePlans {
  private static final int MOST_VMS = 1_000;

  /** A side plan, with its own book. */
  record Part(Plan plan, Destinations book, Map<String, Host> hosts) {}

  /** One of its units. */
  record Planned(Unit unit, Part part) {}

  private final ClusterView cluster;
  private final Sampler sampler;

  /** By drain, the VMs whose goals or limits are new to every plan. */
  private final SetMultimap<String, String> unplanned = LinkedHashMultimap.create();

  /** By VM. */
  private final Map<String, Planned> planned = new LinkedHashMap<>();

  private @Nullable Part arrived;
  private boolean running;

  /** The VMs of the plan that is being made, if it has all that its drain lacked. */
  private Set<String> planning = Set.of();

  private boolean overflowed;

  SidePlans(ClusterView cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
  }

  /** Takes in what the ledger has asked for since the last call. */
  void follow() {
    cluster.takeNewWork(this::ask);
  }

  void ask(String vm, Goal goal) {
    planned.remove(vm);
    unplanned.put(goal.drain(), vm);
  }

  /** Whether some work has been left to the main plan since the last call. */
  boolean takeOverflow() {
    boolean was = overflowed;
    overflowed = false;
    return was;
  }

  /** Begins a plan for the most urgent drain that lacks one, unless one is being made. */
  void begin(Supplier<Map<Hop, LinkState>> states) {
    if (running || unplanned.isEmpty()) {
      return;
    }
    String drain =
        Collections.max(
            unplanned.keySet(),
            Comparator.comparingInt(name -> cluster.controls().termsOf(name).priority()));
    Set<String> asked = unplanned.removeAll(drain);
    overflowed |= asked.size() > MOST_VMS;
    planning = asked.size() > MOST_VMS ? Set.of() : asked;
    Supplier<Backlog> near = cluster.backlogOf(asked.stream().limit(MOST_VMS).toList());
    var writes = sampler.measured(Iterables.limit(asked, MOST_VMS));
    Map<Hop, LinkState> links = states.get();
    running = true;
    cluster.background(
        () -> {
          Plan plan =
              Planner.replan(Indexing.withinStorage(near.get()), writes, links, Progress.NONE);
          return new Part(
              plan,
              plan.newDestinations(),
              Maps.uniqueIndex(plan.backlog().site().hosts(), Host::name));
        },
        part -> arrived = part);
  }

  /**
   * The units of a plan that has just been made. Windows, groups that could be split between halls,
   * and VMs that it gives no host, are the main plan's to judge.
   */
  List<Planned> takeArrived() {
    if (!(arrived instanceof Part part)) {
      return List.of();
    }
    arrived = null;
    planning = Set.of();
    running = false;

    List<Planned> units =
        part.plan.units().stream()
            .filter(unit -> unit.window().equals(SwitchWindow.ALWAYS))
            .filter(unit -> !mayBeSplit(unit, part.plan.backlog()))
            .map(unit -> new Planned(unit, part))
            .toList();
    overflowed |=
        units.stream().mapToInt(one -> one.unit.vms().size()).sum()
            < part.plan.backlog().goals().size();
    part.plan.backlog().goals().keySet().forEach(planned::remove);
    units.forEach(one -> one.unit.vms().forEach(vm -> planned.put(vm.name(), one)));
    return units;
  }

  /** Only a plan that knows the traffic can tell whether the rest of the group could follow. */
  private static boolean mayBeSplit(Unit unit, Backlog backlog) {
    return unit.declared()
        && !unit.split()
        && !unit.halls().isLocal()
        && backlog.controls().allowsStaging(backlog.site(), unit.name());
  }

  /**
   * The VMs that a main plan need not know of: they move within their halls, and have found room.
   */
  Set<String> local(MoveQueue queue) {
    dropDone();
    return Set.copyOf(
        Maps.filterEntries(
                planned,
                one ->
                    one.getValue().unit.halls().isLocal()
                        && queue.of(one.getKey()) instanceof QueueEntry entry
                        && Double.isNaN(entry.homelessSinceS))
            .keySet());
  }

  /** The VMs whose side plans are still to come. Those say whether they need the main plan. */
  Set<String> awaited() {
    return ImmutableSet.copyOf(Iterables.concat(planning, unplanned.values()));
  }

  int vms() {
    return planned.size();
  }

  /** Hands over to a new main plan, and returns the units that it lacks. */
  List<Planned> lackedBy(Plan main, PlannedQueue draft) {
    dropDone();
    planned
        .values()
        .removeIf(one ->
            one.unit.vms().stream()
                .allMatch(vm ->
                    (draft.homeless.containsKey(vm.name())
                            || (draft.byVm.get(vm.name()) instanceof QueueEntry entry
                                && entry.unit.vms().contains(vm)))
                        && Objects.equals(
                            main.backlog().goals().get(vm.name()),
                            one.part.plan.backlog().goals().get(vm.name()))));
    return planned.values().stream().filter(Sets.<Planned>newIdentityHashSet()::add).toList();
  }

  private void dropDone() {
    planned.keySet().removeIf(vm -> cluster.goal(vm) == null);
  }
}
