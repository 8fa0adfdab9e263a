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
      case "io-error" -> RunState.isOver(qmp.call("query-migrate"));
      case "paused" -> RunState.isOver(qmp.call("query-migrate")) || isHarmless(qmp);
      case "finish-migrate" -> isHarmless(qmp);
      default -> true;
    };
  }

  private static boolean isHarmless(QemuCommands qmp) throws IOException {
    try {
      if (!Disks.anyIsDropped(qmp)) {
        Disks.requireStorage(qmp);
      }
      return true;
    } catch (ResumeRefusedException away) {
      return false;
    }
  }
}
