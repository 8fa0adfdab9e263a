package waves.released.format3;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.VmSpec;
import waves.released.format3.proto.VmState;
import waves.released.site.Limits;

/**
 * Keeps the ledger fit to lead from. Every replica repairs the same state in the same way, where
 * stopping would stop them all, and again at each replay.
 */
final class Repairs {
  private Repairs() {}

  /**
   * Keeps a record, as gone, of each VM that the inventory has dropped while a host has yet to
   * settle an attempt of it. Snapshots of format 1 may lack these.
   */
  static void keepVmsOfAttempts(Ledger ledger) {
    for (Attempt attempt : ledger.attempts().all()) {
      if (Invariants.hasItsHosts(ledger, attempt)) {
        keepVmOf(ledger.fleet(), attempt);
      }
    }
  }

  private static void keepVmOf(Fleet fleet, Attempt attempt) {
    if (fleet.find(attempt.getVm()) != null) {
      return;
    }
    Limits limits = fleet.site().limits();
    // It is listed on no host, so files that list it again say where it is.
    VmSpec spec =
        VmSpec.newBuilder()
            .setName(attempt.getVm())
            .setMemoryBytes(attempt.getMemoryBytes())
            .setVcpus(attempt.getVcpus())
            .setMaxDowntimeS(limits.maxDowntimeS())
            .setMaxThrottle(limits.maxThrottle())
            .build();
    VmState state =
        VmState.newBuilder()
            .setVm(attempt.getVm())
            .setHost(attempt.getSource())
            .setHome(attempt.getSource())
            .setGone(true)
            .setFound(spec)
            .build();
    fleet.add(Inventories.decode(spec), state);
  }

  /**
   * Checks these attempts, and reports each that breaks an invariant. One that is undecided is then
   * aborted, which is always safe. One whose hosts are unknown is dropped, as no leader could
   * follow it.
   */
  static void check(
      Ledger ledger, MoveRecords moves, Collection<Attempt> attempts, Consumer<String> breached) {
    for (Attempt earlier : List.copyOf(attempts)) {
      Attempt attempt = ledger.attempts().find(earlier.getId());
      String breach = attempt == null ? null : Invariants.of(ledger, attempt);
      if (attempt == null || breach == null) {
        continue;
      }
      breached.accept(breach);
      if (!Invariants.hasItsHosts(ledger, attempt)) {
        ledger
            .attempts()
            .put(attempt.toBuilder().setSourceSettled(true).setDestinationSettled(true).build());
        continue;
      }
      keepVmOf(ledger.fleet(), attempt);
      if (MoveRecords.undecided(attempt)) {
        moves.abort(attempt, "the schedulers' record of the move was inconsistent");
      }
    }
  }
}
