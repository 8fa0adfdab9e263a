package waves.control.leader;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.RoundTrip;
import waves.control.Timing;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.control.proto.Report;

/** What the leader has heard from one incarnation of a host's agent. Failover forgets it. */
final class Session {
  static final double LONG_AGO = Double.NEGATIVE_INFINITY;

  /**
   * A request for a lease: when it was sent, on the agent's clock, and when it arrived, on ours.
   */
  record Ask(double sentAtS, double arrivedAtS) {
    static final Ask NONE = new Ask(0, LONG_AGO);
  }

  final String host;

  /** The moves that this host sends, for as long as they may hold a lease. */
  final List<Flight> sending = new ArrayList<>();

  /** Those of its moves that run up a throttle or a pause, or have yet to have one checked. */
  final Set<Flight> metered = new LinkedHashSet<>();

  /** The moves to this host for which its next grant asks it to report at once. */
  final List<LastCall> calls = new ArrayList<>();

  /** The attempts for its next grant's {@code offered_back} and {@code taken_back}. */
  final Set<Long> offeredBack = new LinkedHashSet<>();

  final Set<Long> takenBack = new LinkedHashSet<>();

  /** Between this leader and the host. */
  final RoundTrip roundTrip = new RoundTrip();

  AgentClock clock = new AgentClock();
  boolean connected;
  boolean joining;

  /** Its latest request waits for the next proof. */
  boolean asking;

  boolean reconciling;

  /** The first listing on its connection has yet to be held against the log. */
  boolean unchecked;

  /** Its last grant said to send no flows. */
  boolean noFlows;

  long incarnation;
  @Nullable Listing listing;

  /** The number of the last request for a new listing. They rise, also from term to term. */
  long asked;

  /** That of a request whose listing has yet to be checked against the log, or 0. */
  long relist;

  double remindedAtS = LONG_AGO;
  Ask latest = Ask.NONE;

  /** The latest request that arrived before an entry that then committed in this term. */
  Ask proved = Ask.NONE;

  /** Where the span that {@link ClockCheck} is timing began. */
  Ask timed = Ask.NONE;

  /** The host's time of day at its latest report, if it gave that. */
  OptionalLong epochMs = OptionalLong.empty();

  private long reportSeq;

  Session(String host, long incarnation) {
    this.host = host;
    this.incarnation = incarnation;
  }

  void reincarnate(long next) {
    incarnation = next;
    listing = null;
    latest = Ask.NONE;
    proved = Ask.NONE;
    timed = Ask.NONE;
    clock = new AgentClock();
    reportSeq = 0;
    metered.clear();
  }

  /** Whether its hypervisor's latest listing is without this guest. */
  boolean lacks(String vm) {
    return listing != null
        && listing.getAnswered()
        && listing.getGuestsList().stream().noneMatch(guest -> guest.getVm().equals(vm));
  }

  /** The memory that its hypervisor starts a guest with, or 0 if it has not listed that guest. */
  long bootBytes(String vm) {
    return listed(vm).map(guest -> guest.getMemoryBytes() - guest.getPluggedBytes()).orElse(0L);
  }

  Optional<Guest> listed(String vm) {
    List<Guest> guests = listing == null ? List.of() : listing.getGuestsList();
    return guests.stream().filter(guest -> guest.getVm().equals(vm)).findAny();
  }

  /** Whether its listing was begun after the request of this number, which this leader made. */
  boolean hasListed(long number) {
    return listing != null && number <= listing.getRelist() && listing.getRelist() <= asked;
  }

  boolean hypervisorAnswers() {
    return listing != null && listing.getAnswered();
  }

  /** Whether that request is answered, or cannot be. */
  boolean isThroughWith(long number) {
    return listing != null && (number == 0 || hasListed(number) || !listing.getAnswered());
  }

  boolean heard() {
    return latest.arrivedAtS() > LONG_AGO;
  }

  /** Returns false for a report that a later one has overtaken. */
  boolean hear(Report report, double nowS) {
    if (report.getSeq() <= reportSeq) {
      return false;
    }
    reportSeq = report.getSeq();
    epochMs =
        report.hasSentEpochMs() ? OptionalLong.of(report.getSentEpochMs()) : OptionalLong.empty();
    latest = new Ask(report.getSentAtS(), nowS);
    clock.hear(latest);
    return true;
  }

  /** About how long a lease granted now would last. */
  double leaseLeftS(double nowS) {
    return proved.arrivedAtS() + Timing.LEASE_S - nowS;
  }

  double silentS(double nowS) {
    return nowS - latest.arrivedAtS();
  }
}
