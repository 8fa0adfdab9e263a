package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import waves.planner.Estate;
import waves.planner.Finale;
import waves.planner.GroupCopy.Member;
import waves.planner.Lookahead;
import waves.planner.dispatch.Planning.Current;

/**
 * Takes units off the lineup, first fit, so that moves stand ready for the rate that is about to
 * come free. Split groups, and what would otherwise end the night late, go out of turn.
 */
final class Launcher {
  /** How many units are passed over for busy hosts, except in a look at all of them. */
  private static final int LOOKAHEAD = 48;

  private static final double LOOK_AT_ALL_EVERY_S = 2;

  /** How many units that were set aside are looked at again in one round. */
  private static final int MOST_RETURNS = 50;

  /** How many of the next units have their samples brought up to date. */
  private static final int PREPARED_UNITS = 6;

  private static final double FRESH_S = 30;
  private static final double STAGED_LOOK_AGAIN_S = 1;

  private final Estate estate;
  private final Sampler sampler;
  private final Lineup lineup;
  private final Convoys convoys;
  private final Supply supply;
  private final Clearance clearance;
  private final Patience patience;
  private final Horizon horizon;
  private double lookedAtAllS = Double.NEGATIVE_INFINITY;

  // For one round.
  private double wantedBytesPerS;
  private boolean launched;

  /** The wave of the latest unit to start in its turn. */
  int wave;

  Launcher(
      Estate estate,
      Sampler sampler,
      Lineup lineup,
      Convoys convoys,
      Supply supply,
      Splits splits,
      Patience patience,
      Horizon horizon) {
    this.estate = estate;
    this.sampler = sampler;
    this.lineup = lineup;
    this.convoys = convoys;
    this.supply = supply;
    this.patience = patience;
    this.horizon = horizon;
    clearance = new Clearance(estate, sampler, lineup, convoys, splits);
  }

  /**
   * Returns whether it launched anything.
   *
   * @param holding only split groups may move
   */
  boolean launch(Current plan, Packer packer, boolean holding, double nowS) {
    double idleBytesPerS = supply.linksBytesPerS() - packer.standbyBytesPerS;
    wantedBytesPerS = idleBytesPerS + packer.endingBytesPerS;
    launched = false;
    bringBack(plan, nowS);
    launchSplitGroups(plan, nowS);
    if (!holding) {
      launchPressing(plan, nowS);
      launchInTurn(plan, idleBytesPerS > 0, nowS);
      if (wantedBytesPerS > packer.endingBytesPerS && lineup.ready().isEmpty()) {
        lineup.endFirstWait(_ -> true, nowS); // No quiet spell is worth an idle link.
      }
    }
    if (launched) {
      lineup.ready().stream().limit(PREPARED_UNITS).forEach(next -> patience.prepare(next, nowS));
    }
    return launched;
  }

  private void bringBack(Current plan, double nowS) {
    for (int i = 0; i < MOST_RETURNS; i++) {
      Ticket due = lineup.nextDue(nowS);
      if (due == null) {
        return;
      }
      due.blocked = null;
      if (!(due.biding && bides(due, plan, nowS))
          && clearance.inspect(due, plan.book(), supply.usableBytesPerS(), nowS) != null) {
        lineup.ready().add(due);
      }
    }
  }

  private void launchSplitGroups(Current plan, double nowS) {
    for (Estate.Split split : estate.splits()) {
      for (String vm : estate.members(split.group())) {
        Ticket ticket = lineup.of(vm);
        if (ticket != null && lineup.ready().contains(ticket)) {
          start(ticket, plan, nowS);
        }
      }
    }
  }

  private void launchPressing(Current plan, double nowS) {
    for (Ticket ticket : horizon.pressing()) {
      boolean free = lineup.ready().contains(ticket) || (ticket.biding && lineup.isAside(ticket));
      if (free && (wantedBytesPerS > 0 || !isCrowded(ticket)) && hasPorts(ticket, false)) {
        start(ticket, plan, nowS);
      }
    }
  }

