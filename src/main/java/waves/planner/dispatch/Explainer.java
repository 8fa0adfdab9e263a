package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.planner.Blocked;
import waves.planner.ClusterView;
import waves.planner.Goal;
import waves.planner.Obstacle;
import waves.planner.Outlook;
import waves.planner.Waits;
import waves.planner.dispatch.Convergence.Hindrance;
import waves.planner.room.ChatterGuard;
import waves.planner.room.Rooms;
import waves.site.Host;
import waves.site.Vm;

/** What the dispatcher tells the operator: the rest of the night, and what each VM waits for. */
final class Explainer {
  private final ClusterView cluster;
  private final Replanner replanner;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final Rooms rooms;
  private final ChatterGuard chatter;
  private final LongPath path;
  private final Struggles struggles;

  Explainer(
      ClusterView cluster,
      Replanner replanner,
      MoveQueue queue,
      CommitGroups groups,
      Rooms rooms,
      ChatterGuard chatter,
      LongPath path,
      Struggles struggles) {
    this.struggles = struggles;
    this.path = path;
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
      queue.aside().forEach(entry -> path.block(entry.unit.vms(), blocked));
      groups
          .all()
          .forEach(
              group -> path.block(group.members().stream().map(Migration::vm).toList(), blocked));
      struggles.block(blocked);
      blockMatesOfRetreats(blocked);
    }
    Obstacle stopped = replanner.isCurrent() ? chatter.obstacle(nowS) : null;
    if (stopped != null) {
      queue.ready().forEach(e -> e.unit.vms().forEach(vm -> blocked.put(vm.name(), stopped)));
    }
    List<String> troubles = rooms.warnings(chatter.bytesPerS(), nowS);
    List<String> backTroubles = rooms.backWarnings(chatter.bytesPerS(), nowS);
    boolean holding = cluster.controls().holds(cluster.epochMs());
    if (bandwidth.isShut(nowS) && !holding) {
      Obstacle shut = shut("the links have", troubles);
      unmoved().forEach(vm -> blocked.putIfAbsent(vm.name(), shut));
    } else if (bandwidth.isShutBack(nowS) && !holding) {
      Obstacle shut = shut("the way back has", backTroubles);
      unmoved()
          .filter(vm -> bandwidth.goesBack(cluster.host(vm.host())))
          .forEach(vm -> blocked.putIfAbsent(vm.name(), shut));
    }
    List<String> warnings = new ArrayList<>(chatter.warnings(nowS));
    warnings.addAll(troubles);
    if (groups.all().stream().anyMatch(group -> group.first().goesBack())) {
      warnings.addAll(backTroubles);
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
    String upgrade = awaitedUpgrade();
    if (upgrade != null) {
      warnings.add("there is no forecast, as " + upgrade);
    }
    boolean endless = stopped != null || upgrade != null;
    int waves = current == null ? 0 : current.plan().waves().size();
    return new Outlook(
        endless ? Double.POSITIVE_INFINITY : leftS,
        endless ? Map.of() : requestsS,
        Math.min(waves, Math.max(1, wave)),
        waves,
        rooms.outlooks(chatter.bytesPerS(), nowS),
        blocked,
        queue.unheard(),
        warnings,
        new Outlook.Chatter(
            current == null ? 0 : current.cut().bytesPerS(), replanner.measuredChatterBytesPerS()));
  }

  /** Why some VM cannot move until an agent is upgraded, even if its turn has yet to come. */
  private @Nullable String awaitedUpgrade() {
    if (!cluster.hasMixedAgents()) {
      return null;
    }
    Set<String> asked = new HashSet<>();
    return Stream.concat(
            queue.aside().stream().map(entry -> entry.mismatch),
            unmoved().filter(vm -> asked.add(vm.host())).map(this::mismatchWithAll))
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

  /** The VMs that are queued or under way, on their present hosts. */
  private Stream<Vm> unmoved() {
    return Stream.concat(
            Stream.concat(queue.ready().stream(), queue.aside().stream())
                .flatMap(entry -> entry.unit.vms().stream()),
            groups.all().stream().flatMap(group -> group.vms().stream()))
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

  Waits waits(Bandwidth bandwidth, double nowS) {
    Map<String, String> byVm = new HashMap<>();
    String held =
        cluster.controls().paused()
            ? "the evacuation is paused: waves resume"
            : "the evacuation's start time has not come";
    String full = bandwidth.usableBytesPerS() <= 0 ? "the links have no room" : null;
    boolean holding = cluster.controls().holds(cluster.epochMs());
    for (QueueEntry entry : queue.aside()) {
      String why = entry.blocked != null ? entry.blocked.words() : entry.waitingFor;
      entry.unit.vms().forEach(vm -> byVm.put(vm.name(), why));
    }
    for (CommitGroup group : groups.all()) {
      for (Migration migration : group.members()) {
        String why = group.isPaused() && holding ? held : full != null ? full : underWay(migration);
        byVm.put(migration.vm().name(), why);
      }
    }
    return new Waits(byVm, holding ? held : full != null ? full : queued(nowS), queue.waves());
  }

  private @Nullable String queued(double nowS) {
    if (replanner.current() == null) {
      return "it is being planned";
    }
    Obstacle stopped = chatter.obstacle(nowS);
    return stopped == null ? null : stopped.words();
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
    return migration.isAble() ? "it waits for room on the links" : "its hosts are preparing it";
  }
}
