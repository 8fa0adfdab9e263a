package waves.control.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.flows.TrafficEstimate;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.agents.BookingTracker;
import waves.control.leader.grants.LoweredBudgets;
import waves.control.leader.impediments.Misfit;
import waves.control.leader.leases.DeliveryWatch;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.LinkAccount;
import waves.control.leader.moves.Doubt;
import waves.control.leader.moves.HypervisorTimes;
import waves.control.leader.moves.LeaderAttempts;
import waves.control.leader.poweroff.Evidence;
import waves.control.leader.poweroff.EvidenceRound;
import waves.control.leader.seeds.SeedFacts;
import waves.control.leader.seeds.SeedFinding;
import waves.control.leader.seeds.Seeder;
import waves.control.leader.storage.DiskFolders;
import waves.control.leader.storage.Finding;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.planner.PlanInput;
import waves.planner.api.AttemptView;
import waves.planner.api.Dispatcher;
import waves.planner.cost.Backlog;
import waves.planner.cost.Exclusives;
import waves.planner.cost.Impediments;
import waves.site.Store;

/** What a read may see. It is live, so copy what is needed before the callback returns. */
public final class LeaderView {
  private final Ledger ledger;
  private final AgentRegistry registry;
  private final Supplier<EvidenceRound> witnesses;
  private final LeaderAttempts flights;
  private final Leases leases;
  private final Seeder seeder;
  private final BookingTracker bookings;
  private final LoweredBudgets budgets;
  private final @Nullable Dispatcher dispatcher;
  private final double nowS;

  /**
   * An unsettled attempt, with each host's latest step.
   *
   * @param stoppedForS how long its guest has been stopped and is not yet known to run again, or 0
   */
  public record Unsettled(
      Attempt attempt, Step source, Step destination, double stoppedForS, Hindrance hindrance) {}

  /**
   * What keeps a copy from going on, or a host from carrying out an outcome.
   *
   * @param words names the host, and quotes its hypervisor; empty if nothing is in the way
   * @param sourceCopy what the source last knew of its own copy
   * @param orderUnanswered the source was told to stop its guest, and has been silent since
   */
  public record Hindrance(String words, GuestState sourceCopy, boolean orderUnanswered) {
    public static final Hindrance NONE = new Hindrance("", GuestState.UNKNOWN, false);

    /** Whether the source has failed to resume its guest, or may have stopped it unheard. */
    public boolean keepsStopped() {
      return orderUnanswered || (!words.isEmpty() && sourceCopy == GuestState.PAUSED);
    }
  }

  /** What is leased on a link in its busier direction, and what is carried. */
  public record LinkLeases(
      String link,
      double budgetBytesPerS,
      double leasedBytesPerS,
      double carriedBytesPerS,
      double roundTripS,
      double allowanceBytes,
      int moves) {}

  LeaderView(
      Ledger ledger,
      AgentRegistry registry,
      Supplier<EvidenceRound> witnesses,
      LeaderAttempts flights,
      Leases leases,
      Seeder seeder,
      BookingTracker bookings,
      LoweredBudgets budgets,
      @Nullable Dispatcher dispatcher,
      double nowS) {
    this.ledger = ledger;
    this.registry = registry;
    this.witnesses = Suppliers.memoize(witnesses::get);
    this.flights = flights;
    this.leases = leases;
    this.seeder = seeder;
    this.bookings = bookings;
    this.budgets = budgets;
    this.dispatcher = dispatcher;
    this.nowS = nowS;
  }

  public Ledger ledger() {
    return ledger;
  }

  /** Null until there is an inventory. */
  public @Nullable Dispatcher dispatcher() {
    return dispatcher;
  }

  /**
   * What a plan of this work would start from, for another thread to gather. The ledger must have
   * an inventory.
   */
  public Supplier<PlanInput> input(Supplier<Backlog> work, long epochMs) {
    return requireNonNull(dispatcher).input(seeder.backlogs().of(work, epochMs));
  }

  public SeedFacts seeds() {
    return seeder.facts(ledger, nowS);
  }

  public List<SeedFinding> seedFindings() {
    return seeder.placer().findings(nowS);
  }

  public List<DiskFolders.HostFolders> diskFolders() {
    return registry.diskFolders();
  }

  public Impediments impediments() {
    return registry.impediments.current();
  }

