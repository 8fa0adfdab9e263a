package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Standing;
import waves.control.proto.DrainedFrom;
import waves.control.proto.Journey;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm;
import waves.site.Host;

/**
 * Assigns a drain to a VM that has turned up, or has joined a declared group. A group moves as one,
 * so it must be asked for as one. {@link InventoryCheck} has refused the files that make that
 * impossible.
 */
record NewcomerVms(Fleet fleet, Set<String> names) {

  /**
   * A VM that is found on a host, or that files put there, begins the evacuation where it is. It
   * has no way back, unless one has been kept for it all along.
   *
   * @param before as the ledger had it until now, if it did
   */
  static void turnUp(Fleet fleet, String name, @Nullable VmState before) {
    VmState vm = fleet.get(name);
    Host host = vm.host();
    boolean isNewHome =
        fleet.files().isBeingEmptied(host.name())
            || fleet.files().hasHostIn(host.hall(), vm.home());
    boolean keepsWayBack =
        before != null
            && before.host().hall().equals(host.hall())
            && fleet.groups().crossedInThisSplit(before);
    fleet.observe(
        name,
        row -> {
          Journey.Builder journey = row.clearUnlanded().getJourneyBuilder().setTurnedUp(true);
          if (!keepsWayBack) {
            journey.clearLeftHost();
          }
          if (isNewHome) {
            journey.clearHome();
          }
          if (before != null && !before.host().hall().equals(host.hall())) {
            journey.clearSwitchedTo();
            if (row.hasDrainedFrom() && row.getDrainedFrom().getToHall().isEmpty()) {
              // Formats up to 5 took a VM to be where its drain had left it, which ends here.
              row.getDrainedFromBuilder().setToHall(before.host().hall());
            }
          }
        });
    if (before != null) {
      noteColdMove(fleet, before, host);
    }
    if (before != null
        && before.standing() == Standing.MET
        && before.askedHall().equals(fleet.files().fromHall())) {
      followMoveBack(fleet, before, host);
    }
  }

  /**
   * A guest that starts where a drain was to take it counts as moved by that drain, so that its
   * group follows.
   */
  private static void noteColdMove(Fleet fleet, VmState before, Host host) {
    noteStop(fleet, before);
    ObservedVm now = fleet.get(before.name()).observed();
    if (now.hasStoppedFor()) {
      fleet.observe(
          before.name(),
          row -> {
            if (now.getStoppedForHallsList().contains(host.hall()) && !before.pending()) {
              row.setDrainedFrom(now.getStoppedFor().toBuilder().setToHall(host.hall()))
                  .clearLeftApart();
            }
            row.clearStoppedFor().clearStoppedForHalls();
          });
    }
  }

  /**
   * Notes where drains were to take the VM from its host, since they may end before it boots. A
   * drain that is paused, or cancelled for this VM, was taking it nowhere.
   */
  static void noteStop(Fleet fleet, VmState vm) {
    for (NamedRequests.Claim claim :
        fleet
            .hostDrains()
            .claims(
                vm.host(),
                drain -> CancelledDrains.has(vm.request(), drain),
                vm.request().getFullHall())) {
      if (claim.crosses() && claim.active()) {
        var origin =
            DrainedFrom.newBuilder()
                .setHost(vm.host().name())
                .setDrain(claim.drain())
                .setWindowsFromEpochMs(
                    fleet.hostDrains().get(claim.drain()).getClock().getWindowsFromEpochMs());
        fleet.observe(
            vm.name(), row -> row.setStoppedFor(origin).addAllStoppedForHalls(claim.halls()));
      }
    }
  }

  /**
   * Follows a VM that a move back had brought into the evacuated hall, and that has turned up on
   * this host. That command overrules each earlier {@code evacuate} that covers the host on which
   * it was met. It shelters the VM from no other, and does not fetch it from another hall again.
   */
  private static void followMoveBack(Fleet fleet, VmState before, Host host) {
    Host met = requireNonNullElse(fleet.findHost(before.evacuation().getFromHost()), before.host());
    boolean sheltered =
        host.hall().equals(fleet.files().fromHall()) && !fleet.scopes().emptiesWithout(host, met);
    fleet.assign(
        before.name(),
        sheltered
            ? next -> next.setFromHost(met.name())
            : next -> next.clearRequest().clearFromHost());
  }

