package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.agent.bare.QemuNote.Phase;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.qemu.Announcement;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.DiskRepair;
import waves.agent.qemu.Disks;
import waves.agent.qemu.Idle;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.Qmp;
import waves.agent.qemu.RunState;

/**
 * Decides, by its {@link QemuNote}, what an attempt may do to the QEMU at the end of one
 * connection.
 */
final class QemuCustody {
  private final String vm;
  private final Qmp qmp;

  /** Nobody else writes it while this connection lasts. */
  private volatile @Nullable QemuNote known;

  /** QEMU has told this connection of a resume since the attempt's stop, or its receiving began. */
  private volatile boolean heardResume;

  QemuCustody(String vm, Qmp qmp) {
    this.vm = vm;
    this.qmp = qmp;
  }

  boolean isOn(Qmp line) {
    return qmp.equals(line);
  }

  void heardResume() {
    heardResume = true;
  }

  /** The note, brought up to date with any resume that somebody else has given. */
  synchronized QemuNote note() throws IOException {
    QemuNote note = known == null ? QemuNote.read(qmp) : known;
    known = note;
    return heardResume ? ran(note) : note;
  }

  private QemuNote ran(QemuNote note) throws IOException {
    return switch (note.phase()) {
      case STOPPED, HELD, PAUSED_BY_SOMEONE -> keep(note.releasedIn(Phase.KEPT));
      case RECEIVING, RESUMING -> keep(note.releasedIn(Phase.ARRIVED));
      case SENDING, KEPT, ARRIVED, SETTLED -> keep(note.releasedIn(note.phase()));
    };
  }

  /** Null if the guest runs, or if a move, a disk error or a crash has stopped it. */
  synchronized @Nullable Idle idleness() throws IOException {
    String runState = RunState.of(qmp);
    QemuNote note = RunState.isLive(runState) && note().leftover() ? ran(note()) : note();
    if (runState.equals("suspended")) {
      return Idle.ASLEEP;
    } else if (!runState.equals("paused") && !runState.equals("finish-migrate")) {
      return null;
    } else if (note.phase() == Phase.SENDING && note.idle() != null) {
      return note.idle();
    }
    return runState.equals("paused") && !note.mayBeOldCopy(qmp) ? Idle.PAUSED : null;
  }

  /** Follows a sending that has ended before its stop. A sleeping guest may wake again. */
  synchronized void endIdleSending() throws IOException {
    QemuNote note = note();
    if (note.phase() == Phase.SENDING && note.idle() != null) {
      if (note.idle() == Idle.ASLEEP && RunState.of(qmp).equals("paused")) {
        qmp.call("cont");
      }
      keep(note.releasedIn(Phase.SENDING));
    }
  }

  synchronized QemuNote keep(QemuNote note) throws IOException {
    if (!note.equals(known)) {
      note.write(qmp);
      known = note;
    }
    return note;
  }

  /**
   * The settings from before an earlier attempt that was never settled are still the guest's own.
   */
  synchronized void beginSending(long attempt, @Nullable Idle idle) throws IOException {
    openLatches(note());
    QemuMigrationSettings earlier = note().settings();
    heardResume = false;
    keep(
        new QemuNote(
            attempt,
            Phase.SENDING,
            "",
            earlier == null ? QemuMigrationSettings.read(qmp) : earlier,
            DiskLayout.read(qmp),
            idle,
            false));
    if (idle == Idle.ASLEEP) {
      Idle.keepFromWaking(qmp);
    }
  }

  synchronized void beginReceiving(long attempt, @Nullable Idle idle) throws IOException {
    keep(QemuNote.of(attempt, Phase.RECEIVING, idle));
  }

  synchronized void beginStop() throws IOException {
    beginStop(Phase.STOPPED);
  }

  private void beginStop(Phase atSource) throws IOException {
    QemuNote note = note();
    heardResume = false;
    keep(note.in(note.phase().isAtSource() ? atSource : Phase.RESUMING));
  }

  synchronized boolean isOf(long attempt) throws IOException {
    return note().isOf(attempt) && isOfAnAttempt();
  }

