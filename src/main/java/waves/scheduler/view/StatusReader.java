package waves.scheduler.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.ledger.FailedChecks;
import waves.control.ledger.FinishedTimes;
import waves.control.ledger.Fleet;
import waves.control.ledger.FurtherHalls;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerSnapshots;
import waves.control.ledger.PowerOff;
import waves.control.ledger.ShutOffDefinitions;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Outcome;
import waves.control.proto.Request;
import waves.control.proto.Snapshot;
import waves.control.proto.SplitState;
import waves.planner.api.AttemptView;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.cost.Exclusives;
import waves.planner.cost.Impediments;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.links.LinkState;
import waves.planner.model.Compression;
import waves.planner.model.Writes;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Measurements.CountedLink;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;

/**
 * Copies what a read needs from the live leader. It runs on the leader's thread, so it only copies.
 */
public final class StatusReader {
  private final String leader;
  private final LiveState view;
  private final Ledger ledger;
  private final Map<String, LatestReading> readings;
  private final long epochMs;
  private final LeaderFacts leaderFacts;
  private final Outlook outlook;
  private final VmIndex index;

  /** {@code readings} are by link. */
  StatusReader(
      String leader,
      LiveState view,
      LeaderFacts leaderFacts,
      VmIndex index,
      Map<String, LatestReading> readings,
      long epochMs) {
    this.leader = leader;
    this.view = view;
    this.ledger = view.ledger();
    this.leaderFacts = leaderFacts;
    this.outlook = leaderFacts.outlook();
    this.index = index;
    this.readings = readings;
    this.epochMs = epochMs;
  }

  public StatusSnapshot snapshot() {
    return snapshot(false);
  }

  /** {@code closed} if the ledger is that of an evacuation which another has followed. */
  StatusSnapshot snapshot(boolean closed) {
    return new StatusSnapshot(facts(closed), index);
  }

  /** The rest of the work, for another thread. */
  public Function<FleetFilter, FleetLists> fleet() {
    StatusSnapshot.Facts facts = facts(false);
    List<Host> usable = facts.hosts().stream().map(one -> ledger.usable(one.host())).toList();
    Set<String> closed = ledger.fleet().keptEmpty();
    return filter -> new FleetLists(facts, Maps.uniqueIndex(usable, Host::name), closed, filter);
  }

  private StatusSnapshot.Facts facts(boolean closed) {
    boolean stocked = ledger.hasInventory();
    String hall = ledger.fleet().site().evacuation().from();
    VmTable vms = ledger.fleet().copyOfAll();
    return new StatusSnapshot.Facts(
        leader,
        stocked ? ledger.fleet().site() : null,
        FinishedTimes.shown(ledger.settings()),
        ledger.emptying(),
        ledger.fleet().isReturning(),
        ledger.fleet().returnsUnswapped(),
        vms,
        rows(flights(_ -> true), () -> index.involved(vms, hall)),
        leaderFacts.hosts(),
        leaderFacts.evidence().get(),
        leaderFacts.stores().get(),
        leaderFacts.unlisted(),
        leaderFacts.schedulers(),
        Maps.toMap(
            Iterables.transform(ledger.outsiders(), AgentState::getHost),
            host -> new ShutOffDefinitions(ledger).staying(host, null)),
        stocked ? ledger.fleet().programsFailed() : List.of(),
        stocked ? FailedChecks.inWords(ledger) : Map.of(),
        stocked ? ledger.fleet().unchecked() : List.of(),
        List.copyOf(ledger.events().troubles()),
        stocked ? PowerOff.of(ledger, closed) : PowerOff.NONE,
        links(),
        view.slowHosts(),
        ledger.assumesMtu(),
        outlook,
        new ArrayList<>(ledger.history().actions()),
        new ArrayList<>(ledger.history().usage()),
        new ArrayList<>(ledger.history().drainUsage().points()));
  }

  /** Throws {@link NoSuchElementException} for a VM that the ledger lacks. */
  public VmStatus vm(String name) {
    VmState vm = ledger.hasInventory() ? ledger.fleet().find(name) : null;
    if (vm == null) {
      throw new NoSuchElementException("The cluster knows no VM " + name + ".");
    }

    Fleet fleet = ledger.fleet();
    List<VmState> group = fleet.members(vm.group()).stream().map(fleet::get).toList();
    return rows(flights(name::equals), () -> group).now(vm);
  }

