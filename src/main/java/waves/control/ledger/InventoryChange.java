package waves.control.ledger;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Standing;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.Journey;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.RequestedVm;
import waves.site.Vm;

/**
 * Takes new files into the declared table. It visits only the VMs whose row or host has changed,
 * unless the files name other halls and so begin the next evacuation.
 */
final class InventoryChange {
  private final Ledger ledger;
  private final Fleet fleet;
  private final Difference change;
  private final SiteIndex next;
  private final long epochMs;

  /** Whether the same evacuation goes on. */
  private final boolean goesOn;

  /** Checks the inventory, and changes nothing until {@link #apply}. */
  InventoryChange(Ledger ledger, InventoryIntake intake, long epochMs) throws Refusal {
    this(ledger, intake, false, epochMs);
  }

  /** With {@code begins}, it begins the next evacuation even if the halls are the same. */
  InventoryChange(Ledger ledger, InventoryIntake intake, boolean begins, long epochMs)
      throws Refusal {
    this.ledger = ledger;
    this.epochMs = epochMs;
    fleet = ledger.fleet();
    change = intake.from(fleet.files());
    next = change.next();
    goesOn = change.keepsHalls() && !begins;
    if (!change.isNone() || begins) {
      new InventoryCheck(ledger, change, goesOn, epochMs).run();
    }
  }

  boolean goesOn() {
    return goesOn;
  }

  Difference difference() {
    return change;
  }

  /** Returns what the operator should be told of it, or nothing. */
  String apply(HostEntries hosts) {
    var told = new EventEntries(ledger, epochMs);
    if (change.isNone() && goesOn) {
      return "";
    }
    String note = AddedHosts.cordon(ledger, change);
    change.hosts().forEach(host -> hosts.noteDropped(host, change));
    SequencedMap<String, Optional<VmState>> before = affected();
    ledger.keepEmptied();
    if (!goesOn) {
      closeEvacuation();
    }
    declare(before);
    List<String> newcomers = new ArrayList<>();
    List<String> joined = new ArrayList<>();
    Set<String> groups = new TreeSet<>();
    before.forEach((name, old) -> {
      old.ifPresent(vm -> groups.add(vm.group()));
      if (fleet.find(name) instanceof VmState vm) {
        groups.add(vm.group());
        if (!vm.group().equals(old.map(VmState::group).orElse(""))) {
          joined.add(name);
        }
        if (goesOn ? settleIn(old.orElse(null), vm) : sharesRequests(old.orElse(null), vm)) {
          newcomers.add(name);
        }
      }
    });
    for (String group : groups) {
      if (!goesOn) {
        fleet.groups().update(group, null);
      }
      fleet.groups().review(group, epochMs);
    }
    fleet.followScopes();
    var movesBack = new MovesBack(ledger);
    movesBack.noteJoined(joined);
    hosts.takeIn(newcomers);
    groups.stream()
        .filter(fleet.groups()::isFollowing)
        .forEach(group -> movesBack.rejoin(group, epochMs));
    before.forEach((name, old) -> told.ofFiles(old.orElse(null), fleet.find(name)));
    return note;
  }

  /** By name, the VMs that the files may change, as the ledger has them until then. */
  private SequencedMap<String, Optional<VmState>> affected() {
    SequencedMap<String, Optional<VmState>> vms = new LinkedHashMap<>();
    Stream.of(
            change.rows().stream(),
            fleet.index().offRow.stream(),
            goesOn
                ? change.hosts().stream().flatMap(h -> fleet.allOn(h).stream()).map(VmState::name)
                : fleet.all().stream().map(VmState::name))
        .flatMap(names -> names)
        .forEach(name -> vms.putIfAbsent(name, Optional.ofNullable(fleet.find(name))));
    return vms;
  }

  /** The next evacuation has a record and a clock of its own. */
  private void closeEvacuation() {
    if (fleet.all().stream().anyMatch(vm -> vm.journey().getAttempts() > 0)) {
      ledger.archive().close(epochMs);
    }
    ledger.history().clearUsage();
    if (!next.fromHall().equals(change.old().fromHall())) {
      ledger.transfers().setPreparingSince(0);
    }
    new ShutOffVms(ledger).forgetEvacuation();
    fleet.scopes().stopEmptying();
    ledger.endStaging();
    ledger.setClock(ledger.clock().forOtherHalls(epochMs));
  }

  private void declare(Map<String, Optional<VmState>> before) {
    var leftOut = new LeftOut(ledger, next);
    Map<String, Vm> rows = new LinkedHashMap<>();
    List<VmState> leaving = new ArrayList<>();
    before.forEach((name, old) -> {
      if (next.row(name) instanceof Vm row) {
        rows.put(name, row);
      } else if (leftOut.keeps(old.orElseThrow())) {
        rows.put(name, leftOut.row(old.orElseThrow()));
      } else {
        leaving.add(old.orElseThrow());
      }
    });
    ledger.withdrawn().replaceAll(leftOut::tightened);
    leftOut.forget(leaving);
    ledger.setFiles(next);
    rows.forEach((name, row) -> {
      if (fleet.find(name) instanceof VmState known) {
        redeclare(known, row);
      } else {
        ledger.withdrawn().take(name);
        fleet.declare(row, Source.FILES);
      }
    });
  }

