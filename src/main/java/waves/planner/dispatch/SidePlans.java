package waves.planner.dispatch;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.planner.Indexing;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.api.ClusterView;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkState;
import waves.planner.links.SampledTraffic;
import waves.planner.placement.Destinations;
import waves.planner.room.ChatterGuards;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.ProgressSoFar;
import waves.planner.work.Unit;
import waves.site.Flow;
import waves.site.Hop;
import waves.site.Host;
import waves.site.SwitchWindow;

/**
 * Plans new work in a very large cluster at once, one drain at a time, beside a main plan that
 * takes seconds to make. Each side plan knows only its own VMs and some hosts with room. Of a large
 * request it plans the VMs that talk least, which keep the links busy meanwhile. A failover forgets
 * all of them. A side plan may place a VM, but only the main plan may block one.
 */
final class SidePlans {
  private static final int MOST_VMS = 1_000;

  /** Its VMs may put at most this share of their paths' room between the halls, as chatter. */
  private static final double MOST_CHATTER_SHARE = 0.01;

  private static final double LOOK_FOR_BLOCKED_EVERY_S = 1;

  /**
   * A side plan, with its own book.
   *
   * @param quiet its units that may move with no regard to traffic
   */
  record Part(Plan plan, Destinations book, Map<String, Host> hosts, List<Unit> quiet) {}

  /** One of its units. */
  record Planned(Unit unit, Part part) {}

  private final ClusterView cluster;
  private final Sampler sampler;
  private final ChatterGuards chatter;

  /** By drain, the VMs whose goals or limits are new to every plan. */
  private final SetMultimap<String, String> unplanned = LinkedHashMultimap.create();

  /** By VM. */
  private final Map<String, Planned> planned = new LinkedHashMap<>();

  /** Those of them that the next main plan is to take over. */
  private final Set<String> blocked = new HashSet<>();

  private @Nullable Part arrived;

  /** The VMs of a large request that have been chosen for the next side plan. */
  private List<String> chosen = List.of();

  /** A VM of the large request that is being planned for, until a main plan has that request. */
  private @Nullable String awaitsMain;

  private boolean isSuperseded;
  private boolean running;

  /** The VMs of the plan that is being made, if it has all that its drain lacked. */
  private Set<String> planning = Set.of();

  private boolean overflowed;
  private double lookAtS = Double.NEGATIVE_INFINITY;

  SidePlans(ClusterView cluster, Sampler sampler, ChatterGuards chatter) {
    this.chatter = chatter;
    this.cluster = cluster;
    this.sampler = sampler;
  }

  /** Takes in these of the goals that the ledger has set since the last call. */
  void follow(BiPredicate<String, Goal> wanted) {
    cluster.takeNewWork((vm, goal) -> {
      planned.remove(vm);
      if (wanted.test(vm, goal)) {
        ask(vm, goal);
      }
    });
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
    if (!chosen.isEmpty()) {
      List<String> vms = chosen;
      chosen = List.of();
      running = !isSuperseded;
      if (running) {
        plan(vms, states);
      }
    }
    if (running || unplanned.isEmpty()) {
      return;
    }
    String drain =
        Collections.max(
            unplanned.keySet(),
            Comparator.comparingInt(name -> cluster.controls().termsOf(name).priority()));
    Set<String> asked = unplanned.removeAll(drain);
    running = true;
    isSuperseded = false;
    if (asked.size() <= MOST_VMS) {
      awaitsMain = null;
      planning = asked;
      plan(List.copyOf(asked), states);
      return;
    }
    overflowed = true;
    awaitsMain = asked.iterator().next();
    // The samples are slow to work out, and the plan is checked against them in any case.
    List<Flow> listed = cluster.inventory().traffic();
    Supplier<List<Flow>> flows = listed.isEmpty() ? likelyFlows() : () -> listed;
    cluster.background(() -> quietest(asked, flows.get()), vms -> chosen = vms);
  }

