package waves.released.format5;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import waves.released.format5.proto.AgentState;
import waves.released.format5.proto.HostDrain;
import waves.released.format5.proto.HostSetAside;
import waves.released.format5.proto.ObservedVm;
import waves.released.format5.proto.Reply;
import waves.released.format5.proto.RequestedVm;
import waves.released.format5.proto.Snapshot;

/**
 * Fills in what format 5 keeps and format 4 did not. It goes by the old ledger alone, so every
 * replica gets the same.
 */
public final class Upgrade {
  private final Ledger old;

  private Upgrade(Ledger old) {
    this.old = old;
  }

  /** A copy in today's format, or the ledger itself if it has that already. */
  public static Ledger of(Ledger ledger) {
    return ledger.isFormat4() ? Snapshots.restore(new Upgrade(ledger).snapshot()) : ledger;
  }

  private Snapshot snapshot() {
    Snapshot.Builder next = Snapshots.take(old).toBuilder().setVersion(Ledger.FORMAT_VERSION);
    next.getRequestedBuilder().getHostDrainsBuilderList().forEach(this::fillEmptied);
    next.getRequestedBuilder().getHostDrainsBuilderList().forEach(Upgrade::fillPauses);
    next.getRequestedBuilder()
        .getDrainsBuilderList()
        .forEach(drain -> drain.setEvacuates(drain.hasEmpties()));
    next.getObservedBuilder().getAgentsBuilderList().forEach(this::fillOffAddress);
    old.agents().forEach(agent -> next.putHostKeys(agent.getHost(), ByteString.EMPTY));
    // A number may stand for the images of several VMs, so those deletions must be asked again.
    next.getDiskTableBuilder()
        .getSetAsideBuilderList()
        .forEach(HostSetAside.Builder::clearDeleting);
    next.getRequestedBuilder()
        .getHostDrainsBuilderList()
        .forEach(drain -> DrainCommands.fixReach(drain, old.fleet().files()));
    Map<Long, VmState> vms = Maps.uniqueIndex(old.fleet().all(), VmState::id);
    next.getObservedBuilder()
        .getVmsBuilderList()
        .forEach(row -> fillDrainedFrom(row, requireNonNull(vms.get(row.getId()))));
    next.getRequestedBuilder()
        .getVmsBuilderList()
        .forEach(row -> fillUndo(row, requireNonNull(vms.get(row.getId()))));
    if (mayHaveLostACancel()) {
      for (RequestedVm.Builder row : next.getRequestedBuilder().getVmsBuilderList()) {
        VmState vm = requireNonNull(vms.get(row.getId()));
        if (vm.excluded() && vm.pending() && vm.assignment().hasOriginalHost()) {
          row.getAssignmentBuilder().setCancelled(true);
        }
      }
    }
    if (isReturningUnswapped()) {
      for (RequestedVm.Builder row : next.getRequestedBuilder().getVmsBuilderList()) {
        VmState vm = requireNonNull(vms.get(row.getId()));
        if (vm.askedHall().equals(old.fleet().files().fromHall())) {
          row.getAssignmentBuilder().setOriginalHost(vm.home());
        }
      }
    }
    if (old.isBetweenEvacuations()) {
      next.getRequestedBuilder()
          .getSettingsBuilder()
          .addAllStagingGroupsAhead(old.settings().getStagingGroupsList());
    }
    return next.build();
  }

  /**
   * Format 2, which had no events, left no trace of a cancel on an excluded VM that was to return.
   * One whose line the history has cut short may have named any such VM, which is therefore shown
   * as cancelled, and not moved on a guess.
   */
  private boolean mayHaveLostACancel() {
    return List.copyOf(old.history().actions()).reversed().stream()
        .filter(action -> action.getReply().getResult() == Reply.Result.ACCEPTED)
        .takeWhile(action -> !action.getKind().equals("evacuate"))
        .anyMatch(action ->
            action.getKind().equals("cancel")
                && action.getDetail().endsWith("...")
                && !old.events().reachesBackTo(action.getReply().getEpochMs()));
  }

  /** Only the history told a return from several halls from other moves back. */
  private boolean isReturningUnswapped() {
    return old.fleet().files().toHalls().size() > 1
        && Streams.findLast(
                old.history().actions().stream()
                    .filter(action ->
                        action.getKind().equals("evacuate")
                            && action.getReply().getResult() == Reply.Result.ACCEPTED))
            .filter(action ->
                action.getDetail().startsWith("return") && old.clock().acknowledgedEpochMs() != 0)
            .isPresent();
  }

  private void fillDrainedFrom(ObservedVm.Builder row, VmState vm) {
    if (Format4.wasLastDrained(vm)) {
      row.getDrainedFromBuilder()
          .setHost(row.getDrainJourney().getLeftHost())
          .setDrain(row.getMovedForList().stream().reduce(1L, Math::max))
          .setWindowsFromEpochMs(windowsFromEpochMs(vm));
    }
  }

  /**
   * Under format 4 a move back ended, though its row stayed, when its VM turned up on another host.
   */
  private void fillUndo(RequestedVm.Builder row, VmState vm) {
    if (row.hasUndo()
        && (row.getUndo().getFromHost().equals(vm.host().name())
            || old.attempts().mayRevert(vm.name()))) {
      row.getUndoBuilder()
          .setWindowsFromEpochMs(windowsFromEpochMs(vm))
          .setAfterHostDrain(old.fleet().hostDrains().lastId());
    } else {
      row.clearUndo();
    }
  }

  private long windowsFromEpochMs(VmState vm) {
    HostDrains drains = old.fleet().hostDrains();
    return vm.observed().getMovedForList().stream()
        .filter(drains::has)
        .mapToLong(id -> drains.get(id).getWindowsFromEpochMs())
        .max()
        .orElse(0);
  }

  private void fillEmptied(HostDrain.Builder drain) {
    drain
        .addAllEmptied(drain.getBackList())
        .addAllVacantAtUpgrade(
            Iterables.filter(drain.getOutList(), host -> old.fleet().residents(host).isEmpty()))
        .setEmptiedEpochMs(Math.max(drain.getAskedEpochMs(), drain.getLastSwitchEpochMs()));
  }

  /** Only its words told the pause of a failed program from the operator's. */
  private static void fillPauses(HostDrain.Builder drain) {
    if (!drain.getPaused().isEmpty()) {
      drain.addPauses(DrainPauses.worded(drain.getPaused(), drain.getOutList()));
    }
  }

  /**
   * The log does not tell an address that an earlier release dropped from a word that was given
   * anyway.
   */
  private void fillOffAddress(AgentState.Builder agent) {
    agent.setOffAddressLost(
        agent.getOff() && agent.getOffAddressesCount() == 0 && agent.getIncarnation() > 1);
  }
}
