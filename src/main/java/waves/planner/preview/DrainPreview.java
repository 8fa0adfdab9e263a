package waves.planner.preview;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.planner.Plan;
import waves.planner.PlanInput;
import waves.planner.Planner;
import waves.planner.cost.Backlog;
import waves.planner.model.PastMoves;
import waves.planner.preview.Preview.PreviewedMove;
import waves.planner.preview.Preview.Unmoved;
import waves.planner.work.Blocked;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * Plans a drain turn by turn. Each turn is planned on its own hosts and a few of the roomiest, so
 * that its cost does not grow with the hall. See journal/targeted-moves.md.
 */
public final class DrainPreview {
  /** A turn may choose among this many hosts of each hall, and one more for every two VMs. */
  private static final int LEAST_HOSTS = 8;

  private final PlanInput input;
  private final Backlog all;
  private final PastMoves pastMoves;
  private final Map<String, Host> hosts;
  private final ListMultimap<String, Host> halls;

  /** By name, each VM on the host to which the turns so far have taken it. */
  private final Map<String, Vm> vms = new HashMap<>();

  private final SetMultimap<String, String> residents = LinkedHashMultimap.create();
  private final Map<String, Long> usedBytes = new HashMap<>();
  private final ListMultimap<String, String> groups = ArrayListMultimap.create();
  private final ListMultimap<String, String> spreadGroups = ArrayListMultimap.create();

  /** By VM that has left its own host, that host. */
  private final Map<String, String> away = new LinkedHashMap<>();

  private final List<PreviewedMove> moves = new ArrayList<>();
  private final Map<String, Unmoved> blocked = new LinkedHashMap<>();
  private final Set<String> waiting;
  private int turns;
  private double timeS;

  private DrainPreview(PlanInput input, PastMoves pastMoves, List<String> order) {
    this.input = input;
    this.pastMoves = pastMoves;
    all = input.backlog().narrowed();
    waiting = new LinkedHashSet<>(order);
    hosts = Maps.uniqueIndex(all.site().hosts(), Host::name);
    halls = Multimaps.index(all.site().hosts(), Host::hall);
    for (Vm vm : all.site().vms()) {
      settle(vm);
      if (!vm.affinityGroup().isEmpty()) {
        groups.put(vm.affinityGroup(), vm.name());
      }
      if (!vm.spreadGroup().isEmpty()) {
        spreadGroups.put(vm.spreadGroup(), vm.name());
      }
    }
  }

  /**
   * Previews a drain of these hosts, in this order.
   *
   * @param input its backlog has the goal of every VM that the drain is to move in any turn
   * @param atOnce the most hosts in a turn, or 0 for all
   */
  public static Preview of(
      PlanInput input, PastMoves pastMoves, List<String> hosts, int atOnce, boolean putBack) {
    var drain = new DrainPreview(input, pastMoves, hosts);
    for (List<String> turn : Lists.partition(hosts, atOnce == 0 ? hosts.size() : atOnce)) {
      drain.take(turn, putBack);
    }
    return new Preview(
        drain.moves,
        List.copyOf(drain.blocked.values()),
        drain.turns,
        Preview.finite(drain.timeS),
        List.of());
  }

  private void take(List<String> inOrder, boolean putBack) {
    Set<String> out = Set.copyOf(inOrder);
    turns++;
    waiting.removeAll(out);
    Map<String, Goal> goals = goals(inOrder);
    if (!goals.isEmpty()) {
      Controls controls = all.controls();
      controls =
          controls.withDrains(
              controls.drains(),
              Sets.union(controls.emptied(), out),
              Sets.union(controls.emptiedLater(), waiting));
      Backlog turn =
          all.withControls(controls)
              .withGoals(goals)
              .withDisks(Maps.filterKeys(all.disks(), goals::containsKey));
      Set<String> few = hostsNear(turn);
      Plan plan = plan(turn, few);
      if (few.size() < hosts.size()
          && plan.blocked().stream().anyMatch(vm -> vm.cause() == Blocked.Cause.NO_ROOM)) {
        plan = plan(turn, hosts.keySet());
      }
      plan.blocked().forEach(vm -> blocked.put(vm.vm(), new Unmoved(vm.vm(), vm.reason())));
      for (Unit unit : plan.units()) {
        for (Vm vm : unit.vms()) {
          if (!blocked.containsKey(vm.name())) {
            away.putIfAbsent(vm.name(), vm.host());
            move(vm.name(), requireNonNull(plan.destinations().get(vm.name())));
          }
        }
      }
      // The way back carries the same bytes through the same ports.
      timeS += (putBack ? 2 : 1) * plan.forecast().timeS();
    }
    if (putBack) {
      List<String> due =
          away.keySet().stream()
              .filter(name ->
                  withGroup(name, hallOf(name).equals(host(requireNonNull(away.get(name))).hall()))
                      .stream()
                      .noneMatch(mate -> waiting.contains(away.getOrDefault(mate, ""))))
              .toList();
      due.forEach(name -> move(name, requireNonNull(away.remove(name))));
    }
  }

