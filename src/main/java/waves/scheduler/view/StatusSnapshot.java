package waves.scheduler.view;

import static waves.scheduler.view.VmRows.orNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.poweroff.Evidence;
import waves.control.leader.storage.Finding;
import waves.control.ledger.PowerOff;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.EventRecord;
import waves.control.proto.Journey;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.control.proto.Settings;
import waves.control.proto.Usage;
import waves.planner.api.Outlook;
import waves.planner.work.Goal;
import waves.report.Report;
import waves.scheduler.api.Action;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Night;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.SchedulerPlace;
import waves.scheduler.api.Status;
import waves.scheduler.api.Status.State;
import waves.scheduler.api.VmStatus;
import waves.site.BadInput;
import waves.site.Shell;
import waves.site.Site;
import waves.site.Store;

/** The cluster at one moment. Any thread may read it, and readers that share one share the work. */
public final class StatusSnapshot {
  /**
   * What {@link StatusReader} copied on the leader's thread: references to things that never
   * change.
   *
   * @param site null before the first inventory
   * @param returnsUnswapped it is a return from several halls, whose VMs are meant to be in the
   *     hall
   * @param troubles the events that announced those which have not ended
   */
  record Facts(
      String leader,
      @Nullable Site site,
      Settings settings,
      Scope emptying,
      boolean isReturning,
      boolean returnsUnswapped,
      VmTable vms,
      VmRows rows,
      List<HostFacts> hosts,
      Map<String, Evidence> evidence,
      Map<Store, Finding> stores,
      List<String> unlisted,
      List<SchedulerPlace> schedulers,
      Map<String, List<String>> shutOffOnOutsiders,
      List<VmState> programsFailed,
      Map<String, String> failedChecks,
      List<String> unchecked,
      List<EventRecord> troubles,
      PowerOff powerOff,
      List<Status.LinkStatus> links,
      Map<String, Double> slowHosts,
      boolean assumesMtu,
      Outlook outlook,
      List<waves.control.proto.Action> actions,
      List<Usage> usage,
      List<Usage> drainUsage) {
    /** Whether the evacuation is a return to which no {@code evacuate} has added hosts. */
    boolean isOnlyAReturn() {
      return isReturning && !emptying.getWholeHall() && emptying.getHostsCount() == 0;
    }
  }

  private static final int MOST_ENDED = 10;

  private final Facts facts;
  private final VmIndex index;
  private final Supplier<HostRows.Sheet> hosts = Suppliers.memoize(this::listHosts);
  private final Supplier<DrainRows> drainRows = Suppliers.memoize(this::judgeDrains);
  private final Supplier<Status> status = Suppliers.memoize(this::summarise);
  private final Supplier<Report> report =
      Suppliers.memoize(() -> EvacuationReport.of(night(involved())));

  StatusSnapshot(Facts facts, VmIndex index) {
    this.facts = facts;
    this.index = index;
  }

  public DiskStatus disks() {
    return facts.rows().seeds().status(facts.rows().epochMs(), Integer.MAX_VALUE);
  }

  public Status status() {
    return status.get();
  }

  /** The latest inventory as it was given, or null before the first. */
  public @Nullable Site site() {
    return facts.site();
  }

  /** The evacuation, the moves beside it, and then the drains of hosts, oldest first. */
  public List<DrainStatus> drains() {
    DrainRows judge = drainRows.get();
    return Streams.concat(
            judge.ofEvacuation(status(), involved()).stream(),
            judge.movesBack(),
            facts.rows().drains().values().stream().map(judge::row))
        .toList();
  }

