package waves.control.ledger;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.VmSpec;
import waves.site.Host;
import waves.site.Limits;

/**
 * Applies the coming and going of VMs, by one rule. A VM that is not seen to run keeps its room,
 * its placement rules and its place in its group, until it is seen elsewhere, the operator says
 * that it is gone, or its time is up. A VM that was never seen has no time limit, nor has a spread
 * group's distance.
 */
record Presences(Ledger ledger, EventEntries told, long epochMs) {
  /** How long a VM that has ended may only be rebooting. */
  static final long REBOOT_MS = 120_000;

  void agentRestarted(String host) {
    Fleet fleet = ledger.fleet();
    fleet.get(fleet.residents(host)).stream()
        .filter(VmState::seen)
        .forEach(vm -> setUnwatched(vm.name(), true));
  }

  /** The host's present agent lists these VMs. */
  void listed(String host, List<String> vms) {
    Fleet fleet = ledger.fleet();
    vms.stream()
        .filter(vm -> fleet.residents(host).contains(vm) && fleet.get(vm).unwatched())
        .forEach(vm -> setUnwatched(vm, false));
  }

  /** Its group follows, since a pause holds a split group unless it is seen in both halls. */
  private void setUnwatched(String vm, boolean unwatched) {
    Fleet fleet = ledger.fleet();
    fleet.observe(vm, row -> row.setUnwatched(unwatched));
    fleet.groups().followRequests(fleet.get(vm).group());
  }

  /** Whether a VM that has stopped did so out of its agent's sight, or soon after a switchover. */
  boolean mayHaveCrashed(VmState vm) {
    long switchedMs = vm.switchedEpochMs();
    return vm.unwatched() || (switchedMs != 0 && epochMs - switchedMs < REBOOT_MS);
  }

  /** A shut-off VM is no longer one to move. It is not rebooting, so nothing waits for it. */
  void release(VmState vm, String reason) {
    Dropouts.note(ledger, vm, epochMs);
    new DefinitionCensus(ledger).keep(vm);
    ledger
        .fleet()
        .observe(
            vm.name(), row -> row.setPresence(Presence.GONE).setMayRestart(true).clearUnwatched());
    noteIfLeft(vm);
    told.ofVm(Kind.GONE, vm.name(), reason);
    ledger.fleet().groups().review(vm.group(), epochMs);
    ledger.reviseForChurn();
  }

  private void noteIfLeft(VmState vm) {
    if (new ShutOffVms(ledger).isLeft(ledger.fleet().get(vm.name()))) {
      ledger.fleet().observe(vm.name(), row -> row.setLeft(true).setShutOff(row.getShutOff()));
    }
  }

  /** Its host does not list it. */
  void vanished(VmState vm) {
    String host = vm.host().name();
    boolean defined = ledger.agent(host).getShutOffList().contains(vm.name());
    if (defined && (vm.shutOff() || !vm.seen())) {
      release(vm, "it stays shut off on " + host);
      return;
    } else if (vm.shutOff() && vm.seen()) {
      // Tools change a definition by removing it and making it anew, so it is awaited like a
      // reboot.
      lose(vm, Presence.GONE, true);
      told.ofVm(Kind.GONE, vm.name(), host + " no longer defines it");
      ledger.fleet().groups().review(vm.group(), epochMs);
      return;
    }
    NewcomerVms.noteStop(ledger.fleet(), vm);
    boolean lost = mayHaveCrashed(vm);
    if (vm.unwatched()) {
      noteDeath(vm);
    }
    lose(vm, lost ? Presence.LOST : vm.seen() ? Presence.GONE : Presence.UNKNOWN, true);
    if (!lost) {
      noteIfLeft(vm);
    }
    told.ofVm(Kind.GONE, vm.name(), vm.host().name() + " does not run it");
    ledger.fleet().groups().review(vm.group(), epochMs);
    followCloud(ledger.fleet().get(vm.name()));
  }