  /** Each unit that goes out of turn parks another, which still holds its lanes and reports. */
  private boolean isCrowded(Ticket ticket) {
    double streams = supply.usableBytesPerS() / ticket.paths.getFirst().topBytesPerS;
    return convoys.moves() > streams + Finale.MOST_PARKED;
  }

  private void launchInTurn(Current plan, boolean idle, double nowS) {
    int passes = LOOKAHEAD;
    int passed = 0;
    if ((idle || horizon.isPortBound()) && nowS - lookedAtAllS >= LOOK_AT_ALL_EVERY_S) {
      lookedAtAllS = nowS;
      passes = Integer.MAX_VALUE;
    }
    Ticket ticket = lineup.ready().isEmpty() ? null : lineup.ready().first();
    while (ticket != null && passes > 0 && (wantedBytesPerS > 0 || horizon.isPortBound())) {
      if (!mayPass(ticket, passed)) {
        passes--;
        passed++;
      } else if (!bides(ticket, plan, nowS) && start(ticket, plan, nowS) && passes >= LOOKAHEAD) {
        wave = Math.max(wave, ticket.wave);
      }
      ticket = lineup.ready().higher(ticket);
    }
    if (passes > LOOKAHEAD && horizon.isPortBound()) {
      // No quiet spell is worth an idle host or rack that sets the end.
      lineup.endFirstWait(waiting -> hasPorts(waiting, true), nowS);
    }
  }

  /** Whether the unit has ports to start on, and reason to go before that many which have none. */
  private boolean mayPass(Ticket ticket, int passed) {
    int members = ticket.paths.size();
    boolean far = passed >= Lookahead.NEAR;
    boolean early = (far || (members > 1 && passed > 0)) && horizon.linksCanIdle();
    // Some member of a large group always has ports.
    return hasPorts(ticket, wantedBytesPerS <= 0 || early)
        && (!far || 2 * ticket.paths.stream().filter(supply::hasPorts).count() > members);
  }

  /** Whether the unit has been set aside to wait for a quiet spell. */
  private boolean bides(Ticket ticket, Current plan, double nowS) {
    double untilS = patience.waitUntilS(ticket, plan.cut(), supply.usableBytesPerS(), nowS);
    if (untilS <= nowS) {
      return false;
    }
    lineup.setAside(ticket, "it waits for a busy spell to end, its own or a neighbour's", untilS);
    ticket.biding = true;
    return true;
  }

  private boolean hasPorts(Ticket ticket, boolean onlyCritical) {
    for (Supply.Path path : ticket.paths) {
      if ((!onlyCritical || horizon.isCritical(path)) && supply.hasPorts(path)) {
        return true;
      }
    }
    return false;
  }

  private boolean start(Ticket ticket, Current plan, double nowS) {
    Clearance.Start start = clearance.inspect(ticket, plan.book(), supply.usableBytesPerS(), nowS);
    if (start == null) {
      return false;
    }
    launched = true;
    lineup.remove(ticket);
    patience.started(ticket);
    List<Member> members = new ArrayList<>(start.members());
    members.sort(Comparator.comparingLong(member -> -member.vm().memoryBytes()));
    for (Convoy convoy : convoys.launch(ticket.unit.name(), members, start.staged())) {
      convoy.urgent = start.staged();
      for (Mover mover : convoy.movers) {
        sampler.refresh(mover.writer, FRESH_S, nowS);
        if (mover.to != null) {
          plan.book().pin(mover.vm.name(), mover.to.name());
        }
      }
      Supply.Path path = convoy.movers.getFirst().path;
      if (path != null) {
        double free = supply.portsBytesPerS(path);
        supply.book(path, free);
        wantedBytesPerS -= free * convoy.movers.size();
      }
    }
    ticket.staging = start.staged();
    if (ticket.staging) {
      // Members that could not start yet follow as they can.
      lineup.setAside(ticket, "its group is crossing VM by VM", nowS + STAGED_LOOK_AGAIN_S);
    }
    return true;
  }
}
