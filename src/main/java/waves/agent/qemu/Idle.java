package waves.agent.qemu;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.ResumeRefusedException;

/**
 * Why a guest is not executing, though no move has stopped it. Such a guest is sent in one pass and
 * arrives in the same state. See journal/paused-guests.md.
 *
 * <p>Its migration never completes at the source. A completed one leaves QEMU in {@code
 * postmigrate}, from which it cannot be sent again without running, and in which a sleeping guest
 * crashes QEMU when it is resumed.
 */
public enum Idle {
  /** Its owner has paused it. No step of a move may give it {@code cont}. */
  PAUSED("paused"),
  /**
   * It has suspended itself to RAM. The move stops it for the whole copy so that it cannot wake,
   * and {@code cont} then puts it back to sleep.
   */
  ASLEEP("suspended to RAM");

  private static final int LEAST_QEMU = 10;
  private static final Duration ENDS_WITHIN = Duration.ofSeconds(30);

  private final String words;

  Idle(String words) {
    this.words = words;
  }

  /** Refuses a destination whose QEMU could not take the guest's disks without running it. */
  public void requireFit(String vm, QemuVersion destination) throws GuestRefusedException {
    if (destination.major() < LEAST_QEMU) {
      throw GuestRefusedException.because(
          vm,
          "it has %s, and a guest that is %s needs QEMU 10.0 or later"
              .formatted(destination, words));
    }
  }

  /** Why this guest cannot be moved in its present state, if it cannot. */
  public Optional<String> obstacle(QemuCommands qmp) throws IOException {
    String remedy = this == PAUSED ? "resume it" : "wake it";
    if (!Disks.hasInactiveNodes(qmp)) {
      return Optional.of(
          "it is %s, and moving it in that state needs QEMU 10.0 or later, so %s first"
              .formatted(words, remedy));
    } else if (!DiskLatches.canFence(qmp)) {
      return Optional.of(
          "it is %s and all its disks are read-only, so nothing could keep it stopped during the commit: %s first"
              .formatted(words, remedy));
    }
    return Optional.empty();
  }

  /**
   * Whether QEMU has given up a disk of the guest. A migration does that at both ends, and only
   * running or landing the guest takes the disks back. So such a copy may be out of date.
   */
  public static boolean hasGivenUpDisks(QemuCommands qmp) throws IOException {
    // To list the drives would touch their storage, which may hang.
    return new BlockGraph(qmp).permissions.stream().anyMatch(List::isEmpty);
  }

  /**
   * Stops a sleeping guest, so that it cannot wake during its copy. One that has just woken must
   * not be stopped, since the whole copy would be its downtime.
   */
  public static void keepFromWaking(QemuCommands qmp) throws IOException {
    if (!RunState.of(qmp).equals("suspended")) {
      throw new IOException("the guest woke up as its copy began");
    }
    qmp.call("stop");
  }

  /**
   * False for an arrival that nobody could ever resume. QEMU sends the run state that it last
   * stored, and an internal snapshot stores it again even if it then fails. If that is tried while
   * the source waits for its switchover, the guest arrives in {@code finish-migrate} and stays so.
   */
  public static boolean isResumable(QemuCommands arrival) throws IOException {
    return !RunState.of(arrival).equals("finish-migrate");
  }

  public static void requireResumable(QemuCommands arrival) throws IOException {
    if (!isResumable(arrival)) {
      throw new ResumeRefusedException(
          "a snapshot was tried during the guest's copy, so QEMU could never resume it here");
    }
  }

  /** Does for a paused guest what {@code cont} does before it runs one: takes its disks. */
  public static void takeDisks(QemuCommands qmp) throws IOException {
    try {
      qmp.call("blockdev-set-active", Map.of("active", true));
    } catch (QemuCommands.Refusal refusal) {
      throw new ResumeRefusedException(
          "QEMU cannot open the paused guest's disks: " + refusal.reason(), refusal);
    }
  }

  /** Ends the migration that sent an idle guest, which leaves the guest stopped. */
  public static void endMigration(QemuCommands qmp) throws IOException {
    if (!RunState.isSettled(qmp)) {
      qmp.call("migrate_cancel");
      Polling.await(ENDS_WITHIN, qmp, "end its migration", () -> RunState.isSettled(qmp));
    }
  }
}