  /** The report of one drain of hosts. */
  public Report reportOfDrain(String name) {
    Request drain =
        facts.rows().drains().values().stream()
            .filter(one -> one.getName().equals(name))
            .findAny()
            .orElseThrow(() ->
                new BadInput(
                    "There is no drain of hosts named %s. See: waves drains".formatted(name)));
    LongPredicate whileOpen =
        epochMs ->
            epochMs >= drain.getClock().getAskedEpochMs()
                && (drain.getEndedEpochMs() == 0 || epochMs <= drain.getEndedEpochMs());
    List<Action> since = actions().stream().filter(one -> whileOpen.test(one.epochMs())).toList();
    List<Night.Point> usage =
        facts.drainUsage().stream()
            .filter(point -> whileOpen.test(point.getEpochMs()))
            .map(ApiRecords::point)
            .toList();
    return EvacuationReport.ofDrain(
        drainRows.get().row(drain),
        drain.getEndedEpochMs() == 0 && drain.getSubject().getWholeHall()
            ? racks(drain.getSubject().getHall())
            : List.of(),
        new Night(
            status(),
            List.of(),
            List.of(),
            usage,
            since,
            false,
            List.of(),
            vmsOf(drain).toList(),
            false));
  }

  /** A program keeps its host closed after its drain's end. */
  private static boolean keepsHosts(Request drain) {
    return drain.getEndedEpochMs() == 0 || drain.getRunsCount() > 0;
  }

  private Stream<VmStatus> vmsOf(Request drain) {
    return index.of(drain, facts.vms()).stream().map(new DrainVms(drain, facts.rows())::row);
  }

  public List<HostStatus> hosts() {
    return hosts.get().hosts();
  }

  /** By link, where a host's agent last took streams. */
  public Map<String, String> addresses(String host) {
    return facts.hosts().stream()
        .filter(one -> one.host().name().equals(host))
        .map(one -> one.agent().getAddressesMap())
        .findAny()
        .orElse(Map.of());
  }

  /** Those of the evacuation's hall. A site that has none has those of its last drain of a hall. */
  public List<RackStatus> racks() {
    return withSchedulers(
        facts.rows().fromHall().isEmpty()
            ? DrainedRacks.ofLast(status().drains(), hosts())
            : hosts.get().racks());
  }

  /** Those of a hall that the evacuation or an open drain empties, or else none. */
  public List<RackStatus> racks(String hall) {
    return withSchedulers(
        hall.equals(facts.rows().fromHall())
            ? hosts.get().racks()
            : DrainedRacks.of(hall, status().drains(), hosts()));
  }

  /** These racks of one hall, and then those of its racks that hold only storage. */
  public List<RackStatus> withStorageRacks(List<RackStatus> racks) {
    String hall = facts.rows().fromHall();
    if (racks.isEmpty() || !racks.getFirst().hosts().getFirst().hall().equals(hall)) {
      return racks;
    }
    return Stream.concat(
            racks.stream(),
            new StorageRacks(facts, racks)
                .all().stream().map(rack -> rack.with(hall, facts.schedulers())))
        .toList();
  }

  private List<RackStatus> withSchedulers(List<RackStatus> racks) {
    return racks.stream()
        .map(rack -> rack.with(rack.hosts().getFirst().hall(), facts.schedulers()))
        .toList();
  }

  public List<VmStatus> vms() {
    return facts.vms().stream().map(facts.rows()::now).toList();
  }

  public List<VmStatus> vms(VmStatus.State state) {
    VmRows rows = facts.rows();
    return facts.vms().stream().filter(vm -> rows.stateNow(vm) == state).map(rows::now).toList();
  }

  public List<VmStatus> coldMoves() {
    VmRows rows = facts.rows();
    return facts.vms().stream().filter(vm -> rows.coldMove(vm) != null).map(rows::row).toList();
  }

  public List<Action> actions() {
    return facts.actions().stream().map(ApiRecords::action).toList();
  }

  public Night night() {
    return night(facts.vms());
  }

