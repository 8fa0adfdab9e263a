package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.function.Supplier;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.CloudChanges;
import waves.control.proto.DeclaredTable;
import waves.control.proto.DeclaredVm;
import waves.control.proto.ObservedTable;
import waves.control.proto.ObservedVm;
import waves.control.proto.RequestedTable;
import waves.control.proto.RequestedVm;
import waves.control.proto.Snapshot;
import waves.control.proto.SplitState;

/** A whole ledger as one message, and back. */
public final class LedgerSnapshots {
  private LedgerSnapshots() {}

  public static Snapshot take(Ledger ledger) {
    return begin(ledger).get();
  }

  /** The ledger as it is now. What costs a step for each VM is left for any thread to do later. */
  public static Supplier<Snapshot> begin(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    var declared =
        DeclaredTable.newBuilder()
            .addAllWithdrawn(ledger.withdrawn().all())
            .setLastVmId(fleet.lastId());
    ledger.ruleEdits().save(declared);
    CloudChanges cloud = fleet.cloud().all();
    if (!cloud.equals(CloudChanges.getDefaultInstance())) {
      declared.setCloud(cloud);
    }
    var observed =
        ObservedTable.newBuilder()
            .addAllAgents(ledger.agents())
            .addAllSplits(fleet.groups().open())
            .putAllExcessBytes(ledger.excessBytes());
    var requested =
        RequestedTable.newBuilder()
            .addAllRequests(fleet.requests().all())
            .setLastRequestId(fleet.requests().lastId())
            .setEvacuationPaused(fleet.evacuationPaused())
            .addAllKeptEmpty(fleet.scopes().keptEmpty())
            .setOpenUntilStart(fleet.scopes().openUntilStart())
            .setBeforeStart(fleet.hostDrains().beforeStart.get())
            .setSettings(ledger.settings());
    Snapshot rest =
        Snapshot.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setDeclared(declared)
            .setObserved(observed)
            .setRequested(requested)
            .setDiskTable(ledger.transfers().save())
            .addAllAttempts(ledger.attempts().all())
            .setLastAttempt(ledger.attempts().lastId())
            .addAllAllowances(ledger.attempts().allAllowances())
            .addAllActions(ledger.history().actions())
            .addAllRetiredIds(ledger.history().retired().save())
            .addAllUsage(ledger.history().usageToSave())
            .addAllDrainUsage(ledger.history().drainUsage().points())
            .addAllPast(ledger.archive().records())
            .setEvents(ledger.events().save())
            .setEra(ledger.era())
            .putAllHostKeys(ledger.hostKeys().all())
            .setBookings(ledger.bookings().save())
            .build();
    SiteIndex files = fleet.files();
    VmTable vms = fleet.copyOfAll();
    return () -> completed(rest.toBuilder(), files, vms);
  }

  private static Snapshot completed(Snapshot.Builder whole, SiteIndex files, VmTable vms) {
    if (!files.equals(SiteIndex.NONE)) {
      whole.getDeclaredBuilder().setInventory(files.inventory()).setFilesNumber(files.number());
    }
    for (VmState vm : vms) {
      whole.getDeclaredBuilder().addVms(vm.declared());
      if (vm.observed().getId() != 0) {
        whole.getObservedBuilder().addVms(vm.observed());
      }
      if (vm.request().getId() != 0) {
        whole.getRequestedBuilder().addVms(vm.request());
      }
    }
    return whole.build();
  }

  /** Only what a plan needs. Any reader of the API may see it. */
  public static Snapshot forPlanning(Snapshot whole) {
    Snapshot.Builder part =
        whole.toBuilder().clearPast().clearEvents().clearActions().clearUsage().clearEra();
    part.clearRetiredIds()
        .clearDrainUsage()
        .clearHostKeys()
        .getRequestedBuilder()
        .getSettingsBuilder()
        .clearRevokedEpochMs();
    part.getObservedBuilder()
        .getAgentsBuilderList()
        .forEach(agent -> agent.clearNonce().clearAddresses());
    return part.build();
  }

  public static Ledger restore(Snapshot in) {
    Ledger.requireFormat(in.getVersion(), "snapshot");
    Ledger ledger = new Ledger();
    if (in.getDeclared().hasCloud()) {
      ledger.fleet().cloud().apply(in.getDeclared().getCloud());
    }
    if (in.getDeclared().hasInventory()) {
      ledger.setFiles(
          new SiteIndex(
              Inventories.decode(in.getDeclared().getInventory()),
              in.getDeclared().getFilesNumber()));
      restoreVms(in, ledger.fleet());
    }
    in.getDeclared().getWithdrawnList().forEach(ledger.withdrawn()::add);
    ledger.ruleEdits().restore(in.getDeclared());
    in.getObserved().getAgentsList().forEach(ledger::putAgent);
    in.getObserved().getExcessBytesMap().forEach(ledger::setExcessBytes);
    ledger.changeSettings(settings -> settings.mergeFrom(in.getRequested().getSettings()));
    ledger.followDrains();
    in.getAttemptsList().forEach(ledger.attempts()::put);
    ledger.attempts().setLastId(in.getLastAttempt());
    in.getAllowancesList().forEach(ledger.attempts()::allow);
    in.getActionsList().forEach(ledger.history()::add);
    ledger.history().retired().restore(in.getRetiredIdsList());
    in.getUsageList().forEach(point -> ledger.history().add(point, false));
    in.getDrainUsageList().forEach(ledger.history().drainUsage()::add);
    ledger.events().restore(in.getEvents());
    ledger.setEra(in.getEra());
    in.getHostKeysMap().forEach(ledger.hostKeys()::shown);
    ledger.transfers().restore(in.getDiskTable());
    ledger.bookings().restore(in.getBookings());
    in.getPastList().forEach(ledger.archive()::add);
    ledger.forgetNotes();
    return ledger;
  }

  private static void restoreVms(Snapshot in, Fleet fleet) {
    RequestedTable requests = in.getRequested();
    fleet.requests().restore(requests.getRequestsList(), requests.getLastRequestId());
    fleet.hostDrains().beforeStart.set(requests.getBeforeStart());
    fleet.scopes().paused.set(requests.getEvacuationPaused());
    fleet.scopes().keepEmpty(requests.getKeptEmptyList());
    fleet.scopes().setOpenUntilStart(requests.getOpenUntilStart());
    fleet.followScopes();
    fleet.setLastId(in.getDeclared().getLastVmId());
    var observed = Maps.uniqueIndex(in.getObserved().getVmsList(), ObservedVm::getId);
    var requested = Maps.uniqueIndex(requests.getVmsList(), RequestedVm::getId);
    for (DeclaredVm vm : in.getDeclared().getVmsList()) {
      fleet.declare(
          vm.getId(),
          fleet.ownRow(vm),
          vm.getSource(),
          requireNonNullElse(observed.get(vm.getId()), ObservedVm.getDefaultInstance()),
          requireNonNullElse(requested.get(vm.getId()), RequestedVm.getDefaultInstance()));
    }
    var splits = Maps.uniqueIndex(in.getObserved().getSplitsList(), SplitState::getGroup);
    for (String group : List.copyOf(fleet.index().members.keySet())) {
      fleet.groups().update(group, splits.get(group));
    }
    fleet.groups().takeGoalsChanged();
    fleet.requests().dropUnused();
  }
}
