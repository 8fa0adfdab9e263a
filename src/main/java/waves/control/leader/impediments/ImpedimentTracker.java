package waves.control.leader.impediments;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.leader.impediments.FailingGuests.End;
import waves.control.leader.impediments.FailingGuests.Reached;
import waves.control.leader.impediments.FailingHosts.Failure;
import waves.control.leader.leases.DeliveryWatch;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.ledger.Admissions;
import waves.control.ledger.Attempts;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.Namesakes;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.planner.cost.Exclusives;
import waves.planner.cost.Impediments;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Shell;

/**
 * Finds the guests that cannot move live and the destinations that take none, from the inventory,
 * the hypervisors' listings and from the attempts that fail. Nothing here is logged: a new leader
 * reads the listings again, and tries the others afresh.
 */
public final class ImpedimentTracker implements FailingHosts.Records {
  /**
   * An attempt that is given up while its destination has been starting for this long has failed.
   */
  private static final double HUNG_S = 40;

  public final Misfits misfits = new Misfits(this::refitted);
  public final BookingRefusals bookings =
      new BookingRefusals(vm -> hasAlternative(vm, _ -> true), this::changed);
  public final UnprovedNetworks networks;
  private final Ledger ledger;
  private final CloudLimits cloud;
  private final Rivals rivals;
  private final ShutOffRefusals shutOff;
  private final UnprovedKinds unproved;
  private final Predicate<String> reachable;
  private final Map<String, Obstacle> declared = new HashMap<>();
  private final Map<String, Obstacle> listed = new HashMap<>();
  private final FailingHosts hosts = new FailingHosts(this, this::changed);
  private final FailingGuests guests =
      new FailingGuests(hosts, this::hasAlternative, this::changed);
  private @Nullable Impediments snapshot = Impediments.NONE;
  private long revision;
  private @Nullable SiteIndex declaredIn;

  public ImpedimentTracker(Ledger ledger, Predicate<String> reachable) {
    this.ledger = ledger;
    this.reachable = reachable;
    networks = new UnprovedNetworks(ledger, this::changed);
    cloud = new CloudLimits(ledger);
    rivals = new Rivals(ledger);
    shutOff = new ShutOffRefusals(ledger);
    unproved = new UnprovedKinds(ledger);
  }

  public Impediments current() {
    if (snapshot == null) {
      Map<String, Impediment> byVm = new TreeMap<>(guests.impediments());
      networks.addTo(byVm);
      misfits.homeless().forEach((vm, obstacle) -> byVm.put(vm, new Impediment(obstacle, false)));
      listed.forEach((vm, obstacle) -> byVm.put(vm, new Impediment(obstacle, false)));
      cloud.guests.forEach((vm, obstacle) -> byVm.put(vm, new Impediment(obstacle, false)));
      // What a hypervisor has shown is not hidden, since it holds under any files.
      declared.forEach((vm, obstacle) ->
          byVm.merge(
              vm,
              new Impediment(obstacle, false),
              (shown, said) -> shown.onTrial() ? said : shown));

      Map<String, Impediment> byHost = new TreeMap<>(hosts.impediments());
      byHost.putAll(cloud.hosts);
      Map<String, Impediments.Refusal> refusals = new HashMap<>(cloud.refusals);
      misfits.refusals().forEach((vm, own) -> refusals.merge(vm, own, Impediments.Refusal::and));
      bookings.addTo(byVm, refusals);
      shutOff.addTo(refusals);
      unproved.addTo(refusals);
      byVm.replaceAll(this::keepingItsWay);
      snapshot = new Impediments(byVm, byHost, refusals, rivals.known());
    }
    return snapshot;
  }

  /** A plain {@code move} would call off the move back that the advice is meant to try again. */
  private Impediment keepingItsWay(String vm, Impediment found) {
    Fleet fleet = ledger.fleet();
    return Shell.command("waves move", vm).equals(found.obstacle().fix())
            && fleet.find(vm) instanceof VmState tracked
            && tracked.goalHall().equals(fleet.site().evacuation().from())
        ? new Impediment(
            new Obstacle(found.obstacle().reason(), Shell.command("waves move --back", vm)),
            found.onTrial())
        : found;
  }

  /** Rises whenever {@link #current} changes. */
  public long revision() {
    return revision;
  }

  /** Takes what a check has found that guests must have to themselves. */
  public void found(Exclusives exclusives) {
    if (rivals.found(exclusives)) {
      changed();
    }
  }

  private void changed() {
    snapshot = null;
    revision++;
  }

  /** Its failures so far were on the way to hosts that it is now kept from, or that were mended. */
  private void refitted(String vm) {
    guests.forget(vm);
    changed();
  }

  @Override
  public boolean hasTakenAGuest(String host) {
    Fleet fleet = ledger.fleet();
    return fleet.residents(host).stream().anyMatch(vm -> fleet.get(vm).switchedEpochMs() != 0);
  }

  @Override
  public boolean isReceiving(String host) {
    return ledger.attempts().awaiting(host).stream()
        .anyMatch(attempt ->
            attempt.getDestination().equals(host) && attempt.getOutcome() != Outcome.ABORTED);
  }