  /** The rest of the work, for another thread. */
  public Supplier<Measurements> measurements() {
    List<CountedLink> counted = countedLinks();
    Dispatcher dispatcher = view.dispatcher();
    if (dispatcher == null) {
      return () ->
          new Measurements(
              0,
              List.of(),
              List.of(),
              0,
              0,
              0,
              0,
              0,
              counted,
              List.of(),
              List.of(),
              List.of(),
              Exclusives.NONE);
    }
    VmTable vms = ledger.fleet().copyOfAll();
    Supplier<Map<String, Writes>> known = dispatcher.measured();
    Supplier<Map<String, Compression>> packed = dispatcher.measuredCompression();
    Map<String, Double> diskWrites = dispatcher.measuredDiskWrites();
    int outdated = dispatcher.outdatedGuests();
    double emptyShare = dispatcher.emptyShare();
    double startS = view.hypervisorTimes().startS();
    double sweepS = view.hypervisorTimes().sweepS();
    String hall = ledger.fleet().site().evacuation().from();
    List<Status.LinkStatus> links = links();
    List<String> served = view.servedAfterwards().get();
    int unchecked = view.relisting().getAsInt();
    Impediments impediments = view.impediments();
    List<Measurements.Excess> excess =
        ledger.excessBytes().entrySet().stream()
            .map(each -> new Measurements.Excess(each.getKey(), each.getValue()))
            .toList();

    return () -> {
      Map<String, Writes> measured = known.get();
      Map<String, Compression> compressions = packed.get();
      int wanted = 0;
      List<Measurements.Guest> guests = new ArrayList<>();
      for (VmState vm : vms) {
        if (vm.present() && !vm.shutOff() && vm.host().hall().equals(hall)) {
          Writes writes = measured.get(vm.name());
          wanted += writes != null || impediments.holding(vm.name()) == null ? 1 : 0;
          if (writes != null) {
            guests.add(
                new Measurements.Guest(
                    vm.name(),
                    writes.hotBytesPerS(),
                    writes.hotBytes(),
                    writes.tailBytesPerS(),
                    compressions.get(vm.name()),
                    diskWrites.get(vm.name())));
          }
        }
      }
      return new Measurements(
          wanted,
          guests,
          links,
          emptyShare,
          startS,
          sweepS,
          unchecked,
          outdated,
          counted,
          excess,
          refused(impediments),
          served,
          impediments.exclusives());
    };
  }

  /** The rest of the work, for another thread. */
  public Supplier<LedgerCopy> ledgerCopy() {
    Supplier<Snapshot> whole = LedgerSnapshots.begin(ledger);
    Map<String, Impediment> guests = new TreeMap<>(view.impediments().guests());
    // The copy has what its files declare, and new files may take that back.
    guests
        .entrySet()
        .removeIf(each ->
            ledger.fleet().find(each.getKey()) instanceof VmState vm
                && each.getValue().obstacle().equals(Impediments.declared(vm.listed())));
    List<LedgerCopy.Outgrown> outgrown = outgrown(guests.keySet());
    var folders = view.diskFolders().get();
    var seeds = view.seedFindings().get();
    var clashes = view.diskClashes().get();
    var roundTripsS = view.roundTripsS().get();
    var silentHosts = view.silentHosts().get();
    List<LedgerCopy.Abilities> agents = new ArrayList<>();
    for (HostFacts host : leaderFacts.hosts()) {
      if (host.connected() && host.listing() instanceof Listing listing) {
        agents.add(
            new LedgerCopy.Abilities(
                host.host().name(), listing.getTellsNeeds(), listing.getStreamFormat()));
      }
    }
    return () ->
        new LedgerCopy(
            epochMs,
            Base64.getEncoder()
                .encodeToString(LedgerSnapshots.forPlanning(whole.get()).toByteArray()),
            findings(guests),
            findings(view.impediments().hosts()),
            outgrown,
            folders,
            seeds,
            agents,
            clashes,
            roundTripsS,
            silentHosts,
            outlook.chatter().measuredBytesPerS() != null);
  }

  private static List<LedgerCopy.Finding> findings(Map<String, Impediment> byName) {
    return byName.entrySet().stream()
        .map(each -> new LedgerCopy.Finding(each.getKey(), each.getValue().obstacle()))
        .toList();
  }

