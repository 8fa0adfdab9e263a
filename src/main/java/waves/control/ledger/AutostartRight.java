package waves.control.ledger;

import java.util.Map;
import java.util.stream.Stream;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.site.Host;

/**
 * Whether a host may autostart a VM. An attempt's outcome cannot say: it may be days old, and the
 * guest may have been booted anywhere since.
 */
public enum AutostartRight {
  /**
   * The log has it on the host, if only as gone, and every other host is off or seen not to hold
   * it.
   */
  HERE,
  ELSEWHERE,
  /** A move of it is open, or what another host holds of it is not known. */
  UNSURE;

  /**
   * Judges by the ledger as it is now.
   *
   * @param listings the latest of each connected host. They show a guest that was booted while the
   *     log still had it on a silent host
   */
  public static AutostartRight of(
      Ledger ledger, String vm, String host, Map<String, Listing> listings) {
    VmState tracked = ledger.fleet().find(vm);
    if (tracked == null || !tracked.host().name().equals(host)) {
      return ELSEWHERE;
    }
    boolean unsure =
        ledger.attempts().ofVm(vm).stream().anyMatch(Attempts::isLive)
            || isAnyBlind(ledger, host, listings);
    for (var entry : listings.entrySet()) {
      String other = entry.getKey();
      if (other.equals(host)) {
        continue;
      } else if (!ListingCheck.isAtRest(ledger, vm, other)) {
        unsure = true;
      } else if (names(entry.getValue(), vm)) {
        if (ListingCheck.isCurrent(ledger, other, entry.getValue())) {
          return ELSEWHERE;
        }
        unsure = true;
      }
    }
    return unsure ? UNSURE : HERE;
  }

  private static boolean isAnyBlind(Ledger ledger, String host, Map<String, Listing> listings) {
    return Stream.concat(
            ledger.fleet().site().hosts().stream().map(Host::name),
            ledger.agents().stream().map(AgentState::getHost))
        .filter(other -> !other.equals(host) && !ledger.agent(other).getOff())
        .anyMatch(
            other -> !listings.getOrDefault(other, Listing.getDefaultInstance()).getAnswered());
  }

  private static boolean names(Listing listing, String vm) {
    return listing.getGuestsList().stream()
        .anyMatch(guest -> guest.getVm().equals(vm) && guest.getState() != GuestState.ABSENT);
  }
}
