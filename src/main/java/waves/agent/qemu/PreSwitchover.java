package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Answers a migration that has {@code pause-before-switchover}. QEMU waits there with its guest
 * stopped, before it gives up the disks, and even if its stream has broken.
 */
final class PreSwitchover {
  static final String CAPABILITY = "pause-before-switchover";

  private static final String STATUS = "pre-switchover";

  /** It polls, since QEMU's events would include one for each look for dirty pages. */
  private static final Duration FIRST_WAIT = Duration.ofNanos(100_000);

  private static final Duration LONGEST_WAIT = Duration.ofMillis(2);

  private PreSwitchover() {}

  /** Lets the final copy begin, once QEMU is there. */
  static void pass(QemuCommands qmp, BooleanSupplier hasBlockJob) throws IOException {
    if (!isReached(qmp)) {
      return;
    }
    if (hasBlockJob.getAsBoolean()) { // To give the disks up under it can crash QEMU.
      qmp.call("migrate_cancel");
    } else {
      qmp.call("migrate-continue", Map.of("state", STATUS));
    }
  }

  /** Sees to it that a migration whose stream is closed ends. */
  static void turnBack(QemuCommands qmp) throws IOException {
    if (isReached(qmp)) {
      qmp.call("migrate_cancel");
    }
  }

  /**
   * Waits until QEMU has written the whole of its final copy. It holds its global lock from the
   * moment that it takes this status until then, so its monitor cannot report the status earlier.
   */
  static void awaitFinalCopy(QemuCommands qmp) throws IOException {
    if (!reaches(qmp, "device")) {
      throw new IOException("QEMU ended the migration during its final copy");
    }
  }

  /** Returns false if the migration ends first. */
  static boolean isReached(QemuCommands qmp) throws IOException {
    return reaches(qmp, STATUS);
  }

  private static boolean reaches(QemuCommands qmp, String status) throws IOException {
    for (Duration wait = FIRST_WAIT;
        ;
        wait = Comparators.min(wait.plus(FIRST_WAIT), LONGEST_WAIT)) {
      JsonNode migration = qmp.call("query-migrate");
      if (migration.path("status").asText().equals(status)) {
        return true;
      } else if (RunState.isOver(migration)) {
        return false;
      }
      Polling.sleep(wait);
    }
  }
}