  private List<LedgerCopy.Outgrown> outgrown(Set<String> stuck) {
    List<LedgerCopy.Outgrown> outgrown = new ArrayList<>();
    for (HostFacts host : stuck.isEmpty() ? List.<HostFacts>of() : leaderFacts.hosts()) {
      for (Guest guest :
          host.listing() == null ? List.<Guest>of() : host.listing().getGuestsList()) {
        if (stuck.contains(guest.getVm())
            && guest.getState() == GuestState.RUNNING
            && guest.getObstacle().isEmpty()
            && ledger.fleet().find(guest.getVm()) instanceof VmState vm
            && vm.host().name().equals(host.host().name())) {
          var found = new LedgerCopy.Outgrown(vm.name(), guest.getMemoryBytes(), guest.getUuid());
          if (!found.fits(vm.listed())) {
            outgrown.add(found);
          }
        }
      }
    }
    return outgrown;
  }

  private static List<Measurements.Refused> refused(Impediments impediments) {
    Map<Impediments.Refusal, List<String>> vms = new LinkedHashMap<>();
    new TreeMap<>(impediments.refusals())
        .forEach((vm, refusal) -> vms.computeIfAbsent(refusal, _ -> new ArrayList<>()).add(vm));
    return vms.entrySet().stream()
        .map(each -> new Measurements.Refused(each.getValue(), each.getKey()))
        .toList();
  }

  private VmRows rows(Map<String, OpenAttempt> flights, Supplier<List<VmState>> vms) {
    Map<String, SplitState> splits = new LinkedHashMap<>();
    List<String> splitVms = new ArrayList<>();
    String hall = "";
    if (ledger.hasInventory()) {
      Fleet fleet = ledger.fleet();
      for (SplitState split : fleet.splits()) {
        splits.put(split.getGroup(), split);
        splitVms.addAll(fleet.members(split.getGroup()));
      }
      hall = fleet.site().evacuation().from();
    }
    return new VmRows(
        epochMs,
        hall,
        ledger.controls(),
        flights,
        ledger.fleet().withWaitingMates(outlook.blocked()),
        FurtherHalls.leftApart(ledger.fleet()),
        splits,
        splitVms,
        ledger.fleet().waitingForMovesBack(),
        new SilentHosts(leaderFacts.silent(), outlook.unheard(), vms, leaderFacts.hosts()),
        new Withheld(leaderFacts.withholding()),
        view.impediments(),
        leaderFacts.waits(),
        Maps.uniqueIndex(ledger.fleet().hostDrains().all(), Request::getId),
        awaitedBy(),
        new SeedRows(view.seeds().get(), leaderFacts.hosts()),
        ledger.fleet().evacuationPaused());
  }

  private Map<String, String> awaitedBy() {
    Map<String, String> drains = new HashMap<>();
    for (Request drain : ledger.fleet().hostDrains().all()) {
      drain.getWaitingList().forEach(host -> drains.putIfAbsent(host, drain.getName()));
    }
    return drains;
  }

  /** By VM. An attempt that still holds its guest outranks a later one. */
  private Map<String, OpenAttempt> flights(Predicate<String> wanted) {
    Map<Long, AttemptView> moves = new HashMap<>();
    view.moves().stream()
        .filter(move -> wanted.test(move.vm().name()))
        .forEach(move -> moves.put(move.attempt(), move));
    Map<String, OpenAttempt> flights = new HashMap<>();
    for (LeaderView.Unsettled one : view.unsettled()) {
      String vm = one.attempt().getVm();
      if (wanted.test(vm)) {
        OpenAttempt flight = flight(one, moves.get(one.attempt().getId()));
        if (!isOvertaken(flight)) {
          flights.merge(vm, flight, (earlier, later) -> earlier.stopped() ? earlier : later);
        }
      }
    }
    return flights;
  }

  /** Whether it left its guest stopped at its source, and the VM has since been found elsewhere. */
  private boolean isOvertaken(OpenAttempt flight) {
    Attempt attempt = flight.attempt();
    return flight.stopped()
        && !flight.committed()
        && !attempt.getDoubted()
        && view.ledger().fleet().find(attempt.getVm()) instanceof VmState vm
        && !vm.host().name().equals(attempt.getSource());
  }

