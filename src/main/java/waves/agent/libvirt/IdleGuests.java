package waves.agent.libvirt;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Guest;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.Idle;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RunState;

/**
 * Tells a guest that its owner has paused, or that sleeps, from a copy that something else has
 * stopped: a move, another tool's migration, a disk error or a crash.
 */
record IdleGuests(Libvirt libvirt, Notes notes) {
  /** Null if the guest runs, or is stopped for another reason. It asks the guest's QEMU. */
  @Nullable Idle idleness(Domain domain) throws IOException {
    State state = libvirt.state(domain);
    if (state == State.OFF || state == State.CRASHED || state.isUnfinished()) {
      return null;
    }
    DomainNote note = notes.read(domain.name()).orElse(null);
    if (state != State.RUNNING && isLeftOver(domain, note)) {
      return null;
    }
    QemuCommands qmp = libvirt.monitor(domain);
    String runState = RunState.of(qmp);
    if (runState.equals("suspended")) {
      // libvirt calls it running once it has been migrated, and paused after a daemon's restart.
      return Idle.ASLEEP;
    } else if (!runState.equals("paused") && !runState.equals("finish-migrate")) {
      return null;
    } else if (note != null && !note.arriving() && note.idle() instanceof Idle beingSent) {
      return note.stage() == DomainNote.Stage.RUNNING ? beingSent : null;
    }
    return runState.equals("paused") && libvirt.isPausedByUser(domain) && !Idle.hasGivenUpDisks(qmp)
        ? Idle.PAUSED
        : null;
  }

  /**
   * For a domain that libvirt does not call running. One that cannot be asked counts as stopped.
   */
  Guest.State classify(Domain domain) throws IOException {
    try {
      return switch (isHung(domain) ? null : idleness(domain)) {
        case PAUSED -> Guest.State.PAUSED;
        case ASLEEP -> Guest.State.RUNNING;
        case null -> Guest.State.STOPPED;
      };
    } catch (Refused endingOrBusy) {
      return Guest.State.STOPPED;
    }
  }

  private boolean isHung(Domain domain) throws IOException {
    return libvirt.unansweredFor(domain).compareTo(LibvirtGuest.HUNG_AFTER) > 0;
  }

  /** Whether an attempt keeps the domain stopped, or has ended and left it so. */
  private boolean isLeftOver(Domain domain, @Nullable DomainNote note) throws IOException {
    return note == null
        ? Mark.COPY.read(libvirt, domain).isPresent()
        : note.stage() != DomainNote.Stage.RUNNING;
  }

  /** A copy that a move left stopped is an ordinary guest again once somebody has resumed it. */
  void noteRunning(Domain domain) throws IOException {
    if (libvirt.state(domain) == State.RUNNING
        && notes.read(domain.name()).isEmpty()
        && Mark.COPY.read(libvirt, domain).isPresent()) {
      Mark.COPY.write(libvirt, domain, null);
    }
  }

  /** Why a guest that is neither running nor idle does not move. */
  String obstacle(Domain domain) throws IOException {
    try {
      State state = libvirt.state(domain);
      if (state == State.CRASHED) {
        return RunState.words("guest-panicked");
      } else if (state.isUnfinished()
          || isLeftOver(domain, notes.read(domain.name()).orElse(null))) {
        return RunState.LEFT_BY_MIGRATION;
      }
      return isHung(domain)
          ? "its QEMU does not answer"
          : RunState.words(RunState.of(libvirt.monitor(domain)));
    } catch (Refused endingOrBusy) {
      return "";
    }
  }
}
