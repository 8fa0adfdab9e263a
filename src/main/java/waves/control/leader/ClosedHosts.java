package waves.control.leader;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane.Standing;
import waves.control.ledger.Bookings;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.Booking;
import waves.site.Host;

/**
 * Has the control plane keep new guests off the hosts that are being emptied. One is left open
 * while a booking is bound for it, as when a group turns back.
 */
final class ClosedHosts {
  /** Somebody else may have opened a host meanwhile. */
  private static final double REPEAT_S = 30;

  private final Ledger ledger;
  private final ControlPlaneCalls calls;
  private final RepeatedCall call = new RepeatedCall();
  private Set<String> emptied = Set.of();
  private Set<String> wanted = Set.of();
  private Set<String> mayBeClosed = Set.of();
  private @Nullable Set<String> confirmed;
  private long workRevision = -1;
  private long bookingsVersion = -1;
  private double repeatAtS;

  ClosedHosts(Ledger ledger, ControlPlaneCalls calls) {
    this.ledger = ledger;
    this.calls = calls;
  }

  boolean mayBeClosed(String host) {
    return mayBeClosed.contains(host);
  }

  void tick(double nowS) {
    followLedger();
    if (call.isDue(nowS) && (!wanted.equals(confirmed) || nowS >= repeatAtS)) {
      Set<String> hosts = wanted;
      confirmed = null;
      mayBeClosed = ImmutableSet.copyOf(Sets.union(mayBeClosed, emptied));
      calls.make(
          call,
          plane -> plane.closeHosts(hosts),
          (standing, atS) -> {
            if (standing.kind() == Standing.Kind.DONE) {
              confirmed = hosts;
              mayBeClosed = hosts;
              repeatAtS = atS + REPEAT_S;
            }
          },
          nowS);
    }
  }

  private void followLedger() {
    if (workRevision != ledger.workRevision()) {
      Fleet fleet = ledger.fleet();
      emptied =
          fleet.site().hosts().stream()
              .filter(host -> Bookings.areNeededOn(fleet, host) && fleet.isDrained(host))
              .map(Host::name)
              .collect(ImmutableSet.toImmutableSet());
    } else if (bookingsVersion == ledger.bookings().version()) {
      return;
    }
    workRevision = ledger.workRevision();
    bookingsVersion = ledger.bookings().version();
    Set<String> entered =
        ledger.bookings().all().stream()
            .map(Booking::getDestination)
            .filter(emptied::contains)
            .collect(ImmutableSet.toImmutableSet());
    wanted = entered.isEmpty() ? emptied : ImmutableSet.copyOf(Sets.difference(emptied, entered));
  }

  Optional<String> warning(double nowS) {
    return call.needsAttention(nowS)
        ? Optional.of(
            "the control plane has yet to close the drained hosts to new guests, or to open the"
                + " others: "
                + call.why())
        : Optional.empty();
  }
}
