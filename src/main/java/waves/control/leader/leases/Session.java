package waves.control.leader.leases;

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
public final class Session {
  public static final double LONG_AGO = Double.NEGATIVE_INFINITY;

  /**
   * A request for a lease: when it was sent, on the agent's clock, and when it arrived, on ours.
   */
  public record Ask(double sentAtS, double arrivedAtS) {
    public static final Ask NONE = new Ask(0, LONG_AGO);
  }

  public final String host;

  /** The moves that this host sends, for as long as they may hold a lease. */
  public final List<LeaderAttempt> sending = new ArrayList<>();

  /** Those of its moves that run up a throttle or a pause, or have yet to have one checked. */
  public final Set<LeaderAttempt> metered = new LinkedHashSet<>();

  /** The moves to this host for which its next grant asks it to report at once. */
  public final List<LastCall> calls = new ArrayList<>();

  /** The attempts for its next grant's {@code offered_back} and {@code taken_back}. */
  public final Set<Long> offeredBack = new LinkedHashSet<>();

  public final Set<Long> takenBack = new LinkedHashSet<>();

  /** Between this leader and the host. */
  public final RoundTrip roundTrip = new RoundTrip();

  public final Readings readings = new Readings();
  public AgentClock clock = new AgentClock();
  public boolean connected;
  public boolean joining;

  /** Its latest request waits for the next proof. */
  public boolean asking;

  public boolean reconciling;

  /** The first listing on its connection has yet to be held against the log. */
  public boolean unchecked;

  /** Its last grant said to send no flows. */
  public boolean noFlows;

  public long incarnation;

  /** Its latest listing, with the guests that are in service as {@code RUNNING}. */
  public @Nullable Listing listing;

  /** The same as its agent sent it. */
  public Listing sent = Listing.getDefaultInstance();

  /** The number of the last request for a new listing. They rise, also from term to term. */
  public long asked;

  /** That of a request whose listing has yet to be checked against the log, or 0. */
  public long relist;

  public double remindedAtS = LONG_AGO;
  public Ask latest = Ask.NONE;

  /** The latest request that arrived before an entry that then committed in this term. */
  public Ask proved = Ask.NONE;

  /** Where the span that {@link waves.control.leader.grants.ClockCheck} is timing began. */
  public Ask timed = Ask.NONE;

  /** The host's time of day at its latest report, if it gave that. */
  public OptionalLong epochMs = OptionalLong.empty();

  private long reportSeq;

  public Session(String host, long incarnation) {
    this.host = host;
    this.incarnation = incarnation;
  }

  public void reincarnate(long next) {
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
  public boolean lacks(String vm) {
    return listing != null
        && listing.getAnswered()
        && listing.getGuestsList().stream().noneMatch(guest -> guest.getVm().equals(vm));
  }

  /** Whether that listing has a definition of this name with no process. */
  public boolean definesShutOff(String vm) {
    return listing != null && sent.getShutOffList().contains(vm);
  }

  /** The memory that its hypervisor starts a guest with, or 0 if it has not listed that guest. */
  public long bootBytes(String vm) {
    return listed(vm).map(guest -> guest.getMemoryBytes() - guest.getPluggedBytes()).orElse(0L);
  }

  public Optional<Guest> listed(String vm) {
    List<Guest> guests = listing == null ? List.of() : listing.getGuestsList();
    return guests.stream().filter(guest -> guest.getVm().equals(vm)).findAny();
  }

  /** Whether its listing was begun after the request of this number, which this leader made. */
  public boolean hasListed(long number) {
    return listing != null && number <= listing.getRelist() && listing.getRelist() <= asked;
  }

  public boolean hypervisorAnswers() {
    return listing != null && listing.getAnswered();
  }

  /** Whether that request is answered, or cannot be. */
  public boolean isThroughWith(long number) {
    return listing != null && (number == 0 || hasListed(number) || !listing.getAnswered());
  }

  public boolean heard() {
    return latest.arrivedAtS() > LONG_AGO;
  }

  /** Returns false for a report that a later one has overtaken. */
  public boolean hear(Report report, double nowS) {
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
  public double leaseLeftS(double nowS) {
    return proved.arrivedAtS() + Timing.LEASE_S - nowS;
  }

  public double silentS(double nowS) {
    return nowS - latest.arrivedAtS();
  }
}
