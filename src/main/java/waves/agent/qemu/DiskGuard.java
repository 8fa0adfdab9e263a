package waves.agent.qemu;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.ResumeRefusedException;

/**
 * Puts off the end of a copy whose guest has stopped unasked, as on a disk error. QEMU then gives
 * its {@link Disks} up for a final copy, and takes them back the moment that fails. Until then it
 * also refuses a {@code cont}.
 */
final class DiskGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DiskGuard.class);
  private static final Duration POLL = Duration.ofMillis(200);

  private DiskGuard() {}

  /** The stream must be drained meanwhile, and its return path left open. */
  static void awaitSafeEnd(QemuCommands qmp) {
    try {
      while (!mayEnd(qmp)) {
        Polling.sleep(POLL);
      }
    } catch (IOException e) {
      LOG.debug("cannot guard the disks of {}", qmp, e);
    }
  }

  private static boolean mayEnd(QemuCommands qmp) throws IOException {
    return switch (RunState.of(qmp)) {
      // It may give them up at any moment.
      case "paused", "io-error" -> RunState.isOver(qmp.call("query-migrate"));
      case "finish-migrate" -> Disks.anyIsDropped(qmp) || storageAnswers(qmp);
      default -> true;
    };
  }

  private static boolean storageAnswers(QemuCommands qmp) throws IOException {
    try {
      Disks.requireUsable(qmp);
      return true;
    } catch (ResumeRefusedException away) {
      return false;
    }
  }
}