  private void redeclare(VmState known, Vm row) {
    Source source = known.inFiles() ? Source.EARLIER_FILES : known.declared().getSource();
    ObservedVm.Builder observed = known.observed().toBuilder().setId(known.id());
    RequestedVm.Builder request = known.request().toBuilder();
    boolean hasHost = next.findHost(known.host().name()) != null;
    boolean listed = next.row(known.name()) != null;
    observed.setHost(known.host().name());
    if (listed && filesKnowBetter(known, row)) {
      // If it is now in the other hall, it was moved cold, and a return takes it home.
      boolean leftCold = known.seen() && next.toHalls().contains(next.host(row.host()).hall());
      if (known.observed().getShutOff().getSaved() && !row.host().equals(known.host().name())) {
        new DefinitionCensus(ledger).keep(known);
      }
      observed.setHost(row.host()).clearPresence().clearAwaitedUntilEpochMs();
      observed
          .setSeen(known.switchedEpochMs() != 0)
          .setPresumed(true)
          .clearProvedInEra()
          .clearLeft();
      observed.getJourneyBuilder().setHome(leftCold ? known.home() : "");
    } else if (!listed && (known.missing() || !hasHost) && !known.stranded()) {
      // To leave a VM out is the operator's word that it is not there. But files cannot drop a dead
      // host and keep its shut-off VMs, whose disks may still be wanted.
      observed.setPresence(Presence.GONE).clearAwaitedUntilEpochMs();
    }
    if (known.listed().isOtherThan(row.uuid())) {
      // Limits that were allowed for one guest may harm another. An exclusion or a cancel cannot.
      request.clearMaxDowntimeS().clearMaxThrottle();
    }
    if (!goesOn) {
      // The rows of the VMs that took no part stay as they are, and so out of the log.
      Journey journey = nextJourney(known, observed.getHost());
      if (!journey.equals(known.journey())) {
        observed.setJourney(journey);
      }
      observed.clearUnlanded();
      request.clearEvacuation();
    } else if (next.findHost(observed.getHost()) == null && known.standing() == Standing.MET) {
      // Without its host, nothing would show that its request was met.
      request.getEvacuationBuilder().clearRequest();
    }
    fleet.declare(
        known.id(), row, listed ? Source.FILES : source, observed.build(), request.build());
  }

  /**
   * Whether the row says where the VM is. A hypervisor's word outranks it: if the VM has really
   * gone elsewhere, the agents will say so. And a row that goes on naming a host that its VM has
   * left says nothing.
   */
  private boolean filesKnowBetter(VmState known, Vm row) {
    String owner = known.host().name();
    boolean isNews = !row.host().equals(known.listed().host());
    // A stranded VM keeps its row while its host is dropped, so the host's word still counts after.
    boolean dropped =
        next.findHost(owner) == null || (change.old().findHost(owner) == null && !known.stranded());
    return (dropped && (known.present() || isNews || !known.inFiles()))
        || (isNews && !known.observed().getTried() && !(known.present() && known.seen()))
        || (!known.seen()
            && !owner.equals(row.host())
            && ListingCheck.isAtRest(ledger, row.name(), owner));
  }

  private boolean changesOnlyTargets() {
    return !change.keepsHalls() && next.fromHall().equals(change.old().fromHall());
  }

  /** A VM that no return has yet taken home still belongs there, if the halls change again. */
  private Journey nextJourney(VmState known, String owner) {
    String original =
        changesOnlyTargets() && !known.evacuation().hasHome()
            ? known.home()
            : known.evacuation().getHome();
    boolean dropped =
        !original.isEmpty()
            && next.findHost(original) == null
            && next.fromHall().equals(change.old().toHall());
    return (dropped || next.isBeingEmptied(original)) && !next.isBeingEmptied(owner)
        ? Journey.newBuilder().setOwedHome(true).setHome(original).build()
        : Journey.getDefaultInstance();
  }

  /** Exclusions and the moves that undo a drain's outlast an evacuation, and bind new mates too. */
  private boolean sharesRequests(@Nullable VmState old, VmState vm) {
    return vm.hasMove() || !vm.group().equals(old == null ? "" : old.group());
  }

  /**
   * A VM that the files put on another host or in another group has no way back. Returns whether it
   * may now belong to another drain.
   */
  private boolean settleIn(@Nullable VmState old, VmState vm) {
    boolean turnsUp =
        old == null || old.present() != vm.present() || !old.vm().host().equals(vm.vm().host());
    boolean regrouped = old != null && !old.group().equals(vm.group());
    if (turnsUp) {
      NewcomerVms.turnUp(fleet, vm.name(), old);
    }
    if (regrouped && ledger.attempts().mayRevert(vm.name())) {
      // That would split the group, whose hosts may have been called safe since it left them.
      fleet.groups().closeWayBack(vm.group());
    }
    if (regrouped) {
      fleet.changeJourney(vm.name(), Journey.Builder::clearLeftHost);
    }
    return old == null
        || regrouped
        || (turnsUp && vm.present())
        || fleet.scopes().emptying(old.host()) < fleet.scopes().emptying(vm.host());
  }
}