  static void takeIn(Fleet fleet, Collection<String> vms) {
    var newcomers = new NewcomerVms(fleet, Set.copyOf(vms));
    vms.forEach(vm -> newcomers.takeIn(fleet.get(vm)));
  }

  /**
   * Has the request that stands for a group take in its members in further halls, unless a drain
   * has decided where it belongs.
   */
  static void reachFurther(Fleet fleet, String group, long epochMs) {
    List<VmState> members = fleet.get(fleet.members(group));
    long drain =
        latestDrain(
            members,
            vm -> vm.due() || (vm.requested() && vm.goalHall().equals(fleet.files().toHall())));
    if (drain != 0
        && MovesBack.sharedBy(members) == null
        && fleet.groups().reach(group, fleet.requests().get(drain).getToHallsList(), epochMs)) {
      new NewcomerVms(fleet, Set.of())
          .ask(
              fleet.get(fleet.members(group)),
              drain,
              members.stream().anyMatch(vm -> vm.evacuation().getCancelled()));
    }
  }

  private void takeIn(VmState vm) {
    joinFetch(fleet, fleet.withMates(List.of(vm)));
    List<VmState> all = fleet.withMates(List.of(fleet.get(vm.name())));
    if (all.stream().anyMatch(VmState::excluded)) {
      all.stream()
          .filter(one -> !one.excluded())
          .forEach(one -> fleet.request(one.name(), row -> row.setExcluded(true)));
    }
    boolean cancelled = all.stream().anyMatch(one -> one.evacuation().getCancelled());
    long own = vm.evacuation().getRequest();
    long unmet = latestDrain(all, one -> one.unmet() && MoveCommands.isMovable(one));
    long left = latestDrain(all, this::hasLeft);
    long stays = latestDrain(all, this::staysInHall);
    long emptying = fleet.scopes().emptying(vm.host());
    if (unmet != 0) {
      ask(all, unmet, cancelled);
    } else if (own == 0 && left != 0) {
      // It follows a group that has moved, but never into racks that may have been called safe.
      ask(List.of(vm), left, cancelled);
    } else if (stays > Math.max(own, emptying) && fleet.files().isBeingEmptied(vm.host().name())) {
      ask(List.of(vm), stays, cancelled);
    } else if (emptying > own) {
      ask(all, emptying, cancelled);
    }
  }

  /** A request that would fetch one member from a further hall fetches every member. */
  static void joinFetch(Fleet fleet, List<VmState> group) {
    if (group.stream().anyMatch(MoveCommands::isFetchedByAMove)) {
      group.forEach(vm -> fleet.assign(vm.name(), next -> next.setFromAnyHall(true)));
    } else if (group.stream().anyMatch(vm -> vm.evacuation().getFromAnyHall() && vm.unmet())) {
      group.stream()
          .filter(vm -> !fleet.files().isEitherHall(vm.host().hall()))
          .forEach(vm ->
              fleet.assign(vm.name(), next -> next.setFromAnyHall(true).setHome(next.getHome())));
    }
  }

  private boolean hasLeft(VmState mate) {
    return mate.present()
        && !names.contains(mate.name())
        && mate.goalHall().equals(fleet.files().toHall());
  }

  private boolean staysInHall(VmState mate) {
    return mate.goalHall().equals(fleet.files().fromHall());
  }

  private static long latestDrain(List<VmState> vms, Predicate<VmState> test) {
    return vms.stream().filter(test).mapToLong(vm -> vm.evacuation().getRequest()).max().orElse(0);
  }

  /** A cancel of any of them is one of all. */
  private void ask(List<VmState> vms, long drain, boolean cancelled) {
    for (VmState vm : vms) {
      Membership now = vm.evacuation();
      if (MoveCommands.isMovable(vm)
          && (now.getRequest() != drain || now.getCancelled() != cancelled)) {
        fleet.assign(
            vm.name(), next -> next.setRequest(drain).setCancelled(cancelled).clearFromHost());
      }
    }
    if (cancelled) {
      fleet.groups().followRequests(vms.getFirst().group());
    }
  }
}