  /** How many hosts have yet to check their guests for the latest survey. */
  public int relisting() {
    return registry.relisting();
  }

  /** How often this leader has compared some host's listing with the ledger. */
  public long listingsChecked() {
    return registry.checks();
  }

  /** From every flow summary that has come. The ledger must have an inventory. */
  public TrafficEstimate traffic() {
    return registry.flows.latest(ledger.fleet().site());
  }

  public HypervisorTimes hypervisorTimes() {
    return flights.hypervisorTimes;
  }

  public double nowS() {
    return nowS;
  }

  /** The undecided attempts, oldest first. */
  public Collection<AttemptView> moves() {
    return Collections.unmodifiableCollection(flights.undecided());
  }

  public List<Unsettled> unsettled() {
    return flights.all().stream().map(this::unsettled).toList();
  }

  /** Whether an abort found its guest stopped, and its source has said nothing better since. */
  public static boolean wasLeftStopped(Attempt attempt, Step source) {
    return attempt.getStoppedEpochMs() != 0 && source != Step.FAILED && source != Step.DONE;
  }

  private Unsettled unsettled(LeaderAttempt flight) {
    Attempt attempt = flight.attempt;
    Hindrance hindrance = hindrance(flight);
    boolean stopped =
        attempt.getDoubted()
            ? !Doubt.of(flight, ledger).guestRuns()
            : switch (attempt.getOutcome()) {
              case COMMITTED -> true;
              case REVERTED -> !attempt.getSourceSettled();
              case UNDECIDED, ABORTED ->
                  (flight.reports.stopped()
                          || hindrance.keepsStopped()
                          || wasLeftStopped(attempt, flight.reports.sourceStep()))
                      && !attempt.getSourceSettled();
              case LANDED, UNRECOGNIZED -> false;
            };
    double knownS = Math.min(flight.switchover.stoppedAtS(), flight.switchover.unansweredSinceS());
    double sinceS = knownS < LeaderAttempt.NEVER ? knownS : flight.seenAtS;
    return new Unsettled(
        attempt,
        flight.reports.sourceStep(),
        flights.isInDoubt(flight) ? Step.IN_DOUBT : flight.reports.destinationStep(),
        stopped ? nowS - sinceS : 0,
        hindrance);
  }

  /** That of the host which should run the guest comes first. */
  private Hindrance hindrance(LeaderAttempt flight) {
    if (flight.attempt.getDoubted()) {
      Doubt doubt = Doubt.of(flight, ledger);
      boolean noCopy = doubt.source() == Doubt.Held.NOTHING;
      return new Hindrance(
          doubt.words(registry.secondCopies.otherHostOf(flight.vm.name())),
          noCopy ? GuestState.ABSENT : GuestState.UNKNOWN,
          false);
    }
    String source = flight.reports.source().getTrouble();
    String destination = flight.reports.destination().getTrouble();
    GuestState copy = flight.reports.source().getCopy();
    boolean unanswered =
        flight.switchover.unansweredSinceS() < LeaderAttempt.NEVER
            && flight.sender.silentS(nowS) > 2 * Timing.REPORT_S;
    boolean uncommitted = flight.undecided() || flight.attempt.getOutcome() == Outcome.ABORTED;
    if (unanswered || (uncommitted && flight.reports.stoppedUnheard())) {
      return new Hindrance("", GuestState.UNKNOWN, true);
    } else if (flight.undecided()
        && flight.delivery.stuckAt() instanceof DeliveryWatch.Layer layer) {
      return new Hindrance(layer.words(flight), GuestState.UNKNOWN, false);
    } else if (flights.isInDoubt(flight)
        && destination.isEmpty()
        && copy != GuestState.ABSENT
        && !flight.attempt.getShutOff()
        && flight.receiver.definesShutOff(flight.vm.name())) {
      return new Hindrance(
          "%s has it shut off. If its owner shut it down there, end the stopped copy on %s before you resolve it, or that copy resumes"
              .formatted(flight.receiver.host, flight.sender.host),
          copy,
          false);
    } else if (!source.isEmpty() && flight.attempt.getOutcome() != Outcome.COMMITTED) {
      return new Hindrance("On %s: %s".formatted(flight.sender.host, source), copy, false);
    } else if (!destination.isEmpty()) {
      return new Hindrance(
          "On %s: %s".formatted(flight.receiver.host, destination),
          copy == GuestState.PAUSED ? GuestState.UNKNOWN : copy,
          false);
    }
    return new Hindrance("", copy, false);
  }

