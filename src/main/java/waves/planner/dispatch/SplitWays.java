package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.api.ClusterView.Split;
import waves.planner.cost.CrossingTime;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.ResourceCosts;
import waves.planner.model.WireRate;
import waves.planner.work.Goal;
import waves.planner.work.SeedWait;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/**
 * The two ways in which a split group can become whole. "On" is the way that it faces now, and
 * "back" the other.
 */
final class SplitWays {
  /** A member that has not switched over this long after it should have is not counted on. */
  static final double OVERDUE_S = 2;

  /** Disks that must be copied first may take this long to begin, or to carry anything. */
  private static final double SEED_PATIENCE_S = 10;

  /** A member with what it has yet to send, if the group goes its way. Its disks go first. */
  private record Leg(Member member, double bytes, double diskBytes) {}

  private final ClusterView cluster;
  private final Sampler sampler;

  /** The way on. */
  private final HallPair halls;

  private final List<Leg> on = new ArrayList<>();
  private final List<Leg> back = new ArrayList<>();
  private boolean stalled;
  private boolean backIsOpen = true;

  SplitWays(Split split, ClusterView cluster, CommitGroups groups, Sampler sampler, double nowS) {

    this.cluster = cluster;
    this.sampler = sampler;
    halls = wayOn(split.group(), groups);
    String hall = halls.to();
    boolean outward = !split.retreating() && !hall.equals(cluster.inventory().evacuation().from());
    boolean anyWasMoved = false;
    Set<String> behind = Set.copyOf(cluster.toCross(split.group()));
    for (String name : cluster.members(split.group())) {
      Vm vm = cluster.vm(name);
      Migration migration = groups.of(name);
      if (vm != null && behind.contains(name)) {
        SeedWait disks = migration == null ? cluster.seedWait(name, nowS) : null;
        stalled |= migration == null ? !isCopying(disks, split, nowS) : isStalled(migration, nowS);
        on.add(
            migration == null
                ? whole(vm, null, disks == null ? 0 : disks.leftBytes())
                : new Leg(migration.member(), migration.left().bytes(), 0));
      } else if (vm != null && cluster.host(vm.host()).hall().equals(hall)) {
        String left = cluster.cameFrom(name);
        boolean found = outward && vm.host().equals(left);
        Host home = outward && !found ? listed(left) : null;
        anyWasMoved |= !found;
        boolean welcome =
            home != null
                && cluster.reachable(left)
                && !cluster.controls().cordoned().contains(left)
                && !cluster.controls().off().contains(left)
                && cluster.mayEnter(name, left);
        backIsOpen &=
            cluster.reachable(vm.host()) && !cluster.isImpeded(name) && (welcome || canLeave(vm));
        back.add(whole(vm, home, (double) vm.disks().localBytes()));
      }
    }
    // Members that were found across are taken back only to undo a split that moves have a part in.
    backIsOpen &= anyWasMoved;
  }

  HallPair halls() {
    return halls;
  }

  /** Whether some member that has yet to follow is getting nowhere. */
  boolean isStalled() {
    return stalled;
  }

  private static boolean isStalled(Migration migration, double nowS) {
    Convergence convergence = migration.group().convergence();
    boolean overdue = migration.schedule().overdueS(nowS) > OVERDUE_S;
    return convergence.strikes() > 2
        || (!migration.isStopping() && (overdue || !migration.isAble() || convergence.isParked()));
  }

  private boolean isCopying(@Nullable SeedWait disks, Split split, double nowS) {
    double splitS = (double) (cluster.epochMs() - split.sinceEpochMs()) / 1e3;
    return disks != null
        && !disks.blocked()
        && Math.min(splitS, nowS - disks.advancedAtS()) < SEED_PATIENCE_S;
  }

  /** The members that have yet to follow. */
  List<Member> behind() {
    return on.stream().map(Leg::member).toList();
  }

  /** Those that would have to move if it turned. */
  List<Vm> ahead() {
    return back.stream().map(leg -> leg.member.vm()).toList();
  }