  private OpenAttempt flight(LeaderView.Unsettled one, @Nullable AttemptView move) {
    Attempt attempt = one.attempt();
    double stoppedForS = one.stoppedForS();
    if (attempt.getOutcome() == Outcome.COMMITTED) {
      VmState vm = ledger.fleet().get(attempt.getVm());
      // A new leader has watched for less time than the log shows.
      stoppedForS = Math.max(stoppedForS, (epochMs - vm.switchedEpochMs()) / 1000.0);
    } else if (stoppedForS > 0 && attempt.getStoppedEpochMs() != 0) {
      stoppedForS = Math.max(stoppedForS, (epochMs - attempt.getStoppedEpochMs()) / 1000.0);
    }
    var copy =
        new VmStatus.Copy(
            attempt.getId(),
            attempt.getSource(),
            attempt.getDestination(),
            move == null ? 0 : move.round(),
            move == null ? 0 : move.sentBytes(),
            move == null ? 0 : move.wireBytes(),
            move == null ? 0 : move.referredBytes(),
            move == null ? 0 : move.remainingBytes(),
            move == null ? 0 : move.leasedBytesPerS(),
            move == null ? 0 : move.memoryBytesPerS(),
            move == null ? 0 : move.throttle(),
            stoppedForS);
    boolean ordered = move != null && move.stage() == AttemptView.Stage.SWITCHING;
    return new OpenAttempt(
        attempt,
        one.source(),
        one.destination(),
        ordered,
        move != null && (move.stalled() || move.unanswered()),
        move != null && move.deferred(),
        copy,
        one.hindrance());
  }

  /** As the dispatcher sees each link, or by its latest reading where it has yet to. */
  private List<CountedLink> countedLinks() {
    Map<String, CountedLink> states = new TreeMap<>();
    readings.forEach((name, latest) -> {
      if (!latest.reading().isPending()) {
        states.put(
            name,
            new CountedLink(
                name, LinkState.of(latest.reading(), view.nowS() - latest.atS()), null));
      }
    });
    for (Outlook.LinkOutlook link : outlook.links()) {
      if (Double.isFinite(link.countersAgeS())) {
        states.put(link.link(), new CountedLink(link.link(), link.state(), link.back()));
      }
    }
    return List.copyOf(states.values());
  }

  /** Those of the evacuation, or all once a drain has named halls of its own. */
  private List<Link> linksInUse() {
    Site site = ledger.fleet().site();
    boolean others =
        ledger.fleet().hostDrains().all().stream().anyMatch(drain -> drain.getToHallsCount() > 0);
    return others || !site.hasEvacuation() ? site.links() : site.crossings();
  }

  private List<Status.LinkStatus> links() {
    if (!ledger.hasInventory()) {
      return List.of();
    }
    Map<String, LeaderView.LinkLeases> leases = new HashMap<>();
    view.links().forEach(link -> leases.put(link.link(), link));
    Map<String, Outlook.LinkOutlook> loads = new HashMap<>();
    outlook.links().forEach(load -> loads.put(load.link(), load));
    List<Status.LinkStatus> links = new ArrayList<>();
    for (Link link : linksInUse()) {
      String name = link.name();
      var load =
          loads.getOrDefault(
              name,
              new Outlook.LinkOutlook(
                  name,
                  0,
                  0,
                  0,
                  Double.POSITIVE_INFINITY,
                  LinkState.uncounted(link),
                  LinkState.uncounted(link),
                  null,
                  null));
      LeaderView.LinkLeases lease = leases.get(name);
      LatestReading latest = readings.get(name);
      boolean counted = latest != null && Double.isFinite(load.countersAgeS());
      links.add(
          new Status.LinkStatus(
              name,
              latest == null ? link.bytesPerS() : latest.reading().capacityBytesPerS(),
              ledger.controls().budgetBytesPerS(ledger.fleet().site(), link),
              ledger.controls().budgets().get(name),
              load.roomBytesPerS(),
              lease == null ? 0 : lease.leasedBytesPerS(),
              lease == null ? 0 : lease.carriedBytesPerS(),
              lease == null || lease.roundTripS() == 0 ? null : lease.roundTripS(),
              load.tenantBytesPerS(),
              load.chatterBytesPerS(),
              counted ? load.countersAgeS() : null));
    }
    return links;
  }
}