  /** A VM that its host does not run is gone, if its cloud says why. */
  void followCloud(VmState vm) {
    CloudRows cloud = ledger.fleet().cloud();
    if (!vm.present()
        && (!vm.deleted() || vm.observed().getMayRestart())
        && cloud.explainsAbsence(vm)) {
      // The wait ends with the next entry, which forgets the VM unless something still needs it.
      ledger
          .fleet()
          .observe(
              vm.name(),
              row ->
                  row.setPresence(Presence.GONE).setAwaitedUntilEpochMs(epochMs).clearMayRestart());
      ledger.fleet().groups().review(vm.group(), epochMs);
    }
  }

  /** The operator says that its host is off. */
  void poweredOff(VmState vm) {
    if (vm.present()) {
      noteDeath(vm);
    }
    lose(vm, vm.present() || vm.missing() ? Presence.LOST : vm.observed().getPresence(), false);
    if (vm.present()) {
      told.ofVm(Kind.GONE, vm.name(), vm.host().name() + " was declared off");
    }
    ledger.fleet().groups().review(vm.group(), epochMs);
  }

  /** Puts a VM that has died with its host in the record of each drain that was to move it. */
  private void noteDeath(VmState vm) {
    Fleet fleet = ledger.fleet();
    Journeys.lose(
        fleet,
        vm.name(),
        Stream.concat(vm.drains().stream(), fleet.hostDrains().awaiting(vm.host().name()).stream())
            .distinct()
            .toList());
  }

  /** A crossing group counts the VM where it last ran for the rest of {@code max_split_s}, too. */
  void lose(VmState vm, Presence presence, boolean mayReboot) {
    Dropouts.note(ledger, vm, epochMs);
    long untilEpochMs = mayReboot ? epochMs + REBOOT_MS : 0;
    Splits groups = ledger.fleet().groups();
    GroupState group = groups.of(vm.group());
    boolean crossing = group.isCrossing() && Splits.takesPart(vm);
    long untilMs =
        crossing
            ? Math.max(untilEpochMs, groups.endsEpochMs(requireNonNull(group.split())))
            : untilEpochMs;
    Fleet fleet = ledger.fleet();
    fleet.observe(
        vm.name(),
        row -> {
          row.setPresence(presence).setAwaitedUntilEpochMs(untilMs > epochMs ? untilMs : 0);
          row.setMayRestart(mayReboot);
          row.clearProgramOwed().clearProgramFailure().clearUnwatched();
          row.getJourneyBuilder().setLeftHost(crossing ? vm.leftHost() : "");
        });
    ledger.reviseForChurn();
  }

  /** Takes the operator's word that a VM which is not seen to run does not. */
  void confirmGone(VmState vm) throws Refusal {
    if (vm.present()) {
      throw new Refusal(
          "%s is not unknown; if it has ended, the agent of %s will say so"
              .formatted(vm.name(), vm.host().name()));
    }
    Fleet fleet = ledger.fleet();
    fleet.observe(
        vm.name(),
        row ->
            row.setPresence(Presence.GONE)
                .clearAwaitedUntilEpochMs()
                .clearMayRestart()
                .clearLeft());
    new DefinitionCensus(ledger).giveUp(vm);
    fleet.groups().review(vm.group(), epochMs);
  }

  /** Ends the waits whose time is up. A VM of which nothing more is to be known is forgotten. */
  void expire() {
    Fleet fleet = ledger.fleet();
    while (fleet.hasSpentWait(epochMs)) {
      String name = fleet.index().awaited.values().iterator().next();
      fleet.observe(name, ObservedVm.Builder::clearAwaitedUntilEpochMs);
      VmState vm = fleet.get(name);
      var leftOut = new LeftOut(ledger, fleet.files());
      if (vm.deleted() && !vm.inFiles() && !leftOut.keeps(vm)) {
        leftOut.forget(List.of(vm));
      }
      fleet.groups().review(vm.group(), epochMs);
      ledger.reviseForChurn();
    }
  }