  /** How long the way on takes on that room, with the VMs' limits so changed. */
  double onS(WireRate room, UnaryOperator<Vm> change) {
    return timeS(on, halls, room, change);
  }

  /**
   * The same for the way back. It is infinite while some member cannot move, or has no host to go
   * to.
   */
  double backS(WireRate room, UnaryOperator<Vm> change) {
    return backIsOpen && !back.isEmpty()
        ? timeS(back, halls.reversed(), room, change)
        : Double.POSITIVE_INFINITY;
  }

  private double timeS(List<Leg> legs, HallPair way, WireRate room, UnaryOperator<Vm> change) {
    if (legs.isEmpty()) {
      return 0;
    } else if (room.bytesPerS() <= 0
        || legs.stream().anyMatch(leg -> leg.member.vm().coldMoveReason() != null)) {
      return Double.POSITIVE_INFINITY;
    }
    var crossing = new CrossingTime(cluster.costs(way), room);
    for (Leg leg : legs) {
      Member was = leg.member;
      crossing.add(
          new Member(change.apply(was.vm()), was.writes(), was.compression(), was.from(), was.to()),
          leg.bytes);
    }
    return disksS(legs, room)
        + crossing.timeS()
        + legs.stream().mapToDouble(this::offerS).max().orElse(0);
  }

  private double disksS(List<Leg> legs, WireRate room) {
    double timeS = legs.stream().mapToDouble(Leg::diskBytes).sum() / room.bytesPerS();
    for (Leg leg : legs) {
      if (leg.diskBytes > 0) {
        double streamBytesPerS = leg.member.topBytesPerS(cluster.inventory().limits());
        double readBytesPerS = leg.member.from().disks().mostBytesPerS();
        timeS = Math.max(timeS, leg.diskBytes / Math.min(streamBytesPerS, readBytesPerS));
      }
    }
    return timeS;
  }

  /** A member that has just moved must have that recorded before it can be booked again. */
  private double offerS(Leg leg) {
    return cluster.offers().delayS()
        * switch (cluster.offers().state(leg.member.vm().name())) {
          case CLEARED -> 0;
          case UNBOOKED, AWAITED -> 1;
          case HELD -> 2;
        };
  }

  /** Whether some host of the other hall could take the VM now. */
  private boolean canLeave(Vm vm) {
    return cluster.inventory().hosts().stream()
        .anyMatch(host -> host.hall().equals(halls.from()) && cluster.fits(vm.name(), host.name()));
  }

  /** Later files may leave out a host that a member has left. */
  private @Nullable Host listed(String host) {
    return cluster.inventory().hosts().stream().anyMatch(one -> one.name().equals(host))
        ? cluster.host(host)
        : null;
  }

  /** From the hall of the group's remaining members to the one that they go to. */
  private HallPair wayOn(String group, CommitGroups groups) {
    HallPair way = ResourceCosts.NOWHERE;
    for (String name : cluster.toCross(group).reversed()) {
      if (cluster.goal(name) instanceof Goal goal && cluster.vm(name) instanceof Vm vm) {
        if (groups.of(name) instanceof Migration moving
            && goal.halls().contains(moving.halls().to())) {
          return moving.halls();
        }
        String hall =
            goal.halls().stream()
                .filter(each -> hasMemberIn(group, each))
                .findFirst()
                .orElse(goal.halls().getFirst());
        way = new HallPair(cluster.host(vm.host()).hall(), hall);
      }
    }
    return way;
  }

  private boolean hasMemberIn(String group, String hall) {
    return cluster.members(group).stream()
        .anyMatch(name ->
            cluster.vm(name) instanceof Vm vm && cluster.host(vm.host()).hall().equals(hall));
  }

  private Leg whole(Vm vm, @Nullable Host to, double diskBytes) {
    return new Leg(
        sampler.of(vm).member(vm, cluster.host(vm.host()), to),
        (double) vm.memoryBytes(),
        diskBytes);
  }
}
