package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.planner.Destinations;
import waves.planner.Estate;
import waves.planner.GroupCopy.Member;
import waves.planner.Obstacle;
import waves.planner.Passage;
import waves.site.Host;
import waves.site.Vm;

/** Checks that a unit can start: its hosts answer, it has room, and it will converge. */
final class Clearance {
  private static final double LOOK_AGAIN_S = 1;
  private static final double BLOCKED_LOOK_AGAIN_S = 5;
  private static final double BLOCKED_FRESH_S = 10;

  /** A destination gets this long to come back before its VM is sent elsewhere. */
  private static final double HOMELESS_S = 2;

  /** The members that can start, each with its destination. */
  record Start(List<Member> members, boolean staged) {}

  private final Estate estate;
  private final Sampler sampler;
  private final Lineup lineup;
  private final Convoys convoys;
  private final Splits splits;

  Clearance(Estate estate, Sampler sampler, Lineup lineup, Convoys convoys, Splits splits) {
    this.estate = estate;
    this.sampler = sampler;
    this.lineup = lineup;
    this.convoys = convoys;
    this.splits = splits;
  }

  /**
   * Returns how the unit can start now. If it cannot, it is set aside, or dropped if it is done.
   */
  @Nullable Start inspect(Ticket ticket, Destinations book, double room, double nowS) {
    if (nowS < ticket.backOffUntilS) {
      lineup.setAside(ticket, ticket.waitingFor, ticket.backOffUntilS);
      return null;
    }
    ticket.unheard = null;
    boolean split = splits.isSplit(ticket.unit);
    List<Member> members = new ArrayList<>();
    String obstacle = null;
    for (Vm planned : ticket.unit.vms()) {
      Vm vm = estate.vm(planned.name());
      if (vm == null || estate.goal(vm.name()) == null) {
        continue;
      }
      Mover mover = convoys.of(vm.name());
      Host to = mover == null && estate.mayStart(vm.name()) ? berth(ticket, vm, book, nowS) : null;
      if (to != null) {
        members.add(new Member(vm, sampler.of(vm).writes, estate.host(vm.host()), to));
      } else if (mover == null || mover.convoy.abandoned != null) {
        obstacle = obstacle(ticket, vm, book, nowS);
      }
    }
    if (obstacle != null && (!split || members.isEmpty())) {
      lineup.setAside(ticket, obstacle, nowS + LOOK_AGAIN_S);
      return null;
    } else if (members.isEmpty()) {
      lineup.remove(ticket);
      return null;
    }
    ticket.homelessSinceS = obstacle == null ? Double.NaN : ticket.homelessSinceS;
    return judge(ticket, members, split || splits.isStaging(ticket.unit.name()), book, room, nowS);
  }

  private @Nullable Start judge(
      Ticket ticket,
      List<Member> planned,
      boolean split,
      Destinations book,
      double room,
      double nowS) {
    List<Member> members = planned;
    Passage passage = Passage.of(members, split, estate.inventory(), estate.controls(), room);
    if (passage.obstacle() != null || passage.throttled() || (passage.staged() && !split)) {
      members =
          Berthing.faster(
              members, !passage.staged() && passage.obstacle() == null, book, estate, room);
      passage = Passage.of(members, split, estate.inventory(), estate.controls(), room);
    }

    Obstacle obstacle = passage.obstacle();
    if (obstacle != null) {
      members.forEach(member -> sampler.refresh(sampler.of(member.vm()), BLOCKED_FRESH_S, nowS));
      ticket.blocked = obstacle;
      lineup.setAside(ticket, obstacle.words(), nowS + BLOCKED_LOOK_AGAIN_S);
      return null;
    } else if (passage.staged() && !split && nowS < splits.restsUntilS(ticket.unit.name())) {
      String reason = "its group stalled while it was split, moved back, and waits to try again";
      lineup.setAside(ticket, reason, splits.restsUntilS(ticket.unit.name()));
      return null;
    } else if (passage.staged() && !split && splits.isStagingAny()) {
      lineup.setAside(
          ticket, "another staged group has first call on the links", nowS + LOOK_AGAIN_S);
      return null;
    }
    return new Start(members, passage.staged());
  }

  private @Nullable Host berth(Ticket ticket, Vm vm, Destinations book, double nowS) {
    Host host = Berthing.planned(vm.name(), book, estate);
    if (host != null && !(ticket.failures > 1 && host.name().equals(ticket.failedOn))) {
      return host;
    }
    if (host == null && Double.isNaN(ticket.homelessSinceS)) {
      ticket.homelessSinceS = nowS;
    }
    if (host == null && nowS - ticket.homelessSinceS < HOMELESS_S) {
      return null;
    }
    Host other = Berthing.other(vm.name(), h -> !h.name().equals(ticket.failedOn), book, estate);
    return other != null ? other : host;
  }

  private String obstacle(Ticket ticket, Vm vm, Destinations book, double nowS) {
    Host to = book.hostOf(vm.name());
    if (!estate.reachable(vm.host())) {
      return "the agent of %s, the host of %s, is not connected".formatted(vm.host(), vm.name());
    } else if (!estate.mayStart(vm.name()) || convoys.of(vm.name()) != null) {
      return "the last attempt of %s has yet to be cleared away".formatted(vm.name());
    } else if (to != null && !estate.reachable(to.name())) {
      ticket.unheard = nowS - ticket.homelessSinceS >= HOMELESS_S ? to.name() : null;
      return "the agent of %s, the destination of %s, is not connected, and no other host has room"
          .formatted(to.name(), vm.name());
    }
    return "no destination can take %s just now".formatted(vm.name());
  }
}