  public boolean mayGoTo(String vm, String host) {
    return !misfits.bars(vm, host)
        && !shutOff.bars(vm, host)
        && !unproved.bars(vm, host)
        && !rivals.bars(vm, host)
        && !bookings.bars(vm, host)
        && !hosts.isClosed(host)
        && !cloud.bars(vm, host)
        && !hosts.prefersOthersTo(vm, host)
        && !guests.shuns(vm, host);
  }

  public boolean isRefusedBy(String vm, String host) {
    return guests.isRefusedBy(vm, host);
  }

  /** The VM that holds this one back: itself, or one of its declared group that must go with it. */
  public @Nullable String holder(VmState tracked) {
    Impediments now = current();
    if (now.guests().isEmpty()) {
      return null;
    }
    Fleet fleet = ledger.fleet();
    for (String vm :
        tracked.group().isEmpty() || tracked.staysInHall()
            ? List.of(tracked.name())
            : fleet.members(tracked.group())) {
      if (now.holding(vm) != null && fleet.get(vm).goal() != null) {
        return vm;
      }
    }
    return null;
  }

  /** Takes a host's listing. What it says of a guest in a move may be that move's doing. */
  public void listed(String host, Listing listing) {
    if (listing.getAnswered() && shutOff.listed(host, listing.getTakesShutOff())) {
      changed();
    }
    if (listing.getAnswered() && unproved.listed(host, listing)) {
      changed();
    }
    if (!ListingCheck.isCurrent(ledger, host, listing)) {
      return;
    }
    if (listing.getTellsNeeds() || listing.getTellsClaims()) {
      misfits.heard(host);
    }
    for (Guest guest : listing.getGuestsList()) {
      VmState tracked = ledger.fleet().find(guest.getVm());
      if (tracked != null && tracked.present() && tracked.host().name().equals(host)) {
        check(tracked, guest, host);
      }
    }
  }

  private void check(VmState tracked, Guest guest, String host) {
    String vm = tracked.name();
    Obstacle obstacle =
        GuestCheck.obstacle(
            tracked.listed(),
            guest,
            Namesakes.mayNotHaveRow(tracked, guest, ledger.fleet().site().limits()));
    // A hypervisor that hangs keeps its aborted attempt from ever being cleared away.
    boolean hangs = guest.getState() == GuestState.UNKNOWN;
    if (!Objects.equals(obstacle, listed.get(vm))
        && ledger.attempts().ofVm(vm).stream()
            .filter(attempt -> !hangs || attempt.getOutcome() != Outcome.ABORTED)
            .noneMatch(attempt -> Attempts.awaits(attempt, host))) {
      listed.compute(vm, (_, _) -> obstacle);
      guests.forget(vm);
      changed();
    }
  }

  /**
   * Takes an attempt that has just been decided.
   *
   * @param others the attempts that are still undecided
   */
  public void decided(LeaderAttempt flight, Collection<LeaderAttempt> others, double nowS) {
    String vm = flight.vm.name();
    String to = flight.destination().name();
    if (flight.attempt.getOutcome() != Outcome.ABORTED || flight.reports.source().getOwnerActed()) {
      return;
    }
    if (destinationFailure(flight, nowS) instanceof String reason) {
      if (!guests.isSuspect(vm) && !flight.reports.destination().getRefusedGuest()) {
        boolean receivesOthers =
            others.stream()
                .anyMatch(other ->
                    other.receiver.host.equals(to)
                        && other.reports.destinationStep() == Step.PREPARED);
        Failure start =
            flight.reports.destination().getHostAtFault() ? Failure.EMPTY_START : Failure.START;
        Failure failure = flight.round() > 0 ? Failure.LOAD : start;
        hosts.failed(to, vm, reason, failure, receivesOthers, nowS);
      }
      if (flight.reports.destination().getRefusedGuest()) {
        misfits.review();
      }
      guests.failed(vm, to, End.DESTINATION, reason, reached(flight), nowS);

    } else if (flight.reports.sourceStep() == Step.FAILED
        && !flight.reports.source().getOverran()
        && !flight.reports.source().getHeldBack()) {
      guests.failed(
          vm, to, End.SOURCE, flight.reports.source().getFailure(), reached(flight), nowS);
    } else if (flight.delivery.failedAt(nowS) == DeliveryWatch.Layer.SOURCE) {
      guests.failed(
          vm, to, End.SOURCE, DeliveryWatch.Layer.SOURCE.words(flight), reached(flight), nowS);
    }
  }

  /** Takes a committed attempt that has just landed, or been reverted. */
  public void concluded(LeaderAttempt flight, double nowS) {
    String vm = flight.vm.name();
    String to = flight.destination().name();
    if (flight.attempt.getOutcome() == Outcome.LANDED) {
      guests.forget(vm);
      guests.vindicated(to);
      bookings.forget(vm::equals);
      hosts.landed(vm, to, nowS);
    } else if (flight.reports.destinationStep() == Step.LOST) {
      String failure = flight.reports.destination().getFailure();
      String reason = failure.isEmpty() ? "the guest was lost before it could run" : failure;
      if (!guests.isSuspect(vm)) {
        hosts.failed(to, vm, reason, Failure.RESUME, false, nowS);
      }
      guests.failed(vm, to, End.DESTINATION, reason, Reached.COMMIT, nowS);
    }
  }

