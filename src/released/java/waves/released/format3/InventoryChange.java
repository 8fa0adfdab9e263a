package waves.released.format3;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Inventory;
import waves.released.format3.proto.VmState;
import waves.released.site.Host;
import waves.released.site.Vm;

/**
 * Takes an inventory over the one before. The ledger's word on a VM that has moved outranks the
 * operator's files, and a VM of which anything was asked is kept though the files leave it out.
 */
final class InventoryChange {
  private final Ledger ledger;
  private final Intake intake;
  private final Fleet next;
  private final boolean sameHalls;
  private final long epochMs;
  private final LeftOut leftOut;

  /** Checks the inventory, and changes nothing until {@link #apply}. */
  InventoryChange(Ledger ledger, Intake intake, long epochMs) throws Refusal {
    this.ledger = ledger;
    this.intake = intake;
    this.epochMs = epochMs;
    Inventory inventory = intake.fleet.inventory();
    boolean known = ledger.hasInventory();
    Inventory old = known ? ledger.fleet().inventory() : inventory;
    next = known && intake.repeats(old) ? ledger.fleet() : intake.fleet;
    sameHalls =
        old.getFromHall().equals(inventory.getFromHall())
            && old.getToHall().equals(inventory.getToHall());
    leftOut = new LeftOut(ledger, next, sameHalls);
    if (known && !isRepeat()) {
      check(ledger.fleet());
      if (ledger.format().atLeast(Format.V3)) {
        Conflicts.ofBudgets(ledger, next);
      }
      if (ledger.format().atLeast(Format.V3) && sameHalls) {
        new SplitCheck(ledger, next, leftOut, epochMs).ofFiles();
        Conflicts.ofGroups(ledger, next);
      }
    }
  }

  /** Its hosts are there at once, and its VMs' states after {@link #apply}. */
  Fleet next() {
    return next;
  }

