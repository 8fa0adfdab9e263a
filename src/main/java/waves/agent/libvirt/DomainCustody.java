package waves.agent.libvirt;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.BootFiles;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.libvirt.DefinitionMover.Label;
import waves.agent.libvirt.DefinitionMover.Origin;
import waves.agent.libvirt.DomainNote.Stage;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.Announcement;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.DiskRepair;
import waves.agent.qemu.Disks;
import waves.agent.qemu.Idle;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RunState;

/**
 * What an attempt may do to a VM here, and must undo. It goes by notes and marks alone, so a later
 * agent does the same.
 */
record DomainCustody(String vm, Libvirt libvirt, Notes notes, Ownership ownership) {
  private static final Logger LOG = LoggerFactory.getLogger(DomainCustody.class);

  /**
   * Makes a guest the attempt's. It comes before the job, which would keep it out.
   *
   * @param idle null for a guest that runs
   */
  void depart(Domain domain, long attempt, @Nullable Idle idle) throws IOException {
    var definitions = new DefinitionMover(libvirt);
    Optional<Label> earlier = definitions.label(domain);
    if (earlier.isPresent()) { // The log sends it from here, so that move left it here.
      definitions.keep(domain, earlier.get().owed());
    }
    DiskLatches.open(libvirt.monitor(domain));
    var settings = MigrationSettings.of(libvirt.monitor(domain));
    var disks = DiskLayout.read(libvirt.monitor(domain));
    notes.write(
        new DomainNote(
            vm,
            attempt,
            false,
            Stage.RUNNING,
            domain,
            Autostart.OFF,
            settings,
            disks,
            System.currentTimeMillis(),
            Ownership.Taken.by(domain, libvirt),
            idle));
    Mark.COPY.write(libvirt, domain, Long.toString(attempt));
    definitions.announce(domain, attempt);
    // An agent's first reading of each takes tens of milliseconds, which its switchover lacks.
    var _ = notes.read(vm);
    var _ = definitions.label(domain);
  }

  /**
   * A UUID outlives a reboot, and a restarted daemon gives ids out again. The mark does neither.
   */
  boolean owns(Domain domain, long attempt) throws IOException {
    DomainNote note = notes.read(vm).orElse(null);
    Optional<String> mark;
    try {
      mark = Mark.COPY.read(libvirt, domain);
    } catch (Refused e) {
      if (libvirt.state(domain) != State.OFF) {
        throw e;
      }
      return false;
    }
    if (note == null) { // Only the first release's agent leaves a stopped source so.
      return mark.isEmpty() && libvirt.state(domain) == State.MIGRATING;
    }
    Domain noted = note.domain();
    return note.attempt() == attempt
        && (noted == null
            ? mark.isEmpty()
            : mark.equals(Optional.of(Long.toString(attempt)))
                && noted.uuid().equals(domain.uuid())
                && (!noted.isActive() || noted.id() == domain.id()));
  }

  /**
   * Ends the migration of an idle guest, whichever agent began it. Before the order to stop, that
   * is all it takes to give the guest back to its owner.
   */
  void endIdleSending(Domain domain) throws IOException {
    if (notes.read(vm).orElse(null) instanceof DomainNote note
        && !note.arriving()
        && note.idle() != null
        && owns(domain, note.attempt())) {
      requireNoJob(domain); // It would be another client's migration.
      QemuCommands qmp = libvirt.monitor(domain);
      Idle.endMigration(qmp);
      if (note.stage() == Stage.RUNNING) {
        if (isKeptFromWaking(domain, note)) {
          qmp.call("cont");
        }
        notes.write(note.released());
      }
    }
  }

  /** A sleeping guest that its owner has woken and paused meanwhile is to stay paused. */
  private boolean isKeptFromWaking(Domain domain, DomainNote note) throws IOException {
    return note.idle() == Idle.ASLEEP
        && RunState.of(libvirt.monitor(domain)).equals("paused")
        && (note.stage() != Stage.RUNNING || !libvirt.isPausedByUser(domain));
  }

