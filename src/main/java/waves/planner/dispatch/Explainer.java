package waves.planner.dispatch;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.api.Outlook;
import waves.planner.api.Waits;
import waves.planner.dispatch.Convergence.Hindrance;
import waves.planner.room.ChatterGuards;
import waves.planner.room.Rooms;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/** What the dispatcher tells the operator: the rest of the night, and what each VM waits for. */
final class Explainer {
  static final String NO_ROOM = "the links have no room";

  private final ClusterView cluster;
  private final Replanner replanner;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final Rooms rooms;
  private final ChatterGuards chatter;

  private final InterruptedCopies interruptedCopies;

  final Standstill standstill = new Standstill();

  Explainer(
      ClusterView cluster,
      Replanner replanner,
      MoveQueue queue,
      CommitGroups groups,
      Rooms rooms,
      ChatterGuards chatter,
      InterruptedCopies interruptedCopies) {
    this.interruptedCopies = interruptedCopies;

    this.chatter = chatter;
    this.cluster = cluster;
    this.replanner = replanner;
    this.queue = queue;
    this.groups = groups;
    this.rooms = rooms;
  }

  Outlook outlook(
      Bandwidth bandwidth, int wave, double leftS, Map<String, Double> requestsS, double nowS) {
    Replanner.Current current = replanner.current();
    Map<String, Obstacle> blocked = new LinkedHashMap<>();
    if (replanner.isCurrent()) {
      blocked.putAll(queue.blocked());
      blocked.putAll(groups.blocked());
      queue
          .aside()
          .forEach(
              entry -> bandwidth.of(entry.unit.halls()).length.block(entry.unit.vms(), blocked));
      groups.all().forEach(group -> group.paths().length.block(group.vms(), blocked));
      interruptedCopies.block(blocked);
      blockMatesOfRetreats(blocked);
    }
    Map<String, Double> endsS = new HashMap<>(requestsS);
    queue
        .lines()
        .forEach((line, entries) -> {
          if (replanner.isCurrent()
              && chatter.obstacle(line.halls(), nowS) instanceof Obstacle stopped) {
            entries.forEach(
                entry -> entry.unit.vms().forEach(vm -> blocked.put(vm.name(), stopped)));
            endsS.put(line.drain(), Double.POSITIVE_INFINITY);
          }
        });
    Map<HallPair, Double> loads = chatter.byPair();
    bandwidth
        .rooms()
        .forEach((halls, room) -> {
          if (room.isShut(nowS)) {
            boolean back = cluster.inventory().evacuation().pairs().contains(halls.reversed());
            Obstacle shut =
                shut(
                    back ? "the way back has" : "the links have",
                    rooms.warnings(List.of(halls), loads, nowS));
            unmoved(halls::equals)
                .filter(vm ->
                    cluster.goal(vm.name()) instanceof Goal goal && !cluster.holds(goal.drain()))
                .forEach(vm -> blocked.putIfAbsent(vm.name(), shut));
          }
        });
    List<String> warnings = new ArrayList<>(chatter.warnings(nowS));
    warnings.addAll(rooms.warnings(chatter.pairs(), loads, nowS));
    List<HallPair> moving = groups.all().stream().map(CommitGroup::halls).distinct().toList();
    for (String trouble : rooms.warnings(moving, loads, nowS)) {
      if (!warnings.contains(trouble)) {
        warnings.add("for moves back, " + trouble);
      }
    }
    for (Blocked late : current == null ? List.<Blocked>of() : current.plan().blocked()) {
      if (late.cause() == Blocked.Cause.WINDOW
          && !blocked.containsKey(late.vm())
          && cluster.goal(late.vm()) != null) {
        warnings.add(
            "%s is forecast to be late, and `waves plan` names any others: %s"
                .formatted(late.vm(), late.reason()));
        break;
      }
    }
    double lastEndS = endsS.values().stream().reduce(leftS, Math::max);
    String stuck =
        standstill.review(isTrying(blocked) || cluster.hasStuckSeeds(nowS), lastEndS, nowS);
    String known = cluster.stall(nowS) instanceof String cause ? cause : awaitedUpgrade();
    String stall = known != null ? known : stuck;
    if (stall != null) {
      warnings.add("there is no forecast, as " + stall);
    }

    int waves = current == null ? 0 : current.plan().waves().size();
    return new Outlook(
        stall != null ? Double.POSITIVE_INFINITY : lastEndS,
        stall != null ? Map.of() : endsS,
        Math.min(waves, Math.max(1, wave)),
        waves,
        rooms.outlooks(chatter.pairs(), loads, nowS),
        blocked,
        queue.unheard(),
        warnings,
        new Outlook.Chatter(
            current == null ? 0 : current.chatter().bytesPerS(),
            replanner.measuredChatterBytesPerS()));
  }

  /** Whether some move is under way or between attempts, and is neither held nor blocked. */
  private boolean isTrying(Map<String, Obstacle> blocked) {
    return groups.all().stream()
            .anyMatch(group -> !group.isPaused() && !blocked.containsKey(group.first().vm().name()))
        || queue.aside().stream()
            .anyMatch(entry ->
                entry.retries.failures() > 0
                    && entry.blocked == null
                    && !cluster.holds(entry.line.drain()));
  }

