package waves.planner.dispatch;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.cost.Feasibility;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.model.WireRate;
import waves.planner.placement.Destinations;
import waves.planner.work.Obstacle;
import waves.planner.work.SeedWait;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/** Checks that a unit can start: its hosts answer, it has room, and it will converge. */
final class AdmissionCheck {
  /** A guest may write this many times what its samples show. */
  private static final double WRITES_ERROR = 1.1;

  private static final double LOOK_AGAIN_S = 1;
  private static final double BLOCKED_LOOK_AGAIN_S = 5;
  private static final double BLOCKED_FRESH_S = 10;

  /** A destination gets this long to come back before its VM is sent elsewhere. */
  private static final double HOMELESS_S = 2;

  /** A VM that no destination has taken for so long is blocked, since the wait may never end. */
  private static final double STRANDED_S = 60;

  /**
   * So is one that has waited this long for an agent, which is more than most hosts take to boot.
   */
  private static final double LASTING_S = 300;

  /** The members that can start, each with its destination. */
  record Start(List<Member> members, boolean staged) {}

  private final ClusterView cluster;
  private final Sampler sampler;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final SplitGuard splits;
  private final Windows windows;
  private final Bandwidth bandwidth;

  AdmissionCheck(
      ClusterView cluster,
      Sampler sampler,
      MoveQueue queue,
      CommitGroups groups,
      SplitGuard splits,
      Windows windows,
      Bandwidth bandwidth) {
    this.windows = windows;
    this.bandwidth = bandwidth;
    this.cluster = cluster;
    this.sampler = sampler;
    this.queue = queue;
    this.groups = groups;
    this.splits = splits;
  }

  /**
   * Returns how the unit can start now. If it cannot, it is set aside, or dropped if it is done.
   */
  @Nullable Start inspect(QueueEntry entry, Destinations book, double nowS) {
    if (nowS < entry.retries.untilS()) {
      entry.blocked = entry.retries.blocked();
      queue.setAside(entry, entry.waitingFor, entry.retries.untilS());
      return null;
    }
    entry.unheard = null;
    entry.mismatch = null;
    if (windows.holds(entry, false, nowS)) {
      return null;
    }
    if (awaitsDisks(entry, nowS)) {
      return null;
    }
    for (String leader : entry.unit.follows()) {
      if (isOnItsWay(leader)) {
        String reason = "it waits for %s, which could not cross under their chatter";
        queue.setAside(entry, reason.formatted(leader), nowS + LOOK_AGAIN_S);
        return null;
      }
    }
    boolean split = splits.isSplit(entry.unit);
    List<Member> members = new ArrayList<>();
    String obstacle = null;
    for (Vm planned : entry.unit.vms()) {
      Vm vm = cluster.vm(planned.name());
      if (vm == null || cluster.goal(vm.name()) == null) {
        continue;
      }
      Migration migration = groups.of(vm.name());
      Host to =
          migration == null && cluster.mayStart(vm.name())
              ? destination(entry, vm, book, nowS)
              : null;
      if (to != null) {
        members.add(sampler.of(vm).member(vm, cluster.host(vm.host()), to));
      } else if (migration == null || migration.group().abandoned() != null) {
        obstacle = obstacle(entry, vm, book, nowS);
      }
    }
    entry.hinderedSinceS =
        obstacle == null ? Double.POSITIVE_INFINITY : Math.min(entry.hinderedSinceS, nowS);
    if (obstacle != null && (!split || members.isEmpty())) {
      if (entry.blocked == null && nowS - entry.hinderedSinceS > LASTING_S) {
        entry.blocked = new Obstacle("it has waited for over 5 minutes: " + obstacle, null);
      }
      queue.setAside(entry, obstacle, nowS + LOOK_AGAIN_S);
      return null;
    } else if (members.isEmpty()) {
      queue.remove(entry);
      return null;
    }
    entry.homelessSinceS = obstacle == null ? Double.NaN : entry.homelessSinceS;
    return judge(entry, members, split || splits.isStaging(entry.unit.name()), book, nowS);
  }