  /**
   * Gives the attempt's own copy to its owner, if it is the attempt that keeps it stopped. The copy
   * then runs, unless the guest was paused when the attempt began.
   */
  void resume(Domain domain, long attempt, Runnable onRunning) throws IOException {
    suspendAgain(domain, attempt);
    endIdleSending(domain);
    if (notes.read(vm, attempt).filter(found -> !found.arriving()).isPresent()) {
      DiskLatches.open(libvirt.monitor(domain));
    }
    mendDisks(domain, attempt);
    DomainNote note = notes.read(vm, attempt).orElse(null);
    Stage stage = note == null ? Stage.STOPPED : note.stage();
    State found = libvirt.state(domain);
    if (note != null && note.idle() == Idle.PAUSED && note.arriving()) {
      landPaused(domain, note);
    } else if (note != null && note.idle() == Idle.PAUSED) {
      takeDisks(domain);
    } else if (note != null && !note.arriving() && isKeptFromWaking(domain, note)) {
      // libvirt may still call it suspended, and would then refuse to resume it.
      takeDisks(domain);
      libvirt.monitor(domain).call("cont");
    } else if (keepsStopped(stage, found)) {
      boolean first = note != null && note.neverRan();
      // Even at a first resume: Finish has taken the disks, and says nothing if QEMU dropped one.
      withItsFiles(domain, () -> Disks.requireUsable(libvirt.monitor(domain)));
      if (first) {
        noteOrder(attempt);
      }
      try {
        withItsFiles(domain, () -> libvirt.resume(domain));
        onRunning.run();
      } catch (Refused e) {
        State state = libvirt.state(domain);
        if (state == State.OFF) {
          throw e;
        } else if (state != State.RUNNING && state != State.HALTED && state != State.CRASHED) {
          if (first) {
            notes.change(vm, attempt, ordered -> ordered.at(Stage.REFUSED));
          }
          throw new ResumeRefusedException(String.valueOf(e.getMessage()), e);
        }
      }
    }
    notes.change(vm, attempt, DomainNote::released);
    if (note != null && stage == Stage.STOPPED) {
      Announcement.send(libvirt.monitor(domain));
    }
    if (note != null && note.arriving()) {
      try {
        new DefinitionMover(libvirt).noteResumed(domain, attempt);
      } catch (IOException e) {
        LOG.warn("cannot mark the definition of vm={} cause=\"{}\"", vm, e.getMessage());
      }
    }
  }

  /**
   * Follows Finish, after which the owner may resume the guest. So the guest is refused only if
   * nobody can resume it, or behind a fence, which QEMU accepts only if the guest has not taken its
   * disks, and so has not run.
   */
  private void landPaused(Domain domain, DomainNote note) throws IOException {
    QemuCommands qmp = libvirt.monitor(domain);
    if (note.neverRan()) {
      noteOrder(note.attempt());
    }
    DiskLatches.open(qmp);
    try {
      Idle.requireResumable(qmp);
      takeDisks(domain);
    } catch (ResumeRefusedException refusal) {
      if (Idle.isResumable(qmp)) {
        DiskLatches.fence(qmp);
      }
      notes.write(note.at(Stage.REFUSED));
      throw refusal;
    }
    Attachment attachment = ownership.attachment();
    attachment.nvramFiles.writePaused(domain, libvirt, attachment.streamSocket());
  }

  private void takeDisks(Domain domain) throws IOException {
    QemuCommands qmp = libvirt.monitor(domain);
    withItsFiles(domain, () -> Disks.requireUsable(qmp));
    withItsFiles(domain, () -> Idle.takeDisks(qmp));
  }

  /** Repeats a step once if the other copy's death may have cost this one its files. */
  private void withItsFiles(Domain domain, StateFiles.Step step) throws IOException {
    try {
      step.run();
    } catch (Refused | ResumeRefusedException e) {
      if (!Ownership.mayExplain(e)) {
        throw e;
      }
      ownership.restore(domain, libvirt);
      try {
        Disks.requireUsable(libvirt.monitor(domain));
      } catch (ResumeRefusedException still) {
        e.addSuppressed(still);
        throw e;
      }
      step.run();
    }
  }

