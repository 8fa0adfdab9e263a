package waves.agent.libvirt;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RunState;

/**
 * Finishes the reboot of a guest that shut down near the end of its copy.
 *
 * <p>libvirt calls such a guest running. At the switchover Perform waits for that to change, which
 * only the end of the QEMU brings about. The reboot waits for Perform's job, and kills the guest
 * after 30 s. So the guest, whose system has shut down, is given a new QEMU before that.
 */
final class StalledReboot {
  private static final Logger LOG = LoggerFactory.getLogger(StalledReboot.class);
  private static final Duration POLL = Duration.ofMillis(100);

  /** A Perform that is not stuck ends well within this of its migration. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private final Libvirt libvirt;
  private final Domain domain;
  private final QemuCommands qmp;

  StalledReboot(Libvirt libvirt, Domain domain) {
    this.libvirt = libvirt;
    this.domain = domain;
    qmp = libvirt.monitor(domain);
  }

  /** For a copy that has been given up, and so can never run elsewhere. It ends with Perform. */
  void watch(Polling.Condition performed) {
    try {
      while (!Polling.holdsWithin(POLL, performed)) {
        if (libvirt.state(domain) != State.RUNNING) {
          continue;
        }
        // libvirt hears of any other stop before QEMU gets that far.
        if (qmp.call("query-migrate").path("status").asText().equals("pre-switchover")
            && libvirt.state(domain) == State.RUNNING) {
          qmp.call("migrate_cancel");
        } else if (waitsToReboot() && !Polling.holdsWithin(GRACE, performed)) {
          restart();
        } else if (hasWoken() && !Polling.holdsWithin(GRACE, performed)) {
          // Perform waits for a stop, and then resumes the guest of its failed copy.
          libvirt.suspend(domain);
          if (libvirt.state(domain) == State.PAUSED) {
            libvirt.resume(domain);
          }
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot see a reboot through vm={} cause=\"{}\"", domain.name(), e.getMessage());
    }
  }

  /** For a copy whose agent is frozen. It is given up only if its guest waits to reboot. */
  void relieve(Polling.Condition performed) throws IOException {
    if (waitsToReboot()) {
      Multifd.cancel(qmp);
      watch(performed);
    }
  }

  /** Returns once no restart is under way. */
  synchronized void awaitRestart() {}

  /**
   * QEMU before 9.0 wakes a sleeping guest for its final copy, and libvirt then misses its stop.
   */
  private boolean hasWoken() throws IOException {
    return RunState.of(qmp).equals("running") && RunState.isSettled(qmp);
  }

  private boolean waitsToReboot() throws IOException {
    return RunState.of(qmp).equals("shutdown") && libvirt.state(domain) == State.RUNNING;
  }

  /** From the live definition, as a reboot takes up no edit. */
  private synchronized void restart() throws IOException {
    String live = Mark.strip(libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_MIGRATABLE));
    boolean stored = libvirt.isStored(domain);
    long beganNanos = System.nanoTime();
    if (!waitsToReboot()) {
      return;
    }
    if (!stored) { // Or its TPM's state and its checkpoints would go with its QEMU.
      var _ = libvirt.define(live);
    }
    try {
      requirePrompt(beganNanos);
      libvirt.destroy(domain);
      requirePrompt(beganNanos);
      Domain started = libvirt.createPaused(live);
      requirePrompt(beganNanos);
      libvirt.resume(started);
      LOG.info("gave a new QEMU to a guest that rebooted in its copy vm={}", domain.name());
    } finally {
      if (!stored) {
        libvirt.undefine(domain);
      }
    }
  }

  /** An agent that was frozen meanwhile cannot know that nobody has booted the guest elsewhere. */
  private static void requirePrompt(long beganNanos) throws IOException {
    if (System.nanoTime() - beganNanos > Libvirt.PATIENCE.toNanos()) {
      throw new IOException("it took too long: check that no host runs the guest, and start it");
    }
  }
}