  /** Whether the host's agent has joined, is connected, and has answered this leader. */
  public boolean reachable(String host) {
    return registry.reachable(host);
  }

  /**
   * By host, what the witnesses say for this read of those that are to be emptied, unless they
   * merely hold VMs. The ledger must have an inventory.
   */
  public Map<String, Evidence> evidence() {
    return witnesses.get().ofHosts();
  }

  /** The same for each store of the hall that is being emptied. */
  public Map<Store, Finding> stores() {
    return witnesses.get().ofStores();
  }

  /** Whose disks the hall will serve when it is empty. The ledger must have an inventory. */
  public List<String> disksServedAfterwards() {
    return registry.dependents.servedAfterwards();
  }

  /**
   * Takes what a check of the guests' needs has found. Unlike the rest, it may be called after the
   * read, on the core's thread.
   *
   * @param destinations by VM, those of its way that answered
   * @param whole every host that was asked has answered
   */
  public void foundMisfits(
      List<Misfit> misfits, Function<String, Set<String>> destinations, boolean whole, double atS) {
    registry.impediments.misfits.found(misfits, destinations, whole, atS);
    registry.impediments.followLedger();
  }

  /** Takes what guests must have to themselves. It too may be called after the read. */
  public void foundExclusives(Exclusives exclusives) {
    registry.impediments.found(exclusives);
  }

  /** Takes the round trips that probes found, by path. It too may be called after the read. */
  public void probedPaths(Map<String, Double> roundTripsS) {
    leases.accounts().probed(roundTripsS);
  }

  /** By path. One that was probed in vain has 0, and one that was never tried has none. */
  public Map<String, Double> roundTripsS() {
    return leases.accounts().knownRoundTripsS();
  }

  public boolean wasTimedByStreams(String path) {
    return leases.accounts().wasTimedByStreams(path);
  }

  /** By VM, why two of its disks cannot both leave the hall's stores. */
  public Map<String, String> diskClashes() {
    return registry.dependents.clashes();
  }

  /** Whether the host's listing is due, and not yet overdue. */
  public boolean awaits(String host) {
    return registry.awaits(host);
  }

  /** What the host's hypervisor holds, or null if that is unknown or a move has outdated it. */
  public @Nullable Listing listing(String host) {
    return registry.currentListing(host);
  }

  /**
   * The hosts for which {@link #reachable}, {@link #listing} or the ledger's agent may have changed
   * since this was last called in the term.
   */
  public Set<String> takeChangedHosts() {
    return registry.takeChanged();
  }

  /** By host, the rate of those that carry less than the inventory says. */
  public Map<String, Double> slowHosts() {
    return leases.slowHosts().confirmed();
  }

  /**
   * The lowered budgets that silent hosts keep from being in force, and the control plane's
   * troubles.
   */
  public List<String> warnings() {
    return Streams.concat(
            budgets.warnings(nowS).stream(), bookings.warnings(nowS).stream(), scatteredGroups())
        .toList();
  }

  private Stream<String> scatteredGroups() {
    var groups = ledger().fleet().scattered();
    int more = groups.size() - 1;
    return groups.entrySet().stream()
        .limit(1)
        .map(group ->
            "group %s runs in %s, and nothing is joining it%s; `waves drain --host HOST --to HALL` moves a whole group"
                .formatted(
                    group.getKey(),
                    String.join(" and ", group.getValue()),
                    more == 0 ? "" : " or %,d more".formatted(more)));
  }

  public List<LinkLeases> links() {
    return leases
        .accounts()
        .busierWays(way -> way.heldBytesPerS + way.heldAllowanceBytes + way.carriedBytesPerS(nowS))
        .stream()
        .map(account ->
            new LinkLeases(
                account.name,
                (double) account.budgetBytesPerS,
                account.leasedBytesPerS(),
                account.carriedBytesPerS(nowS),
                leases.accounts().roundTripS(account.name),
                (double) account.heldAllowanceBytes,
                (int) leases.flights().stream().filter(f -> flowsOn(f, account)).count()))
        .toList();
  }

  private static boolean flowsOn(LeaderAttempt flight, LinkAccount link) {
    return flight.lease.crosses(
        link, lane -> lane.targetBytesPerS > 0 && lane.grantedBytesPerS > 0);
  }
}
