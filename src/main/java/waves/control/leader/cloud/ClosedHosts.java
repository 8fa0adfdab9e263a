package waves.control.leader.cloud;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane.Standing;
import waves.control.ControlPlane.Vacancy;
import waves.control.leader.leases.Session;
import waves.control.leader.storage.Finding;
import waves.control.ledger.Bookings;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.Booking;
import waves.site.Host;

/**
 * Has the control plane keep new guests off the hosts that are being emptied. One is left open
 * while a booking is bound for it, as when a group turns back. The same call then asks which hosts
 * are empty, so that no answer can pass the opening of its host.
 */
public final class ClosedHosts {
  /** Somebody else may have opened a host meanwhile. */
  private static final double REPEAT_S = 30;

  /** While any host is vacant. */
  private static final double WATCH_S = 2;

  private final Ledger ledger;
  private final CloudWitness witness;
  private final ControlPlaneCalls calls;
  private final RepeatedCall call = new RepeatedCall();
  private Set<String> emptied = Set.of();
  private Set<String> wanted = Set.of();
  private Set<String> mayBeClosed = Set.of();
  private @Nullable Set<String> confirmed;
  private long workRevision = -1;
  private long bookingsVersion = -1;
  private double calledAtS = Session.LONG_AGO;
  private double watchAtS = Session.LONG_AGO;

  public ClosedHosts(Ledger ledger, ControlPlaneCalls calls) {
    this.ledger = ledger;
    this.calls = calls;
    witness = new CloudWitness(ledger);
  }

  public boolean mayBeClosed(String host) {
    return mayBeClosed.contains(host);
  }

  public Finding witness(String host, double nowS) {
    followLedger();
    return witness.of(host, nowS);
  }

  public void tick(double nowS) {
    followLedger();
    if (call.isDue(nowS) && (!wanted.equals(confirmed) || nowS >= watchAtS)) {
      watchAtS = nowS + WATCH_S;
      Set<String> vacant = witness.vacant();
      if (!wanted.equals(confirmed) || !vacant.isEmpty() || nowS >= calledAtS + REPEAT_S) {
        ask(wanted, vacant, nowS);
      }
    }
  }

  private void ask(Set<String> hosts, Set<String> vacant, double nowS) {
    calledAtS = nowS;
    confirmed = null;
    mayBeClosed = ImmutableSet.copyOf(Sets.union(mayBeClosed, emptied));
    Set<String> off =
        vacant.stream()
            .filter(host -> ledger.agent(host).getOff())
            .collect(ImmutableSet.toImmutableSet());
    // The call fills it, and it is read only once the call's answer has been handed over.
    Map<String, Vacancy> said = new HashMap<>();
    calls.make(
        call,
        plane -> {
          Standing standing = plane.closeHosts(hosts);
          if (!vacant.isEmpty()) {
            said.putAll(plane.keepEmpty(vacant, hosts, off));
          }
          return standing;
        },
        (standing, _) -> {
          witness.hear(said, hosts, standing.why(), nowS);
          witness.keepClosed(wanted);
          if (standing.kind() == Standing.Kind.DONE) {
            confirmed = hosts;
            mayBeClosed = hosts;
          }
        },
        nowS);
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
    witness.keepClosed(wanted);
  }

  public Optional<String> warning(double nowS) {
    return call.needsAttention(nowS)
        ? Optional.of(
            "the control plane has yet to close the drained hosts to new guests, or to open the"
                + " others: "
                + call.why())
        : Optional.empty();
  }
}
