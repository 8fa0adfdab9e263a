package waves.control.ledger;

import java.util.Map;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Outcome;

/**
 * Whether a host may start a VM. An attempt's outcome cannot say: it may be days old, and the guest
 * may have been booted anywhere since.
 */
public enum Belonging {
  /** The log has it on the host, if only as gone, and no other host is seen to hold it. */
  HERE,
  ELSEWHERE,
  /** A move of it is open, or what another host holds of it is about to be known. */
  UNSURE;

  /**
   * Judges by the ledger as it is now.
   *
   * @param listings the latest of each connected host. They show a guest that was booted while the
   *     log still had it on a silent host
   * @param lastSeen the last that each host gave, of those that cannot say now what they hold
   */
  public static Belonging of(
      Ledger ledger,
      String vm,
      String host,
      Map<String, Listing> listings,
      Map<String, Listing> lastSeen) {
    Tracked tracked = ledger.fleet().find(vm);
    if (tracked == null || !startsOn(tracked).equals(host)) {
      return ELSEWHERE;
    }
    boolean unsure = ledger.attempts().ofVm(vm).stream().anyMatch(Belonging::isOpen);
    for (var entry : listings.entrySet()) {
      String other = entry.getKey();
      if (other.equals(host)) {
        continue;
      } else if (!Census.isAtRest(ledger, vm, other)) {
        unsure = true;
      } else if (names(entry.getValue(), vm)) {
        if (Census.isCurrent(ledger, other, entry.getValue())) {
          return ELSEWHERE;
        }
        unsure = true;
      }
    }
    for (var entry : lastSeen.entrySet()) {
      unsure |=
          !entry.getKey().equals(host) && mayHold(ledger, vm, entry.getKey(), entry.getValue());
    }
    return unsure ? UNSURE : HERE;
  }

  private static String startsOn(Tracked tracked) {
    String source = tracked.state().getRevertedTo();
    return tracked.state().getGone() && !source.isEmpty() ? source : tracked.host().name();
  }

  /** A move's own copy that does not run is no second guest. */
  private static boolean mayHold(Ledger ledger, String vm, String host, Listing last) {
    boolean ran =
        last.getGuestsList().stream()
            .anyMatch(guest -> guest.getVm().equals(vm) && guest.getState() == GuestState.RUNNING);
    return !ledger.agent(host).getOff()
        && (ran || (names(last, vm) && Census.isAtRest(ledger, vm, host)));
  }

  private static boolean isOpen(Attempt attempt) {
    return MoveRecords.undecided(attempt) || attempt.getOutcome() == Outcome.COMMITTED;
  }

  private static boolean names(Listing listing, String vm) {
    return listing.getGuestsList().stream()
        .anyMatch(guest -> guest.getVm().equals(vm) && guest.getState() != GuestState.ABSENT);
  }
}
