package waves.agent.qemu;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The timer that QEMU runs in a migration with {@code auto-converge}. Every 5 s of the guest's time
 * it looks for dirty pages, unless the migration has done so since the last tick, or has made only
 * its first look.
 *
 * <p>That look waits for a lock that a blocked stream holds, which freezes the guest. It also lets
 * the migration's thread run. If the migration ends just then, the timer arms itself again after it
 * was deleted, and its next tick aborts QEMU.
 */
public final class SyncTimer {
  /** A migration that never went this long without a look has left no timer. */
  static final Duration HARMLESS_GAP = Duration.ofMillis(4500);

  private static final Duration END_LIMIT = Duration.ofSeconds(30);

  /** A failed migration takes the guest's disks, which in other states may be another host's. */
  private static final Set<String> AT_HOME = Set.of("running", "suspended", "paused", "io-error");

  private SyncTimer() {}

  /**
   * Deletes any timer that an earlier migration has left, by one that fails at once: its start arms
   * the same timer afresh, and its end deletes it. It leaves {@code auto-converge} off.
   */
  public static void disarm(QemuCommands qmp, Path socket) throws IOException {
    if (!RunState.isSettled(qmp) || !AT_HOME.contains(RunState.of(qmp))) {
      return;
    }
    List<String> before = new ArrayList<>(Capabilities.on(qmp));
    SourceSocket.accept(
            qmp,
            socket,
            _ ->
                OutgoingMigration.migrate(qmp, socket, List.of(OutgoingMigration.AUTO_CONVERGE), 0),
            true)
        .close();
    Polling.await(END_LIMIT, qmp, "end its migration", () -> RunState.isSettled(qmp));
    before.remove(OutgoingMigration.AUTO_CONVERGE);
    Capabilities.only(qmp, before);
  }
}
