package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.Idle;

/**
 * What a later agent must know of an attempt's copy here. Each stage is noted before it is true.
 *
 * @param domain null for a copy that the first release's agent made, which bears no mark. Its id is
 *     -1 until its QEMU has started
 * @param owed the autostart that is held back
 * @param settings a source's, from before the copy
 * @param disks the same, for as long as they are the attempt's to mend
 * @param beganEpochMs when the attempt began here, or 0 if that is not known
 * @param files those that the copy runs with, which a dead one's definition need not name
 * @param idle why the guest was not executing when the attempt began, or null if it was running
 */
record DomainNote(
    String vm,
    long attempt,
    boolean arriving,
    Stage stage,
    @Nullable Domain domain,
    Autostart owed,
    @Nullable MigrationSettings settings,
    @Nullable DiskLayout disks,
    long beganEpochMs,
    Ownership.@Nullable Taken files,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Idle idle) {
  /** How far the copy has come. */
  enum Stage {
    /** The attempt has not stopped it, or has run it since. */
    RUNNING,
    /** Stopped for its final copy. libvirt runs it again by itself if that fails. */
    STOPPED,
    /**
     * Somebody else had suspended it in its copy when its daemon died. The next daemon resumes it,
     * which nobody wants.
     */
    SUSPENDED,
    /** Stopped outside a migration, so libvirt takes it for anybody's pause. */
    PAUSED,
    /**
     * It has never been told to run here, so the source may take the guest back. libvirt kills an
     * unfinished copy when its agent or its daemon dies, even after the commit.
     */
    UNRUN,
    /** The same, after an order that was refused. */
    REFUSED,
    /** It has arrived and may have run. */
    ORDERED
  }

  /** No pause of the attempt has been longer. */
  Duration age() {
    return Duration.ofMillis(beganEpochMs == 0 ? 0 : System.currentTimeMillis() - beganEpochMs);
  }

  boolean neverRan() {
    return stage == Stage.UNRUN || stage == Stage.REFUSED;
  }

  DomainNote at(Stage next) {
    return new DomainNote(
        vm, attempt, arriving, next, domain, owed, settings, disks, beganEpochMs, files, idle);
  }

  DomainNote of(Domain started) {
    return new DomainNote(
        vm, attempt, arriving, stage, started, owed, settings, disks, beganEpochMs, files, idle);
  }

  DomainNote withoutDisks() {
    return new DomainNote(
        vm, attempt, arriving, stage, domain, owed, settings, null, beganEpochMs, files, idle);
  }

  DomainNote owing(Autostart held) {
    return new DomainNote(
        vm, attempt, arriving, stage, domain, held, settings, disks, beganEpochMs, files, idle);
  }

  /** The guest is its owner's again, so what it was when the attempt began no longer counts. */
  DomainNote released() {
    return at(Stage.RUNNING).keptAs(null);
  }

  DomainNote keptAs(@Nullable Idle found) {
    return new DomainNote(
        vm, attempt, arriving, stage, domain, owed, settings, disks, beganEpochMs, files, found);
  }
}
