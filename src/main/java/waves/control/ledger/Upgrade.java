package waves.control.ledger;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import waves.control.proto.AgentState;
import waves.control.proto.DrainPause;
import waves.control.proto.HostDrain;
import waves.control.proto.HostSetAside;
import waves.control.proto.Snapshot;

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
    next.getObservedBuilder().getAgentsBuilderList().forEach(this::fillOffAddress);
    old.agents().forEach(agent -> next.putHostKeys(agent.getHost(), ByteString.EMPTY));
    // A number may stand for the images of several VMs, so those deletions must be asked again.
    next.getDiskTableBuilder()
        .getSetAsideBuilderList()
        .forEach(HostSetAside.Builder::clearDeleting);
    return next.build();
  }

  private void fillEmptied(HostDrain.Builder drain) {
    drain
        .addAllEmptied(drain.getBackList())
        .addAllEmptied(
            Iterables.filter(drain.getOutList(), host -> old.fleet().residents(host).isEmpty()))
        .setEmptiedEpochMs(Math.max(drain.getAskedEpochMs(), drain.getLastSwitchEpochMs()));
  }

  /** Only its words told the pause of a failed program from the operator's. */
  private static void fillPauses(HostDrain.Builder drain) {
    if (!drain.getPaused().isEmpty()) {
      DrainPause.Builder pause = drain.addPausesBuilder().setReason(drain.getPaused());
      drain.getOutList().stream()
          .filter(host ->
              pause.getReason().startsWith("the program failed on " + host + ", with status "))
          .forEach(host -> pause.setOwner(DrainPause.Owner.PROGRAM).setHost(host));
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