  /** Of any others, too few may go ahead of the main plan's order to fill the links. */
  private static List<String> quietest(Set<String> vms, List<Flow> flows) {
    return talk(vms, flows).entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(MOST_VMS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** By VM, in their order, all that it sends and receives. */
  private static Map<String, Double> talk(Set<String> vms, List<Flow> flows) {
    Map<String, Double> talk = new LinkedHashMap<>(Maps.asMap(vms, _ -> 0.0));
    for (Flow flow : flows) {
      talk.computeIfPresent(flow.from(), (_, sum) -> sum + flow.bytesPerS());
      talk.computeIfPresent(flow.to(), (_, sum) -> sum + flow.bytesPerS());
    }
    return talk;
  }

  private Supplier<List<Flow>> likelyFlows() {
    List<Flow> listed = cluster.inventory().traffic();
    return cluster.sampledTraffic() instanceof SampledTraffic sampled
        ? sampled::likely
        : () -> listed;
  }

  private void plan(List<String> vms, Supplier<Map<Hop, LinkState>> states) {
    Supplier<Backlog> near = cluster.backlogOf(vms);
    var writes = sampler.measured(vms);
    Map<Hop, LinkState> links = states.get();
    Supplier<List<Flow>> flows = likelyFlows();
    cluster.background(
        () -> {
          Plan plan =
              Planner.replan(Indexing.withinStorage(near.get()), writes, links, ProgressSoFar.NONE);
          return new Part(
              plan,
              plan.newDestinations(),
              Maps.uniqueIndex(plan.backlog().site().hosts(), Host::name),
              quiet(plan, flows));
        },
        part -> arrived = part);
  }

  /**
   * A talker that has a choice of halls is never among them, since it would stay apart for good.
   */
  private static List<Unit> quiet(Plan plan, Supplier<List<Flow>> flows) {
    if (plan.units().stream().allMatch(unit -> unit.halls().isLocal())) {
      return plan.units();
    }
    Map<String, Goal> goals = plan.backlog().goals();
    Map<String, Double> talk = talk(goals.keySet(), flows.get());
    List<Unit> quiet = new ArrayList<>();
    double allBytesPerS = 0;
    for (Unit unit : plan.units()) {
      double own =
          unit.halls().isLocal()
              ? 0
              : unit.vms().stream().mapToDouble(vm -> talk.getOrDefault(vm.name(), 0.0)).sum();
      if (own == 0
          || (Objects.requireNonNull(goals.get(unit.vms().getFirst().name())).halls().size() == 1
              && allBytesPerS + own <= MOST_CHATTER_SHARE * plan.room().between(unit.halls()))) {
        allBytesPerS += own;
        quiet.add(unit);
      }
    }
    return quiet;
  }

  /** Leaves to the main plan the VMs that have been found blocked on a side plan's few hosts. */
  void giveUpBlocked(MoveQueue queue, double nowS) {
    if (nowS >= lookAtS && !planned.isEmpty()) {
      lookAtS = nowS + LOOK_FOR_BLOCKED_EVERY_S;
      Set<String> now = Set.copyOf(Sets.intersection(queue.blocked().keySet(), planned.keySet()));
      overflowed |= !blocked.containsAll(now);
      blocked.addAll(now);
      blocked.retainAll(planned.keySet());
    }
  }

  /**
   * The units of a plan that has just been made. Windows, groups that could be split between halls,
   * talkers, and VMs that it blocks, are the main plan's to judge.
   */
  List<Planned> takeArrived() {
    if (!(arrived instanceof Part part)) {
      return List.of();
    }
    arrived = null;
    planning = Set.of();
    running = false;
    if (isSuperseded) {
      return List.of();
    }

    Set<String> stuck = part.plan.blocked().stream().map(Blocked::vm).collect(Collectors.toSet());
    List<Planned> units =
        part.quiet.stream()
            .filter(unit -> !stuck.contains(unit.vms().getFirst().name()))
            .filter(unit -> !chatter.needsOrder(unit.halls()))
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
                        && !blocked.contains(one.getKey())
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
    isSuperseded |= awaitsMain != null && main.backlog().goals().containsKey(awaitsMain);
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