  private static @Nullable String destinationFailure(LeaderAttempt flight, double nowS) {
    double ageS = nowS - flight.seenAtS;
    if (flight.reports.destinationStep() == Step.FAILED) {
      return flight.reports.destination().getFailure();
    } else if (flight.delivery.failedAt(nowS) == DeliveryWatch.Layer.DESTINATION) {
      return DeliveryWatch.Layer.DESTINATION.words(flight);
    } else if (flight.reports.destinationHeard()
        && flight.reports.destinationStep() == Step.ASSIGNED
        && flight.receiver.silentS(nowS) < Timing.LEASE_S
        && ageS > HUNG_S) {
      return "the hypervisor had not started it after %.0f s".formatted(ageS);
    }
    return null;
  }

  private static Reached reached(LeaderAttempt flight) {
    return flight.round() > 1 || flight.switchover.firstOrderedAtS() < LeaderAttempt.NEVER
        ? Reached.WHOLE_COPY
        : Reached.FIRST_ROUND;
  }

  private boolean hasAlternative(String vm, Predicate<String> untried) {
    Fleet fleet = ledger.fleet();
    VmState tracked = fleet.find(vm);
    Goal goal = tracked == null ? null : tracked.goal();
    return tracked != null
        && goal != null
        && fleet.site().hosts().stream()
            .filter(host -> goal.halls().contains(host.hall()) && untried.test(host.name()))
            .filter(host -> reachable.test(host.name()) && !hosts.isClosed(host.name()))
            .filter(host -> !misfits.bars(vm, host.name()) && !bookings.bars(vm, host.name()))
            .filter(host -> !cloud.bars(vm, host.name()) && !rivals.bars(vm, host.name()))
            .anyMatch(host -> Admissions.wouldFit(ledger, tracked, host));
  }

  /** Gives another try to whatever an accepted command, or an agent's restart, may have mended. */
  public void applied(Entry entry, double nowS) {
    Command command = entry.getCommand();
    networks.retry(command.getMove().getVmsList());
    boolean asksAfresh =
        command.hasEvacuate() || command.hasDrain() || command.getSteerDrain().getResume();
    List<String> named =
        command.getSteerDrain().hasRetry()
            ? List.of(command.getSteerDrain().getRetry())
            : command.getMove().getVmsList();
    if (entry.hasJoined()
        || asksAfresh
        || command.getSetPreparing()
        || command.getMove().getBack()
        || named.stream().anyMatch(misfits::concerns)) {
      misfits.review();
    }
    if (entry.hasJoined()) {
      String host = entry.getJoined().getHost();
      hosts.forget(host);
      guests.retryThoseOf(host, nowS);
      guests.retry(vm -> ledger.fleet().residents(host).contains(vm), nowS);
    } else if (command.hasCordon() && !command.getCordon().getCordoned()) {
      hosts.forget(command.getCordon().getHost());
      guests.retryThoseOf(command.getCordon().getHost(), nowS);
    } else if (!named.isEmpty()) {
      if (named.stream().anyMatch(current().guests()::containsKey)) {
        changed();
      }
      guests.retry(Set.copyOf(named)::contains, nowS);
      bookings.forget(Set.copyOf(named)::contains);
    } else if (asksAfresh) {
      guests.retry(_ -> true, nowS);
      bookings.forget(_ -> true);
    }
  }

  /** Takes in a new inventory's word, and forgets the VMs and hosts that are no longer there. */
  public void followLedger() {
    Fleet fleet = ledger.fleet();
    if (!fleet.files().equals(declaredIn) || !declared.keySet().equals(fleet.declaredCold())) {
      declaredIn = fleet.files();
      declared.clear();
      fleet
          .get(fleet.declaredCold())
          .forEach(vm -> declared.put(vm.name(), Impediments.declared(vm.listed())));
      changed();
    }
    if (cloud.follow()) {
      changed();
    }
    // A guest's failures in one kind of move say nothing of the other, and nor do its needs.
    for (String vm : shutOff.follow()) {
      refitted(vm);
      misfits.review();
    }
    Predicate<String> gone =
        vm -> {
          VmState tracked = fleet.find(vm);
          return tracked == null || !tracked.present();
        };
    if (listed.keySet().removeIf(gone)) {
      changed();
    }
    misfits.keepOnly((vm, host) -> !gone.test(vm) && fleet.get(vm).host().name().equals(host));
    bookings.forget(gone);
    guests.names().stream().filter(gone).forEach(guests::forget);
    hosts.names().stream().filter(host -> fleet.findHost(host) == null).forEach(hosts::forget);
  }

  public void tick(double nowS) {
    hosts.tick(nowS);
    networks.tick();
    guests.tick(nowS);
    bookings.tick(nowS);
  }
}