  /** Sets the unit aside if some member's disks have yet to be seeded. */
  private boolean awaitsDisks(QueueEntry entry, double nowS) {
    SeedWait longest = null;
    for (Vm vm : entry.unit.vms()) {
      if (cluster.seedWait(vm.name(), nowS) instanceof SeedWait wait
          && (longest == null
              || wait.blocked()
              || (!longest.blocked() && wait.leastS() > longest.leastS()))) {
        longest = wait;
      }
    }
    if (longest != null) {
      entry.blocked = longest.blocked() ? longest.obstacle() : null;
      queue.setAside(entry, longest.obstacle().words(), nowS + longest.leastS());
    }
    return longest != null;
  }

  /** Whether the VM has yet to cross, and nothing is known to keep it from that. */
  private boolean isOnItsWay(String name) {
    return cluster.goal(name) != null
        && cluster.vm(name) instanceof Vm vm
        && cluster.reachable(vm.host())
        && queue.of(name) instanceof QueueEntry entry
        && entry.blocked == null
        && entry.unheard == null
        && !(groups.of(name) instanceof Migration moving
            && moving.group().convergence().blocked() != null);
  }

  private @Nullable Start judge(
      QueueEntry entry, List<Member> planned, boolean split, Destinations book, double nowS) {
    PairRoom paths = bandwidth.of(halls(planned));
    if (!paths.isOpen()) {
      queue.setAside(entry, Explainer.NO_ROOM, nowS + LOOK_AGAIN_S);
      return null;
    }
    WireRate room = paths.now();
    List<Member> members = planned;
    Feasibility feasibility = feasibility(members, split, room);
    if (feasibility.obstacle() != null
        || feasibility.throttled()
        || (feasibility.staged() && !split)) {
      boolean together = !feasibility.staged() && feasibility.obstacle() == null;
      // A unit that stays blocked must not take the fast hosts from those that can move, nor may
      // one that can cross where it is.
      boolean canCross = feasibility.obstacle() == null;
      List<Member> faster =
          book.tryOut(
              canCross,
              () -> DestinationPicker.faster(planned, together, book, cluster, paths),
              moved -> feasibility(moved, split, room).obstacle() == null);
      Feasibility there = feasibility(faster, split, room);
      if (there.obstacle() == null || !canCross) {
        members = faster;
        feasibility = there;
      }
    }

    Obstacle obstacle = feasibility.obstacle();
    if (hardship(feasibility, split) > 0
        && hardship(feasibility(members, split, paths.usual()), split)
            < hardship(feasibility, split)) {
      queue.setAside(entry, "it waits for the links to have their room back", nowS + LOOK_AGAIN_S);
      return null;
    }
    WireRate mean = entry.meanRoom;
    if (obstacle == null && mean != null && feasibility(members, split, mean).staged()) {
      feasibility = feasibility(members, split, mean);
    }
    if (obstacle == null && (entry.unit.staged() || entry.struggled) && !feasibility.staged()) {
      // A group that only just seems able to commit at once would spend minutes finding out.
      Feasibility busier =
          feasibility(Lists.transform(members, AdmissionCheck::busier), split, room);
      feasibility = busier.staged() ? busier : feasibility;
    }
    if (obstacle != null) {
      members.forEach(member -> sampler.refresh(sampler.of(member.vm()), BLOCKED_FRESH_S, nowS));
      entry.blocked = obstacle;
      queue.setAside(entry, obstacle.words(), nowS + BLOCKED_LOOK_AGAIN_S);
      return null;
    } else if (feasibility.staged() && !split && windows.holds(entry, true, nowS)) {
      return null;
    } else if (feasibility.staged()
        && !split
        && splits.rest(entry.unit.name(), nowS) instanceof Setbacks.Rest rest) {
      entry.blocked = rest.blocked() ? rest.why() : null;
      queue.setAside(
          entry, rest.why().words(), rest.blocked() ? nowS + BLOCKED_LOOK_AGAIN_S : rest.untilS());
      return null;
    } else if (feasibility.staged()
        && !split
        && (splits.isStagingAny() || windows.isInTheWay(entry, groups.all()))) {
      queue.setAside(
          entry,
          "another staged group, or a window, has first call on the links",
          nowS + LOOK_AGAIN_S);
      return null;
    }
    return new Start(members, feasibility.staged());
  }