  private Night night(Collection<VmState> vms) {
    List<Night.Point> usage = facts.usage().stream().map(ApiRecords::point).toList();
    long openedMs = facts.settings().getOpenedEpochMs();
    List<Action> own = actions().stream().filter(action -> action.epochMs() >= openedMs).toList();
    List<Request> ended =
        facts.powerOff().closed()
            ? List.of()
            : facts.rows().drains().values().stream()
                .filter(drain -> !keepsHosts(drain))
                .collect(
                    Comparators.greatest(
                        MOST_ENDED, Comparator.comparingLong(Request::getEndedEpochMs)))
                .reversed();
    return new Night(
        status(),
        vms.stream().map(facts.rows()::ofEvacuation).toList(),
        hosts(),
        usage,
        own,
        facts.powerOff().closed(),
        ended.stream().map(drainRows.get()::row).toList(),
        drained(ended),
        facts.returnsUnswapped());
  }

  /**
   * As {@link Night#drained}. A VM of several drains has the row of one that has yet to move it.
   */
  private List<VmStatus> drained(List<Request> ended) {
    if (status().drains().isEmpty()) {
      return ended.isEmpty() ? List.of() : vmsOf(ended.getLast()).toList();
    }
    Map<String, VmStatus> rows = new LinkedHashMap<>();
    Stream.concat(
            facts.rows().drains().values().stream()
                .filter(StatusSnapshot::keepsHosts)
                .flatMap(this::vmsOf),
            index.drained(facts.vms()).stream()
                .filter(VmState::undoingUnnamed)
                .map(vm -> facts.rows().row(vm, Journey.getDefaultInstance())))
        .forEach(row ->
            rows.merge(
                row.vm(),
                row,
                (one, next) -> one.state().underWay() && next.copy() == null ? one : next));
    return List.copyOf(rows.values());
  }

  public Report report() {
    return report.get();
  }

  private HostRows.Sheet listHosts() {

    Site site = facts.site();
    return site == null
        ? HostRows.Sheet.NONE
        : index.hosts(site, facts.vms(), facts.hosts(), facts.evidence(), facts.powerOff());
  }

  private DrainRows judgeDrains() {
    return new DrainRows(facts, hosts.get(), index.drained(facts.vms()));
  }

  private List<VmState> involved() {
    return index.involved(facts.vms(), facts.rows().fromHall());
  }

