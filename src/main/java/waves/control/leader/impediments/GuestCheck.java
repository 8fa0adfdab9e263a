package waves.control.leader.impediments;

import org.jspecify.annotations.Nullable;
import waves.control.guests.PausedGuests;
import waves.control.ledger.ListingCheck;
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
    if (guest.getShutOff() && !guest.getObstacle().isEmpty()) {
      return new Obstacle(
          "it is shut off, and cannot be moved: %s; remove the cause and try again, move it by hand, or leave it with `%s`"
              .formatted(guest.getObstacle(), Shell.command("waves leave", listed.name())),
          Shell.command("waves move", listed.name()));
    } else if (!guest.getObstacle().isEmpty() || !PausedGuests.isInService(guest)) {
      return new Obstacle(
          "it cannot move live: " + cause(guest), Shell.command("waves move", listed.name()));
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
    } else if (!guest.getShutOff() && ListingCheck.isLarger(guest, listed)) {
      // Room is held for the inventory's size, and memory is never overcommitted.
      return new Obstacle(
          "it has %.3f GiB of memory, and the inventory says %.3f; correct its memory_gib"
              .formatted(guest.getMemoryBytes() / Units.GIB, listed.memoryBytes() / Units.GIB),
          null);
    }
    return null;
  }

  /** A new or a restored cluster does not know of the moves that have left stopped copies. */
  private static String cause(Guest guest) {
    boolean isStoppedCopy = guest.getState() == GuestState.PAUSED && !guest.getPausedByOwner();
    String said =
        !guest.getObstacle().isEmpty()
            ? guest.getObstacle()
            : isStoppedCopy ? "it is paused" : "it is not running";
    return isStoppedCopy
        ? said
            + ". First check that no other host has run the guest since it stopped here, which"
            + " would make this an old copy; if none has, resume it and try again"
        : said + "; " + REMEDY;
  }
}
