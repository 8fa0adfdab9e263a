package waves.control.leader.impediments;

import org.jspecify.annotations.Nullable;
import waves.control.ledger.Census;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.planner.work.Obstacle;
import waves.site.Shell;
import waves.site.Units;
import waves.site.Vm;

/**
 * Judges, from what its hypervisor lists, whether a guest that no move involves could move live.
 */
final class GuestCheck {
  static final String REMEDY = "move it cold, or remove the cause and try again";

  private GuestCheck() {}

  /** Null if nothing is seen to be in the way. */
  static @Nullable Obstacle obstacle(Vm listed, Guest guest, boolean mayNotHaveRow) {
    if (!guest.getObstacle().isEmpty() || guest.getState() != GuestState.RUNNING) {
      String cause = guest.getObstacle().isEmpty() ? "it is not running" : guest.getObstacle();
      // A new or a restored cluster does not know of the moves that have left such copies.
      String caution =
          guest.getState() == GuestState.PAUSED
              ? "end this copy if a move left it and the guest has run elsewhere since; otherwise "
              : "";
      return new Obstacle(
          "it cannot move live: %s; %s%s".formatted(cause, caution, REMEDY),
          Shell.command("waves move", listed.name()));
    } else if (listed.isOtherThan(guest.getUuid())) {
      // The row's limits and rules were written for another guest.
      return new Obstacle(
          "it has the UUID %s, and its row is for %s, another VM of that name; correct the row"
              .formatted(guest.getUuid(), listed.uuid()),
          null);
    } else if (mayNotHaveRow) {
      return new Obstacle(
          "an earlier VM of its name had another UUID, so its row's group and limits may be that one's; correct the row, give it the uuid %s, and survey"
              .formatted(guest.getUuid()),
          null);
    } else if (Census.isLarger(guest, listed)) {
      // Room is held for the inventory's size, and memory is never overcommitted.
      return new Obstacle(
          "it has %.3f GiB of memory, and the inventory says %.3f; correct its memory_gib"
              .formatted(guest.getMemoryBytes() / Units.GIB, listed.memoryBytes() / Units.GIB),
          null);
    }
    return null;
  }
}