  private Status summarise() {
    Site site = facts.site();
    Settings settings = facts.settings();
    VmRows rows = facts.rows();
    VmCounts tally = index.tally(facts.vms(), rows);
    Status.Counts counts = tally.counts();
    State state = state(counts);
    EvacuationProgress errand =
        facts.returnsUnswapped()
            ? EvacuationProgress.ofReturn(involved(), rows)
            : EvacuationProgress.of(
                settings, facts.emptying(), facts.isOnlyAReturn(), this::involved, rows, tally);
    Long earliest = earliestFinishEpochMs(state, tally, errand);
    double maxSplitS = site == null ? 0 : site.limits().maxSplitS();
    Long finish = state != State.DONE && needsSilentAgent(counts) ? null : earliest;
    boolean late = late(errand, earliest);
    List<VmStatus> stopped = tally.stopped();
    List<Status.Waiting> waiting = tally.waiting();
    List<Status.Split> splits =
        rows.splits().values().stream()
            .map(split -> ApiRecords.split(split, rows.epochMs(), maxSplitS))
            .toList();
    List<DrainStatus> drains =
        facts.powerOff().closed()
            ? List.of()
            : Stream.concat(
                    drainRows.get().movesBack(),
                    rows.drains().values().stream()
                        .filter(StatusSnapshot::keepsHosts)
                        .map(drainRows.get()::row))
                .toList();
    DiskStatus disks = rows.seeds().status(rows.epochMs(), Status.MOST_LISTED);
    var judge =
        new Judge(
            state,
            counts,
            late,
            facts.outlook().isStalled() && rows.epochMs() <= settings.getDeadlineEpochMs(),
            finish != null && settings.getDeadlineEpochMs() != 0,
            errand.givenUp(),
            Troubles.of(facts, state, tally, hosts(), drains),
            waiting.stream().filter(some -> !some.routine()).mapToInt(Status.Waiting::vms).sum(),
            new Caveats(facts, index, hosts.get(), state, counts)
                .list(errand, splits, drains, disks),
            drains,
            Math.max(settings.getAcknowledgedEpochMs(), tally.lastSwitchEpochMs),
            disks.preparingSinceEpochMs() != null);
    return new Status(
        state,
        judge.verdict(),
        rows.epochMs(),
        facts.leader(),
        rows.fromHall(),
        site == null ? "" : String.join(", ", site.evacuation().targets()),
        settings.getEarlierEvacuations() + 1,
        orNull(settings.getAcknowledgedEpochMs()),
        orNull(settings.getStartEpochMs()),
        orNull(settings.getDeadlineEpochMs()),
        settings.getDeadlineGiven(),
        finish,
        earliest,
        late,
        errand.givenUp(),
        errand.coldMoves(),
        facts.outlook().wave(),
        facts.outlook().waves(),
        counts,
        tally.bytesMoved,
        tally.bytesLeft,
        rows.flights().values().stream().mapToDouble(one -> one.copy().memoryBytesPerS()).sum(),
        facts.links(),
        facts.outlook().chatter(),
        facts.assumesMtu(),
        stopped,
        tally.moving(),
        tally.blocked,
        tally.coldMoves,
        tally.gone,
        tally.unknown,
        waiting,
        splits,
        List.copyOf(settings.getStagingGroupsList()),
        settings.getStagingAll(),
        settings.getStagingAhead(),
        Stream.concat(
                facts.failedChecks().values().stream().limit(Status.MOST_LISTED),
                facts.outlook().warnings().stream())
            .toList(),
        facts.programsFailed().size(),
        facts.programsFailed().stream()
            .limit(Status.MOST_LISTED)
            .map(vm ->
                new Status.FailedProgram(
                    vm.name(), vm.host().name(), vm.observed().getProgramFailure()))
            .toList(),
        hostSummary(tally),
        hosts.get().summary(),
        drains,
        disks,
        facts.schedulers());
  }

  private State state(Status.Counts counts) {
    if (facts.site() == null) {
      return State.NO_INVENTORY;
    }
    Settings settings = facts.settings();
    boolean asked =
        counts.due() > 0 || facts.emptying().getWholeHall() || facts.emptying().getHostsCount() > 0;
    if (asked && counts.moved() == counts.due() && !isFindingGuests()) {
      return State.DONE;
    } else if (settings.getPaused() || !facts.rows().evacuationPaused().isEmpty()) {
      return State.PAUSED;
    } else if (!asked) {
      return State.IDLE;
    } else if (settings.getStartEpochMs() > facts.rows().epochMs()) {
      return State.SCHEDULED;
    }
    return counts.blocked() > 0 && counts.moving() + counts.waiting() == 0
        ? State.BLOCKED
        : State.MOVING;
  }

  /** Whether the hall has guests that the log is about to take in, and may then ask for. */
  private boolean isFindingGuests() {
    return facts.hosts().stream()
        .anyMatch(host -> host.found() > 0 && host.host().hall().equals(facts.rows().fromHall()));
  }

  /** For a paused evacuation, as if it were resumed now. */
  private @Nullable Long earliestFinishEpochMs(
      State state, VmCounts tally, EvacuationProgress errand) {
    Outlook outlook = facts.outlook();
    Status.Counts counts = tally.counts();
    if (state == State.DONE) {
      return orNull(
          Math.max(
              lateDropEpochMs(),
              errand.lastSwitchEpochMs() != 0
                  ? errand.lastSwitchEpochMs()
                  : tally.lastSwitchEpochMs));
    } else if (counts.moving() + counts.waiting() == counts.unheard()
        || outlook.wave() == 0
        || !Double.isFinite(outlook.remainingS())) {
      return null;
    }
    long beginsMs = Math.max(facts.rows().epochMs(), facts.settings().getStartEpochMs());
    return Math.round(beginsMs + outlook.remainingS(Goal.EVACUATION) * 1000);
  }