  /** If this fails, no order is given, and the note still proves that the copy never ran. */
  void noteOrder(long attempt) throws ResumeRefusedException {
    try {
      notes.change(vm, attempt, unrun -> unrun.at(Stage.ORDERED));
    } catch (IOException e) {
      throw new ResumeRefusedException(String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * libvirt resumes the guest of a broken copy, whatever has become of its disks. Such a guest is
   * stopped, which counts as the attempt's stop. It throws while a disk is still missing.
   */
  private void mendDisks(Domain domain, long attempt) throws IOException {
    DomainNote note = notes.read(vm, attempt).orElse(null);
    QemuCommands qmp = libvirt.monitor(domain);
    if (note == null || note.disks() == null || !DiskRepair.isDue(qmp, note.disks())) {
      return;
    }
    requireNoJob(domain); // It ends in that resume.
    if (libvirt.state(domain) == State.RUNNING) {
      if (note.stage() == Stage.PAUSED) { // Somebody has been told, and has resumed it even so.
        notes.change(vm, attempt, DomainNote::withoutDisks);
        return;
      }
      notes.change(vm, attempt, running -> running.at(Stage.PAUSED));
      libvirt.suspend(domain);
    }
    try {
      DiskRepair.mend(qmp, note.disks());
    } catch (ResumeRefusedException e) {
      if (Ownership.mayExplain(e)) {
        ownership.restore(domain, libvirt); // For the next try.
      }
      throw e;
    }
    Disks.requireUsable(qmp);
  }

  /** Undoes the resume with which a new daemon ends the copy of a {@link Stage#SUSPENDED} guest. */
  void suspendAgain(Domain domain, long attempt) throws IOException {
    if (notes.read(vm, attempt).filter(note -> note.stage() == Stage.SUSPENDED).isPresent()) {
      var _ = RunState.of(libvirt.monitor(domain)); // It waits until the daemon has done that.
      if (libvirt.wasResumedByFailure(domain)) {
        libvirt.suspend(domain);
        LOG.warn("suspended a guest again that libvirt had resumed unasked vm={}", vm);
      }
      notes.change(vm, attempt, note -> note.at(Stage.RUNNING));
    }
  }

  /**
   * libvirt resumes the panicked guest of a broken copy before it restarts it, and so goes on
   * calling it crashed. Only a resume changes that, so the guest gets the attempt's stop first.
   */
  private void correctCrashedState(Domain domain, long attempt) throws IOException {
    QemuCommands qmp = libvirt.monitor(domain);
    if (libvirt.state(domain) == State.CRASHED && RunState.of(qmp).equals("running")) {
      notes.change(vm, attempt, note -> note.at(Stage.PAUSED));
      qmp.call("stop");
    }
  }

  private static boolean keepsStopped(Stage stage, State state) {
    return switch (stage) {
      case RUNNING, SUSPENDED -> false;
      case STOPPED -> state == State.MIGRATING || state == State.STUCK;
      case PAUSED, UNRUN, REFUSED, ORDERED -> state != State.RUNNING;
    };
  }

  void settle(long attempt, Ending ending, DefinitionMover.Keeper keeper) throws IOException {
    Domain domain = libvirt.find(vm).orElse(null);
    DomainNote note = notes.read(vm, attempt).orElse(null);
    if (domain != null && (ending == Ending.LEFT || ending == Ending.TURNED_BACK)) {
      new DefinitionMover(libvirt).drop(domain, attempt, ending, keeper);
    } else if (domain != null) {
      boolean own = note != null && domain.isActive() && owns(domain, attempt);
      if (own && ending == Ending.ARRIVED) {
        // The agent that resumed it may not have come so far, and the label has its variables.
        BootFiles.sync(libvirt.monitor(domain));
      }
      keepDefinition(domain, attempt, note, own);
      if (note != null && own) {
        if (ending == Ending.STAYED) { // One that it never stopped may have lost a disk too.
          requireNoJob(domain);
          correctCrashedState(domain, attempt);
          resume(domain, attempt, () -> {});
        }
        tidy(domain, note);
      }
    }
    notes.forget(vm, attempt);
  }

  /** The domain, if somebody else has started it from a definition that an outcome would drop. */
  Optional<Domain> startedByOthers() throws IOException {
    return libvirt.find(vm).orElse(null) instanceof Domain domain
            && domain.isActive()
            && new DefinitionMover(libvirt).label(domain).filter(Label::mayBeDropped).isPresent()
            && Mark.COPY.read(libvirt, domain).isEmpty()
        ? Optional.of(domain)
        : Optional.empty();
  }

  /** See {@link waves.agent.hypervisor.Leftovers#dropUnused}. */
  boolean dropUnused(String runsElsewhereAs, DefinitionMover.Keeper keeper) throws IOException {
    Domain domain = libvirt.find(vm).orElse(null);
    Label label = domain == null ? null : new DefinitionMover(libvirt).label(domain).orElse(null);
    if (domain == null || label == null || !label.isUnused()) {
      return true;
    }
    Optional<DomainNote> note = notes.read(vm, label.attempt());
    boolean neverRan = note.filter(DomainNote::neverRan).isPresent();
    if (domain.isActive() && (neverRan || note.isEmpty())) {
      if (neverRan && libvirt.state(domain) != State.RUNNING && owns(domain, label.attempt())) {
        throw new IOException("the stopped copy of " + vm + " is still here");
      }
      new DefinitionMover(libvirt)
          .relabel(domain, null); // Somebody has started it, so it stays for good.
    } else if (!neverRan
        && (domain.isActive()
            || !domain.uuid().toString().equals(runsElsewhereAs)
            || libvirt.hasSavedImage(domain))) {
      return false;
    }
    settle(label.attempt(), Ending.TURNED_BACK, keeper);
    return true;
  }

  /**
   * A label with no note has outlived a reboot. A note with no label has outlived a redefinition.
   *
   * @param own the attempt's copy is still here, so its outcome still says where the guest is
   */
  private void keepDefinition(Domain domain, long attempt, @Nullable DomainNote note, boolean own)
      throws IOException {
    var definitions = new DefinitionMover(libvirt);
    Label label = definitions.label(domain).filter(found -> found.isOf(attempt)).orElse(null);
    Autostart owed;
    if (label != null && label.origin() != Origin.WITHHELD) {
      owed = label.owed();
    } else if (label == null
        && note != null
        && note.domain() instanceof Domain noted
        && noted.uuid().equals(domain.uuid())) {
      owed = note.owed();
    } else {
      return;
    }
    if (own || !owed.starts() || !libvirt.isStored(domain)) {
      definitions.keep(domain, owed);
      // Without a note the label proves nothing: an earlier release left it in what `virsh edit`
      // saves.
      if (note != null && label != null && label.origin() == Origin.STAND_IN) {
        libvirt.undefine(domain);
      }
      return;
    }
    definitions.withhold(domain, attempt, owed);
    LOG.info("autostart stays off until the guest runs here, and belongs here vm={}", vm);
  }

  boolean withholdsAutostart() throws IOException {
    return libvirt.find(vm).orElse(null) instanceof Domain domain
        && new DefinitionMover(libvirt).withheld(domain).isPresent();
  }

  /**
   * A shut-off domain keeps its label, and is never started: whoever saw it off may have booted it
   * on any host, or have switched off its rack.
   */
  void reviewAutostart(boolean belongsHere) throws IOException {
    var definitions = new DefinitionMover(libvirt);
    Domain domain = libvirt.find(vm).orElse(null);
    Autostart owed = domain == null ? null : definitions.withheld(domain).orElse(null);
    if (belongsHere && domain != null && owed != null) {
      State state = libvirt.state(domain);
      if (state != State.OFF && state != State.STARTING) {
        definitions.keep(domain, owed);
      }
    }
  }

  /** A backup is no migration and never resumes the guest, and it may last for hours. */
  private void requireNoJob(Domain domain) throws IOException {
    if (libvirt.hasJob(domain) && !libvirt.hasBackup(domain)) {
      throw new IOException("libvirt is still busy with a job on " + vm);
    }
  }

  private void tidy(Domain domain, DomainNote note) throws IOException {
    if (note.settings() instanceof MigrationSettings settings) {
      requireNoJob(domain);
      settings.restore(libvirt.monitor(domain));
    }
    // One that somebody suspended in its copy keeps the mark, or it would pass for an earlier
    // release's.
    if (libvirt.state(domain) != State.MIGRATING) {
      Mark.COPY.write(libvirt, domain, null);
    }
  }
}