  /** Whether its latest migration, if it has had any, is an unsettled attempt's. */
  synchronized boolean isOfAnAttempt() throws IOException {
    QemuNote note = note();
    if (note.phase() == Phase.SETTLED) {
      return false;
    }
    JsonNode migration = qmp.call("query-migrate");
    if (note.isOvertaken(qmp, migration)) {
      return false;
    }
    if (!note.after(migration).equals(note)) {
      keep(note.after(migration));
    }
    return true;
  }

  void require(long attempt) throws IOException {
    if (!isOf(attempt)) {
      throw new ForeignCopyException(
          "the QEMU of %s here is not that of attempt %d, or has been migrated since"
              .formatted(vm, attempt));
    }
  }

  /**
   * Undoes the attempt's stop, once no migration is under way.
   *
   * @param fresh it has just arrived, so nothing has tried its disks yet
   */
  synchronized void resume(boolean fresh) throws IOException {
    String runState = fresh ? "paused" : RunState.of(qmp);
    QemuNote note = hasRun(runState) ? ran(note()) : note();
    // A reset in the pause leaves a source as if it had yet to be launched.
    boolean waits = Set.of("paused", "postmigrate", "prelaunch").contains(runState);
    openLatches(note);
    switch (note.phase()) {
      case SENDING, KEPT, ARRIVED, SETTLED -> {}
      case PAUSED_BY_SOMEONE ->
          throw new ResumeRefusedException(
              "an agent of an earlier release did not note whether it paused the guest; give"
                  + " `cont` to its QEMU, unless its owner wants it paused");
      case STOPPED, HELD, RECEIVING, RESUMING -> {
        if (waits) {
          cont(note, fresh);
        } else if (note.phase() == Phase.RECEIVING) {
          throw new ResumeRefusedException("QEMU gives its state as " + runState);
        }
      }
    }
  }

  /** A finished sending leaves its guest in a state of its own, which only a resume ends. */
  private boolean hasRun(String runState) throws IOException {
    return RunState.isLive(runState)
        || (runState.equals("paused")
            && note().phase() == Phase.STOPPED
            && qmp.call("query-migrate").path("status").asText().equals("completed"));
  }

  private void openLatches(QemuNote note) throws IOException {
    if (note.phase().isAtSource() || note.idle() != null) {
      DiskLatches.open(qmp);
    }
  }

  private void mendDisks(QemuNote note) throws IOException {
    if (note.disks() instanceof DiskLayout layout) {
      DiskRepair.mend(qmp, layout);
    }
  }

  private void cont(QemuNote note, boolean fresh) throws IOException {
    mendDisks(note);
    if (!fresh) {
      Disks.requireUsable(qmp);
    }
    if (note.phase() == Phase.RECEIVING) {
      keep(note.in(Phase.RESUMING));
    }
    try {
      if (note.idle() == Idle.PAUSED) {
        Idle.takeDisks(qmp);
      } else {
        qmp.call("cont");
      }
    } catch (ResumeRefusedException refusal) {
      keep(note);
      throw refusal;
    } catch (QemuCommands.Refusal refusal) {
      keep(note);
      throw new ResumeRefusedException("QEMU would not run it: " + refusal.reason(), refusal);
    }
    ran(note);
    if (note.phase().isAtSource()) {
      Announcement.send(qmp);
    }
  }

  /** Stops a copy that should not run. That counts as the attempt's stop. */
  synchronized void pause() throws IOException {
    Idle idle = idleness();
    if (RunState.isLive(RunState.of(qmp)) || idle != null) {
      beginStop(Phase.HELD);
      keep(note().keptAs(idle));
      qmp.call("stop");
    }
  }

  synchronized void settle() throws IOException {
    QemuNote note = note();
    openLatches(note);
    if (note.settings() instanceof QemuMigrationSettings before
        && isOfAnAttempt()
        && RunState.isSettled(qmp)) {
      before.restore(qmp);
    } else if (!note.phase().isAtSource() && isOfAnAttempt() && RunState.isSettled(qmp)) {
      Multifd.turnOff(qmp);
    }
    keep(note.in(Phase.SETTLED));
  }
}