  private static Member busier(Member member) {
    return new Member(
        member.vm(),
        member.writes().scaled(WRITES_ERROR),
        member.compression(),
        member.from(),
        member.to());
  }

  private Feasibility feasibility(List<Member> members, boolean split, WireRate room) {
    return bandwidth.feasibility(members, halls(members), split, room);
  }

  private static HallPair halls(List<Member> members) {
    return HallPair.of(members.getFirst().from(), Objects.requireNonNull(members.getFirst().to()));
  }

  /** 2 for a unit that is blocked, and 1 for a whole group that would have to be split. */
  private static int hardship(Feasibility feasibility, boolean split) {
    return feasibility.obstacle() != null ? 2 : feasibility.staged() && !split ? 1 : 0;
  }

  private @Nullable Host destination(QueueEntry entry, Vm vm, Destinations book, double nowS) {
    Host host = DestinationPicker.planned(vm.name(), book, cluster);
    if (host != null && !(entry.retries.failures() > 1 && entry.failedOn.contains(host.name()))) {
      return host;
    }
    if (host == null && Double.isNaN(entry.homelessSinceS)) {
      entry.homelessSinceS = nowS;
    }
    if (host == null && nowS - entry.homelessSinceS < patienceS(entry, vm, book)) {
      return null;
    }
    Host other =
        DestinationPicker.other(vm.name(), h -> !entry.failedOn.contains(h.name()), book, cluster);
    if (other == null && entry.failedOn.size() > 1) {
      String last = entry.failedOn.getLast();
      other = DestinationPicker.other(vm.name(), h -> !h.name().equals(last), book, cluster);
    }
    return other != null ? other : host;
  }

  /** A VM that has time waits longer for the host that it left, or that was published for it. */
  private double patienceS(QueueEntry entry, Vm vm, Destinations book) {
    boolean hurried =
        entry.isPressed() || splits.isSplit(entry.unit) || splits.isStaging(entry.unit.name());
    return !hurried && DestinationPicker.awaitsOwnHost(vm.name(), book, cluster)
        ? Convergence.SILENT_S
        : HOMELESS_S;
  }

  private String obstacle(QueueEntry entry, Vm vm, Destinations book, double nowS) {
    Host to = book.hostOf(vm.name());
    if (!cluster.reachable(vm.host())) {
      return "the agent of %s, the host of %s, is not connected".formatted(vm.host(), vm.name());
    } else if (!cluster.mayStart(vm.name()) || groups.of(vm.name()) != null) {
      return "the last attempt of %s has yet to be cleared away".formatted(vm.name());
    } else if (to != null && !cluster.reachable(to.name())) {
      boolean looked = nowS - entry.homelessSinceS >= patienceS(entry, vm, book);
      entry.unheard = looked ? to.name() : null;
      return "the agent of %s, the destination of %s, is not connected%s"
          .formatted(to.name(), vm.name(), looked ? ", and no other host has room" : "");
    } else if (to != null && cluster.streamMismatch(vm.host(), to.name()) instanceof String why) {
      entry.mismatch = nowS - entry.homelessSinceS >= patienceS(entry, vm, book) ? why : null;
      return why;
    }
    if (nowS - entry.homelessSinceS > STRANDED_S) {
      entry.blocked =
          new Obstacle(
              "no host has been able to take %s for over a minute; make room, or open a host that is cordoned or drained"
                  .formatted(vm.name()),
              null);
      return entry.blocked.words();
    }
    return "no destination can take %s just now".formatted(vm.name());
  }
}