  /** Whether it goes on with the same evacuation. */
  boolean keepsHalls() {
    return sameHalls;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isRepeat() {
    return ledger.hasInventory() && next == ledger.fleet();
  }

  private void check(Fleet old) throws Refusal {
    List<Attempt> underWay = OffHosts.underWay(ledger);
    if (!sameHalls
        && old.vmsLeft() == 0
        && !underWay.isEmpty()
        && ledger.format().atLeast(Format.V3)) {
      Attempt last = underWay.getFirst();
      String host = last.getDestinationSettled() ? last.getSource() : last.getDestination();
      throw new Refusal(
          "%s has yet to finish a move of %s; wait for it, start its agent, or, if it is off, say so with `waves resolve`"
              .formatted(host, last.getVm()));
    }
    if (!sameHalls && (old.vmsLeft() > 0 || !underWay.isEmpty())) {
      throw new Refusal(
          "VMs are still to move between %s and %s; wait for them or cancel them"
              .formatted(old.inventory().getFromHall(), old.inventory().getToHall()));
    }
    for (Attempt attempt : underWay) {
      requireKept(old, attempt.getSource());
      requireKept(old, attempt.getDestination());
    }
    if (ledger.format().atLeast(Format.V2)) {
      leftOut.requireBounded(old);
      for (String host : old.waysBack().keySet()) {
        if (old.findHost(host) != null && !ledger.agent(host).getOff()) {
          requireKept(old, host);
        }
      }
    }
    if (intake.keepsHostsOf(old.inventory())) {
      return;
    }
    for (Tracked tracked : old.all()) {
      if (tracked.due() || (tracked.present() && LeftOut.matters(tracked))) {
        requireKept(old, tracked.host().name());
      }
    }
  }

  private void requireKept(Fleet old, String host) throws Refusal {
    if (!intake.keeps(host, old.host(host).hall())) {
      throw new Refusal(
          "host %s holds VMs that have moved, or that a command named, so it must stay in the inventory, in %s"
              .formatted(host, old.host(host).hall()));
    }
  }

  /** Returns what the operator should be told of it, or nothing. */
  String apply(HostRecords hosts) {
    if (isRepeat()) {
      return "";
    }
    boolean goesOn = ledger.format().atLeast(Format.V3) && ledger.hasInventory() && sameHalls;
    String note =
        ledger.format().atLeast(Format.V3) && ledger.hasInventory()
            ? AddedHosts.cordon(ledger, next)
            : "";
    Fleet old = ledger.hasInventory() ? ledger.fleet() : new Fleet(Inventory.getDefaultInstance());
    if (opensRecord() && old.all().stream().anyMatch(vm -> vm.state().getAttempts() > 0)) {
      ledger.archive().close(ledger, epochMs);
    }
    List<String> changed = new ArrayList<>();
    List<Vm> vms = next.site().vms();
    int carried = 0;
    for (int place = 0; place < vms.size(); place++) {
      Vm vm = vms.get(place);
      Tracked known = old.find(vm.name(), carried);
      if (known != null) {
        carried++;
        next.put(
            place,
            isUnchanged(known, vm)
                ? known.state()
                : carry(known, vm).clearFound().clearNeverListed().build());
      }
      if (known == null
          || known.listed().host().isEmpty()
          || !known.group().equals(vm.affinityGroup())
          || (ledger.format().atLeast(Format.V2)
              && !known.host().name().equals(next.get(vm.name()).host().name()))) {
        changed.add(vm.name());
      }
      if (goesOn) {
        noteChange(known, next.get(vm.name()));
      }
    }
    if (ledger.hasInventory()) {
      ledger.withdrawn().replaceAll(leftOut::asWithdrawn);
    }
    if (carried < old.all().size()) {
      old.all().forEach(this::keepIfLeftOut);
    }
    if (goesOn) {
      changed.forEach(vm -> closeWayBackIfItMaySplit(old.find(vm), next.get(vm)));
    }
    if (!opensRecord()) {
      old.splits().forEach(next::putSplit);
    }
    if (sameHalls) {
      old.suspendedSplits().forEach(next::suspend);
    }
    next.reviewAll(epochMs);
    ledger.setFleet(next);
    Repairs.keepVmsOfAttempts(ledger);
    if (!sameHalls) {
      ledger.changeSettings(
          settings -> Emptying.forget(settings).setStagingAll(settings.getStagingAhead()));
      ledger.setClock(
          opensRecord()
              ? ledger.clock().forOtherHalls(epochMs)
              : new EvacuationClock(0, 0, 0, false));
    }
    if (opensRecord()) {
      ledger.history().clearUsage();
    }
    if (ledger.format().atLeast(Format.V3)) {
      changed.addAll(Emptying.followRacks(ledger));
      if (goesOn) {
        changed.addAll(Emptying.putInHall(old, next));
      }
      hosts.takeIn(old.inventory().getHostsCount() == 0 ? List.of() : changed);
    } else if (!old.all().isEmpty()) {
      changed.forEach(vm -> hosts.requestIfLeaving(next.get(vm)));
    }
    return note;
  }

  /** A VM that the files put on another host or in another group has no way back. */
  private void noteChange(@Nullable Tracked known, Tracked vm) {
    if (known == null
        || known.present() != vm.present()
        || !known.host().name().equals(vm.host().name())) {
      Newcomers.turnUp(next, vm.name(), known);
    } else if (!known.group().equals(vm.group())) {
      next.update(vm.name(), VmState.Builder::clearLeftHost);
    }
  }

  /**
   * A revert of a group's new member would split it, though no move of the group's did. The hosts
   * that the others left may have been called safe.
   */
  private void closeWayBackIfItMaySplit(@Nullable Tracked known, Tracked vm) {
    if (known != null
        && !known.group().equals(vm.group())
        && Requests.mayBeReverted(ledger, vm.name())) {
      next.members(vm.group()).forEach(mate -> next.update(mate, VmState.Builder::clearLeftHost));
    }
  }

  /** Other halls make another evacuation, with a record of its own. Format 1 had one for all. */
  private boolean opensRecord() {
    return !sameHalls && ledger.format().atLeast(Format.V2);
  }

  private void keepIfLeftOut(Tracked known) {
    if (leftOut.keeps(known)) {
      Tracked kept = leftOut.asKept(known);
      // To leave a VM out of the files is the operator's word that it is not there.
      VmState.Builder state = carry(kept, kept.listed()).clearMissing();
      next.add(kept.listed(), state.setFound(Inventories.encode(kept.listed())).build());
    } else if (leftOut.withdraws(known)) {
      ledger.withdrawn().add(Inventories.encode(leftOut.asKept(known).listed()));
    }
  }

  /** Most VMs, for which {@link #carry} would only copy the state. */
  private boolean isUnchanged(Tracked known, Vm vm) {
    return sameHalls
        && !known.state().hasFound()
        && vm.host().equals(known.listed().host())
        && vm.host().equals(known.state().getHost());
  }

  /** Whether only earlier files put it where the ledger has it, whatever was tried there. */
  private boolean isMisplaced(Tracked known, Vm vm) {
    return ledger.format().atLeast(Format.V2)
        && !known.seen()
        && !known.host().name().equals(vm.host())
        && next.find(vm.name()) != null
        && Census.isAtRest(ledger, vm.name(), known.host().name());
  }

  /**
   * Whether an inventory has dropped its host, so that the files must say where it is. They say
   * nothing of a VM that is gone if they leave it out, or go on listing it on a host that it had
   * left.
   */
  private boolean needsAHost(Tracked known, Vm vm) {
    boolean dropped = next.findHost(known.host().name()) == null;
    if (known.present() || !ledger.format().atLeast(Format.V2)) {
      return dropped;
    }
    return (dropped || ledger.fleet().findHost(known.host().name()) == null)
        && next.find(vm.name()) != null
        && (known.state().hasFound() || !vm.host().equals(known.listed().host()));
  }

  /**
   * A hypervisor's word outranks the files. If the VM has really gone elsewhere, the agents will
   * say so.
   */
  private boolean isListedByItsHost(Tracked known) {
    return ledger.format().atLeast(Format.V2) && known.present() && known.seen();
  }

  /** Whether the files now put in the other hall a VM that was seen in the hall being emptied. */
  private boolean hasLeftCold(Tracked known, Vm vm) {
    return ledger.format().atLeast(Format.V2)
        && known.seen()
        && next.findHost(vm.host()) instanceof Host host
        && host.hall().equals(next.inventory().getToHall());
  }

  private VmState.Builder carry(Tracked known, Vm vm) {
    VmState.Builder state = known.state().toBuilder();
    boolean corrected =
        (!LeftOut.wasTried(known.state())
                && !isListedByItsHost(known)
                && !vm.host().equals(known.listed().host()))
            || isMisplaced(known, vm);
    if (corrected || needsAHost(known, vm)) {
      state
          .setHost(vm.host())
          .setHome(hasLeftCold(known, vm) ? state.getHome() : vm.host())
          .clearGone()
          .clearMissing()
          .clearSeen();
    }
    if (ledger.format().atLeast(Format.V3)
        && next.findHost(state.getHost()) == null
        && !known.pending()) {
      // Without its host, nothing would show that its request was met.
      state.clearGoalHall();
    }
    if (opensRecord()) {
      state
          .setTriedEarlier(LeftOut.wasTried(known.state()))
          .setSeen(state.getSeen() || (!corrected && known.seen()))
          .clearCalledOff()
          .clearEmptiedHosts()
          .clearTurnedUp()
          .clearThirdHall()
          .clearUnlanded()
          .clearWindowsFromEpochMs()
          .clearLeftHost()
          .clearFirstHost()
          .clearOriginalHost()
          .clearPublished()
          .clearPriority()
          .clearAttempts()
          .clearStartedEpochMs()
          .clearSwitchedEpochMs()
          .clearEarlierSwitchedEpochMs()
          .clearSentBytes()
          .clearWireBytes()
          .clearThrottleS()
          .clearPauseS()
          .clearPauseUnknown()
          .clearCopyUndercounted()
          .clearFinalCopyS()
          .clearLastFailure();
    }
    if (sameHalls) {
      return state;
    }
    boolean owedHome = isOwedItsHome(known, state.getHost());
    return state
        .clearGoalHall()
        .clearCancelled()
        .setOwedHome(owedHome)
        .setHome(owedHome ? known.state().getOriginalHost() : state.getHost());
  }

  /**
   * A VM that a way back has not yet taken home still belongs there, if the halls are turned again.
   */
  private boolean isOwedItsHome(Tracked known, String host) {
    String original = known.state().getOriginalHost();
    boolean dropped =
        !original.isEmpty()
            && next.findHost(original) == null
            && next.inventory().getFromHall().equals(ledger.fleet().inventory().getToHall());
    return ledger.format().atLeast(Format.V3)
        && (dropped || next.isBeingEmptied(original))
        && !next.isBeingEmptied(host);
  }
}