  /** Those of the VMs on these hosts, and of the groups that leave their halls with them. */
  private Map<String, Goal> goals(List<String> out) {
    Map<String, Goal> goals = new LinkedHashMap<>();
    for (String host : out) {
      for (String name : residents.get(host)) {
        if (all.goals().get(name) instanceof Goal goal) {
          boolean stays = goal.halls().contains(hallOf(name));
          withGroup(name, stays).stream()
              .filter(one ->
                  all.goals().containsKey(one) && (stays || !goal.halls().contains(hallOf(one))))
              .forEach(one -> goals.put(one, goal));
        }
      }
    }
    return goals;
  }

  private List<String> withGroup(String vm, boolean staysInHall) {
    String group = vm(vm).affinityGroup();
    return staysInHall || group.isEmpty() ? List.of(vm) : groups.get(group);
  }

  /** The hosts of the turn's VMs and of their spread groups, and the roomiest that take VMs. */
  private Set<String> hostsNear(Backlog turn) {
    Set<String> near = new LinkedHashSet<>();
    turn.goals().keySet().forEach(vm -> near.add(vm(vm).host()));
    Comparator<Host> roomiest =
        Comparator.comparingLong(host ->
            turn.controls().emptiedLater().contains(host.name())
                ? -usedBytes.getOrDefault(host.name(), 0L)
                : host.memoryBytes() - usedBytes.getOrDefault(host.name(), 0L));
    Set<String> racks = new HashSet<>();
    for (String hall :
        turn.goals().values().stream().flatMap(goal -> goal.halls().stream()).distinct().toList()) {
      for (Host host :
          halls.get(hall).stream()
              .filter(one -> turn.takesVms(one.name()))
              .collect(Comparators.greatest(LEAST_HOSTS + turn.goals().size() / 2, roomiest))) {
        near.add(host.name());
        racks.add(host.rackKey());
      }
    }
    turn.goals().keySet().stream()
        .map(vm -> vm(vm).spreadGroup())
        .distinct()
        .flatMap(group -> spreadGroups.get(group).stream())
        .map(mate -> host(vm(mate).host()))
        .filter(host -> racks.contains(host.rackKey()))
        .forEach(host -> near.add(host.name()));
    return near;
  }

  private Plan plan(Backlog turn, Set<String> on) {
    // Chatter counts only for a drain that takes one turn, and is large enough to need every host.
    boolean whole = turns == 1 && waiting.isEmpty() && on.size() == hosts.size();
    Site site =
        whole
            ? all.site()
            : all.site()
                .withHosts(on.stream().map(this::host).toList())
                .withVms(
                    on.stream()
                        .flatMap(host -> residents.get(host).stream())
                        .map(this::vm)
                        .toList())
                .withTraffic(List.of());
    return Planner.plan(turn.withSite(site), input.writes(), input.links(), pastMoves);
  }

  private void move(String name, String to) {
    Vm vm = vm(name);
    moves.add(new PreviewedMove(name, vm.host(), to, vm.memoryBytes(), turns));
    residents.remove(vm.host(), name);
    usedBytes.merge(vm.host(), -vm.roomBytes(), Long::sum);
    settle(vm.on(to));
  }

  private void settle(Vm vm) {
    vms.put(vm.name(), vm);
    residents.put(vm.host(), vm.name());
    usedBytes.merge(vm.host(), vm.roomBytes(), Long::sum);
  }

  private Vm vm(String name) {
    return requireNonNull(vms.get(name));
  }

  private Host host(String name) {
    return requireNonNull(hosts.get(name));
  }

  private String hallOf(String vm) {
    return host(vm(vm).host()).hall();
  }
}
