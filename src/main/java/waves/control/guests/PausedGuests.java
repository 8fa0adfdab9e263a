package waves.control.guests;

import java.util.function.Predicate;
import waves.control.proto.AttemptReport;
import waves.control.proto.Guest;
import waves.control.proto.GuestOrBuilder;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;

/**
 * How the protocol treats a guest that its owner has paused. It is placed, counted and moved like a
 * running one, and the hypervisor's driver keeps it paused. Agents list it as {@code PAUSED} with a
 * flag, so a leader of an earlier release takes it for a stopped copy and leaves it alone.
 */
public final class PausedGuests {
  /** How long the switchover of an idle guest may take. Nobody can resume it meanwhile. */
  public static final double SWITCHOVER_LIMIT_S = 10;

  private PausedGuests() {}

  /** Whether it is the guest itself, in the state that its owner wants, and no stopped copy. */
  public static boolean isInService(GuestOrBuilder guest) {
    return guest.getState() == GuestState.RUNNING || guest.getPausedByOwner() || guest.getShutOff();
  }

  /**
   * Returns the listing as the leader reads it, with each paused guest as {@code RUNNING}.
   *
   * @param isElsewhere whether the log has a VM on another host. A paused guest of that name may be
   *     an old copy that bears no sign of it, so it stays a stopped stray
   */
  public static Listing asInService(Listing listing, Predicate<String> isElsewhere) {
    if (listing.getGuestsList().stream().noneMatch(Guest::getPausedByOwner)) {
      return listing;
    }
    Listing.Builder read = listing.toBuilder();
    for (Guest.Builder guest : read.getGuestsBuilderList()) {
      if (guest.getPausedByOwner() && !isElsewhere.test(guest.getVm())) {
        guest.setState(GuestState.RUNNING);
      }
    }
    return read.build();
  }

  /**
   * An agent of an earlier release refuses an idle guest by failing to read its description. That
   * says nothing of the other guests that its host can take, and is put in an operator's words.
   */
  public static AttemptReport explained(AttemptReport ofDestination) {
    return ofDestination.getFailure().startsWith("Unrecognized field \"paused\"")
        ? ofDestination.toBuilder()
            .setRefusedGuest(true)
            .setFailure(
                "the guest is paused or asleep, and the destination's agent is too old to keep it"
                    + " so: upgrade that agent")
            .build()
        : ofDestination;
  }
}