  /** Why some VM cannot move until an agent is upgraded, even if its turn has yet to come. */
  private @Nullable String awaitedUpgrade() {
    if (!cluster.hasMixedAgents()) {
      return null;
    }
    Set<String> asked = new HashSet<>();
    return Stream.concat(
            queue.aside().stream().map(entry -> entry.mismatch),
            unmoved(_ -> true).filter(vm -> asked.add(vm.host())).map(this::mismatchWithAll))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String mismatchWithAll(Vm vm) {
    Goal goal = cluster.goal(vm.name());
    String why = null;
    for (Host host : cluster.inventory().hosts()) {
      if (goal != null
          && goal.halls().contains(host.hall())
          && !host.name().equals(vm.host())
          && cluster.reachable(host.name())) {
        why = cluster.streamMismatch(vm.host(), host.name());
        if (why == null) {
          return null;
        }
      }
    }
    return why;
  }

  private static Obstacle shut(String subject, List<String> troubles) {
    String why = troubles.isEmpty() ? "" : ": " + troubles.getFirst();
    return new Obstacle(subject + " had no room for over 5 minutes" + why, null);
  }

  /** The VMs that are queued or under way between such halls, on their present hosts. */
  private Stream<Vm> unmoved(Predicate<HallPair> such) {
    return Stream.concat(
            Stream.concat(
                    queue.lines().entrySet().stream()
                        .filter(line -> such.test(line.getKey().halls()))
                        .flatMap(line -> line.getValue().stream()),
                    queue.aside().stream().filter(entry -> such.test(entry.unit.halls())))
                .flatMap(entry -> entry.unit.vms().stream()),
            groups.all().stream()
                .filter(group -> such.test(group.halls()))
                .flatMap(group -> group.vms().stream()))
        .map(vm -> cluster.vm(vm.name()))
        .filter(Objects::nonNull);
  }

  /** The members that have turned back cannot set out again while one of their group is stuck. */
  private void blockMatesOfRetreats(Map<String, Obstacle> blocked) {
    for (ClusterView.Split split :
        blocked.isEmpty() ? List.<ClusterView.Split>of() : cluster.splits()) {
      if (split.retreating()) {
        List<String> members = cluster.members(split.group());
        members.stream()
            .map(blocked::get)
            .filter(Objects::nonNull)
            .findFirst()
            .ifPresent(obstacle -> members.forEach(vm -> blocked.putIfAbsent(vm, obstacle)));
      }
    }
  }

  Waits waits(Bandwidth bandwidth, BookingWindow bookings, double nowS) {
    Map<String, String> byVm = new HashMap<>();
    String held =
        cluster.controls().paused()
            ? "the evacuation is paused: waves resume"
            : "the evacuation's start time has not come";
    boolean holding = cluster.holds(Goal.EVACUATION);
    for (QueueEntry entry : queue.aside()) {
      String why = entry.blocked != null ? entry.blocked.words() : entry.waitingFor;
      entry.unit.vms().forEach(vm -> byVm.put(vm.name(), why));
    }
    for (CommitGroup group : groups.all()) {
      for (Migration migration : group.members()) {
        String why =
            group.isPaused() && holding
                ? held
                : group.paths().isOpen() ? underWay(migration) : NO_ROOM;
        byVm.put(migration.vm().name(), why);
      }
    }
    bookings.explain(byVm);
    Map<MoveQueue.Line, String> byLine = new HashMap<>();
    for (MoveQueue.Line line : queue.lines().keySet()) {
      if (cluster.holds(line.drain())) {
        byLine.put(line, held);
      } else if (!bandwidth.of(line.halls()).isOpen()) {
        byLine.put(line, NO_ROOM);
      } else if (chatter.obstacle(line.halls(), nowS) instanceof Obstacle stopped) {
        byLine.put(line, stopped.words());
      }
    }
    String unplanned = holding ? held : replanner.isCurrent() ? null : "it is being planned";
    var entries = queue.byVm();
    Set<@Nullable String> reasons = new HashSet<>();
    Maps.filterValues(queue.lines(), line -> !line.isEmpty())
        .forEach((line, _) -> reasons.add(byLine.get(line)));
    return new Waits(
        byVm,
        reasons.size() > 1 ? null : reasons.isEmpty() ? unplanned : reasons.iterator().next(),
        vm -> entries.apply(vm) instanceof QueueEntry entry ? byLine.get(entry.line) : unplanned,
        vm -> entries.apply(vm) instanceof QueueEntry entry ? entry.wave : 0);
  }

  private static String underWay(Migration migration) {
    CommitGroup group = migration.group();
    Obstacle blocked = group.convergence().blocked();
    if (group.abandoned() != null) {
      return "its attempt is being given up, as " + group.abandoned();
    } else if (migration.isStopping()) {
      return "it is switching over";
    } else if (group.isHeldByOperator()) {
      return "it is no longer held, and is about to go on";
    } else if (group.isPaused()) {
      return "it waits until its whole group could cross within max_split_s";
    } else if (migration.isStalled() || migration.isUnanswered()) {
      return "one of its hosts, or the path between them, has gone quiet";
    } else if (blocked != null) {
      return blocked.words();
    } else if (group.convergence().hindrance() == Hindrance.DIP) {
      return "it is parked until the links have their room back, and keeps what it has copied";
    } else if (group.convergence().isParked()) {
      return "it is parked, since it writes faster than it can be copied now";
    } else if (migration.bytesPerS() > 0) {
      return "it has its share of the links, and waits for the lease";
    } else if (group.size() > 1) {
      return "it waits so as to finish with the rest of group " + group.unit();
    }
    return migration.isAble()
        ? "it waits for room on " + (migration.halls().isLocal() ? "its ports" : "the links")
        : "its hosts are preparing it";
  }
}