  /** A host runs a guest that the ledger has nowhere. */
  void found(Guest guest, Host host) {
    Fleet fleet = ledger.fleet();
    VmState before = fleet.find(guest.getVm());
    if (before == null) {
      discover(guest, host);
    }
    boolean stopped =
        guest.getState() != GuestState.RUNNING
            && before != null
            && !before.host().name().equals(host.name());
    // Only wrong files ever had a VM that was never seen anywhere else.
    String home = before == null || before.missing() ? host.name() : before.home();
    fleet.observe(
        guest.getVm(),
        row ->
            row.setHost(host.name())
                .setSeen(true)
                .clearPresumed()
                .setFoundStopped(stopped)
                .getJourneyBuilder()
                .setHome(home));
    boolean elsewhere = before != null && !before.host().name().equals(host.name());
    boolean namesake = before != null && Namesakes.isOther(before, guest);
    if (before != null && elsewhere && (namesake || before.observed().getShutOff().getSaved())) {
      new DefinitionCensus(ledger).keep(before);
    }
    fleet.observe(
        guest.getVm(),
        row -> {
          if (guest.getState() == GuestState.RUNNING) {
            Powers.note(row, guest);
          }
          if (Proofs.runs(guest) && !namesake) {
            new Proofs(ledger).give(row);
          } else if (elsewhere || namesake) {
            row.clearProvedInEra();
          }
        });
    noteDisks(guest);
    restore(guest.getVm(), before);
  }

  /**
   * Follows {@link #found} for a guest that its new host was running before it could have been
   * booted again: beside its row, or at the first listing of an era. If the VM had then gone from
   * its old host, it has moved in a lost part of the log, and is no new boot.
   */
  void foundRunningOn(VmState before, Host host) {
    if (before.observed().getPresence() == Presence.LOST
        && ledger.era().getNumber() != 0
        && !new Proofs(ledger).hasProof(before)
        && !before.host().name().equals(host.name())
        && !ledger.agent(before.host().name()).getOff()) {
      ledger.fleet().observe(before.name(), ObservedVm.Builder::clearProcessHash);
      Journeys.movedUnlogged(ledger.fleet(), before, host.name(), epochMs);
    }
  }

  void noteDisks(Guest guest) {
    ledger
        .fleet()
        .observe(
            guest.getVm(),
            row -> {
              row.clearDiskServers().addAllDiskServers(guest.getDiskServersList());
              if (guest.hasStorage()) {
                row.setStorage(guest.getStorage());
              }
            });
  }

  /** The VM is present again on the host that the ledger has for it. */
  void restore(String vm, @Nullable VmState before) {
    Fleet fleet = ledger.fleet();
    fleet.observe(
        vm, row -> row.setPresence(Presence.PRESENT).clearAwaitedUntilEpochMs().clearLeft());
    told.ofVm(Kind.FOUND, vm, "");
    NewcomerVms.turnUp(fleet, vm, before);
    fleet.groups().review(fleet.get(vm).group(), epochMs);
    ledger.reviseForChurn();
  }

  private void discover(Guest guest, Host host) {
    Limits limits = ledger.fleet().site().limits();
    VmSpec earlier = ledger.withdrawn().take(guest.getVm());
    VmSpec.Builder row =
        earlier != null
            ? earlier.toBuilder()
            : VmSpec.newBuilder()
                .setMaxDowntimeS(limits.maxDowntimeS())
                .setMaxThrottle(limits.maxThrottle());
    row.setName(guest.getVm())
        .setHost(host.name())
        .setMemoryBytes(guest.getMemoryBytes())
        .setVcpus(guest.getVcpus());
    ledger
        .fleet()
        .declare(
            Inventories.decode(row.build()), earlier != null ? Source.EARLIER_FILES : Source.AGENT);
  }
}