  /** Nothing says when such an agent will answer, so there is then no forecast. */
  private boolean needsSilentAgent(Status.Counts counts) {
    VmRows rows = facts.rows();
    return counts.unheard() > 0
        || rows.flights().values().stream()
            .anyMatch(flight -> rows.silent().contains(flight.attempt().getDestination()));
  }

  private boolean late(EvacuationProgress errand, @Nullable Long finishEpochMs) {
    long deadline = facts.settings().getDeadlineEpochMs();
    if (deadline == 0) {
      return false;
    } else if (errand.left() == 0) {
      return errand.lastSwitchEpochMs() > deadline
          || lateDropEpochMs() != 0
          || (errand.givenUp() > 0 && cancelledAfter(deadline));
    } else if (finishEpochMs != null && finishEpochMs > deadline) {
      return true;
    }
    Outlook outlook = facts.outlook();
    boolean unheard = errand.unheard() && outlook.wave() > 0;
    boolean stuck = errand.blocked() || unheard || outlook.isStalled();
    return stuck || facts.rows().epochMs() > deadline;
  }

  /** When a VM that had missed the deadline last ended or was excluded, or 0. */
  private long lateDropEpochMs() {
    long deadline = facts.settings().getDeadlineEpochMs();
    long dropped = facts.settings().getDroppedEpochMs();
    return deadline != 0 && dropped > deadline ? dropped : 0;
  }

  /** To give up after the deadline does not undo that it was missed. */
  private boolean cancelledAfter(long epochMs) {
    return facts.actions().reversed().stream()
        .map(ApiRecords::action)
        .takeWhile(action -> action.epochMs() > epochMs)
        .anyMatch(action ->
            action.accepted()
                && (action.kind().equals("cancel")
                    || action.detail().equals(Shell.option("drain --end", Goal.EVACUATION))));
  }

  private List<Status.FailingHost> failingHosts() {
    List<Status.FailingHost> failing = new ArrayList<>();
    Maps.filterValues(facts.rows().impediments().hosts(), known -> known.atFault())
        .forEach((host, known) ->
            failing.add(
                new Status.FailingHost(
                    host, known.obstacle().reason(), known.obstacle().fix(), known.onTrial())));
    return failing;
  }

  private Status.Hosts hostSummary(VmCounts tally) {
    List<String> silent = new ArrayList<>();
    List<String> off = new ArrayList<>();
    List<Status.SlowHost> slow = new ArrayList<>();
    List<Status.Stray> strays = new ArrayList<>();
    String hall = facts.rows().fromHall();
    int straysInHall = 0;
    for (HostFacts host : facts.hosts()) {
      strays.addAll(host.strays());
      straysInHall += host.host().hall().equals(hall) ? host.strays().size() : 0;
      if (facts.slowHosts().get(host.host().name()) instanceof Double bytesPerS) {
        slow.add(
            new Status.SlowHost(host.host().name(), bytesPerS, host.host().migrationBytesPerS()));
      }
      if (host.agent().getOff()) {
        off.add(host.host().name());
      } else if (!host.connected()) {
        silent.add(host.host().name());
      }
    }
    int total = facts.hosts().size();
    return new Status.Hosts(
        total,
        total - silent.size() - off.size(),
        silent.size(),
        silent.stream().limit(Status.MOST_LISTED).toList(),
        List.copyOf(facts.settings().getCordonedList()),
        off,
        facts.unlisted(),
        tally.silentGuests(),
        strays.stream().limit(Status.MOST_LISTED).toList(),
        straysInHall,
        (int) hosts().stream().filter(host -> host.overdue() && host.hall().equals(hall)).count(),
        failingHosts(),
        slow);
  }
}
