package waves.scheduler.view;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.poweroff.Evidence;
import waves.control.leader.storage.Finding;
import waves.control.ledger.PowerOff;
import waves.control.ledger.ProgramRuns;
import waves.control.ledger.rows.DrainPauses;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.VmState;
import waves.control.proto.ProgramRun;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.planner.work.Goal;
import waves.report.Notice;
import waves.report.ReportFigures;
import waves.scheduler.api.Action;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.DrainedHost;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.DrainStatus.State;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;

/** Says where each drain stands. Nothing else calls a drain done. */
final class DrainRows {
  private final StatusSnapshot.Facts facts;
  private final VmRows rows;
  private final Map<String, HostStatus> hosts;
  private final Map<String, PowerOff.Verdict> guests;
  private final List<VmState> drained;
  private final ListMultimap<Long, VmState> wanted = ArrayListMultimap.create();

  /** By request, the VMs that it names and has yet to land, though they may not run. */
  private final ListMultimap<Long, VmState> members = ArrayListMultimap.create();

  DrainRows(StatusSnapshot.Facts facts, HostRows.Sheet sheet, List<VmState> drained) {
    this.drained = drained;
    this.facts = facts;
    rows = facts.rows();
    hosts = Maps.transformValues(sheet.places(), sheet.hosts()::get);
    guests = Maps.transformValues(sheet.places(), sheet.guests()::get);
    drained.forEach(vm -> vm.drains().forEach(id -> wanted.put(id, vm)));
    for (VmState vm : drained) {
      if (vm.first(RankedRequest.Kind.MOVE_BACK) instanceof RankedRequest own) {
        members.put(own.drain(), vm);
      }
    }
  }

  DrainStatus row(Request drain) {
    List<VmState> vms = wanted.get(drain.getId());
    List<VmState> stuck = vms.stream().filter(this::isStuck).toList();
    List<DrainedHost> out = drain.getOutList().stream().map(host -> judge(drain, host)).toList();
    List<String> risks =
        drain.getOutList().stream()
            .map(host -> risk(drain, host))
            .filter(Objects::nonNull)
            .toList();
    long empty = out.stream().filter(host -> host.stage() == Stage.EMPTY).count();
    int later =
        drain.getWaitingList().stream()
            .mapToInt(host -> requireNonNull(hosts.get(host)).vms())
            .sum();
    int left = vms.size() + later + drain.getLaterMovesCount();
    boolean rolls = drain.getWaitingCount() > 0;
    String reason =
        stuck.isEmpty() ? Iterables.getFirst(risks, null) : words(rows.row(stuck.getFirst()));
    // A pause of the whole cluster also holds the programs that its empty hosts await.
    boolean hasWork = rolls || left > 0 || !drain.getRunner().isEmpty();
    State state = State.RUNNING;
    if (drain.getEndedEpochMs() != 0) {
      state = State.ENDED;
      reason = undone(drain);
    } else if (drain.getPausesCount() == 1 && DrainPauses.awaitsStart(drain)) {
      state = State.SCHEDULED;
      reason = drain.getPaused();
    } else if (!drain.getPaused().isEmpty() || (rows.controls().paused() && hasWork)) {
      state = State.PAUSED;
      reason = drain.getPaused().isEmpty() ? DrainStatus.ALL_PAUSED : drain.getPaused();
    } else if (left == 0 && !rolls && empty == out.size()) {
      // A switchover that has yet to land may still be reverted.
      state = members.get(drain.getId()).stream().anyMatch(VmState::present) ? state : State.DONE;
      reason = undone(drain);
    } else if (reason != null && stuck.size() == vms.size() && !(rolls && empty > 0)) {
      state = State.BLOCKED;
    }
    if (drain.getVmsLost() > 0 && state != State.PAUSED) {
      reason = (reason == null ? "" : reason + "; ") + lost(drain);
    }
    Long outEmptyMs = state == State.RUNNING ? outEmptyEpochMs(vms) : null;
    Long forecast = outEmptyMs == null ? null : forecastEpochMs(drain, outEmptyMs);
    long deadline = NamedRequests.deadlineEpochMs(drain);
    Long endMs = endEpochMs(drain, left);
    long earliestEndMs =
        hasEmptiedAll(drain)
            ? drain.getEmptiedEpochMs()
            : Stream.of(endMs, forecast, outEmptyMs)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(rows.epochMs());
    return new DrainStatus(
        drain.getId(),
        drain.getName(),
        state,
        reason,
        drain.getMoved(),
        left,
        stuck.size(),
        drain.getVmsGivenUp(),
        drain.getVmsLost(),
        drain.getPriority(),
        drain.getClock().getAskedEpochMs(),
        VmRows.orNull(drain.getFirstMoveEpochMs()),
        VmRows.orNull(drain.getLastSwitchEpochMs()),
        endMs == null ? null : VmRows.orNull(endMs),
        forecast,
        VmRows.orNull(deadline),
        deadline != 0 && (earliestEndMs > deadline || !stuck.isEmpty() || !risks.isEmpty()),
        List.copyOf(drain.getToHallsList()),
        drain.getAtOnce(),
        NamedRequests.emptiesAll(drain, drain.getSubject().getHall())
            ? drain.getSubject().getHall()
            : null,
        Stream.of(at(Stage.BACK, back(drain)), out, at(Stage.WAITING, drain.getWaitingList()))
            .flatMap(List::stream)
            .map(host -> withProgram(host, drain))
            .toList());
  }

  /** With the hosts that a program of an earlier drain of its name still keeps. */
  private static List<String> back(Request drain) {
    Stream<String> kept =
        drain.getRunsList().stream()
            .map(ProgramRun::getHost)
            .filter(host ->
                !drain.getOutList().contains(host) && !drain.getWaitingList().contains(host));
    return Stream.concat(drain.getBackList().stream(), kept).distinct().toList();
  }

  private static DrainedHost withProgram(DrainedHost host, Request drain) {
    String name = host.host();
    ProgramRun run = Iterables.find(drain.getRunsList(), one -> one.getHost().equals(name), null);
    return new DrainedHost(
        name,
        host.stage(),
        run != null && host.stage() == Stage.BACK ? ProgramRuns.words(run) : host.reason(),
        host.shutOff(),
        run == null ? null : run.getId(),
        Iterables.any(drain.getPausesList(), pause -> pause.getHost().equals(name)));
  }

  /** What is missing from the aim of a request that has nothing left to move, or null. */
  private @Nullable String undone(Request drain) {
    List<String> undone = new ArrayList<>();
    if (!drain.hasSubject() && drain.getVmsGivenUp() > 0) {
      undone.add(
          "it did not %s %s"
              .formatted(
                  drain.getKind() == Request.Kind.RETURN ? "bring back" : "move",
                  ReportFigures.count(drain.getVmsGivenUp())));
    }
    List<String> absent =
        members.get(drain.getId()).stream()
            .filter(vm -> !vm.present() && vm.move().isToLeave(vm.host()))
            .map(VmState::name)
            .toList();
    if (!absent.isEmpty()) {
      undone.add(
          "it cannot move %s, unless started again: %s"
              .formatted(ReportFigures.count(absent.size()), Notice.names(absent)));
    }
    int hosts = drain.getGivenUp() + (drain.getEndedEpochMs() == 0 ? drain.getDroppedCount() : 0);
    if (hosts > 0) {
      undone.add("it did not empty %,d of its hosts".formatted(hosts));
    }
    if (drain.getNotPutBack() > 0) {
      undone.add("it did not put back " + ReportFigures.count(drain.getNotPutBack()));
    }
    return Strings.emptyToNull(String.join(", and ", undone));
  }

  private static String lost(Request drain) {
    return "%s died before the drain had moved %s: %s. See `waves status`"
        .formatted(
            ReportFigures.count(drain.getVmsLost()),
            drain.getVmsLost() == 1 ? "it" : "them",
            Notice.names(drain.getFirstLostList(), drain.getVmsLost()));
  }

  /** A guest that is booted on one of its hosts afterwards changes nothing. */
  private static boolean hasEmptiedAll(Request drain) {
    Set<String> emptied = Set.copyOf(drain.getEmptiedList());
    return drain.getWaitingCount() + drain.getGivenUp() == 0
        && emptied.containsAll(drain.getOutList())
        && emptied.containsAll(drain.getBackList());
  }

  /** When its last host was found empty, or it was given up. */
  private static @Nullable Long endEpochMs(Request drain, int left) {
    if (drain.getEndedEpochMs() != 0
        && (drain.getGivenUp() > 0 || !drain.hasSubject() || drain.getPutBack())) {
      return drain.getEndedEpochMs();
    } else if (left == 0 && hasEmptiedAll(drain)) {
      return drain.getEmptiedEpochMs();
    }
    boolean through =
        left + drain.getWaitingCount() == 0
            && Set.copyOf(drain.getEmptiedList()).containsAll(drain.getOutList());
    return through ? Math.max(drain.getLastSwitchEpochMs(), drain.getEmptiedEpochMs()) : null;
  }

  private static String words(VmStatus vm) {
    return vm.vm() + ": " + vm.reason() + (vm.fix() == null ? "" : " Run: " + vm.fix());
  }

  private boolean isStuck(VmState vm) {
    VmStatus.State state = rows.state(vm);
    return state == VmStatus.State.BLOCKED || !state.underWay();
  }

  private static List<DrainedHost> at(Stage stage, List<String> names) {
    return names.stream().map(host -> new DrainedHost(host, stage, null, List.of())).toList();
  }

  private DrainedHost judge(Request drain, String name) {
    String reason = objection(drain, name);
    return new DrainedHost(
        name,
        reason == null ? Stage.EMPTY : Stage.EMPTYING,
        reason,
        hosts.get(name) instanceof HostStatus host
            ? host.shutOff()
            : facts.shutOffOnOutsiders().getOrDefault(name, List.of()));
  }

  private @Nullable String objection(Request drain, String name) {
    PowerOff.Verdict own = guests.getOrDefault(name, Evidence.NO_VMS);
    return evidence(name).forDrain(own, drain).reason();
  }

  /** What keeps the host from being empty, and needs a person. */
  private @Nullable String risk(Request drain, String name) {
    Finding disks = evidence(name).disksAtRisk(drain);
    Finding shutOff = evidence(name).shutOffAtRisk(drain);
    if (!shutOff.isClear()) {
      return shutOff.reason() + ". To leave all such VMs, repeat the drain with --leave-shut-off";
    }
    return disks.isClear()
        ? hosts.containsKey(name) ? null : objection(drain, name)
        : disks.reason()
            + ". If the storage survives the loss of this host, repeat the drain with"
            + " --redundant-storage";
  }

  private Evidence evidence(String host) {
    return facts.evidence().getOrDefault(host, Evidence.NONE);
  }

  /** When the hosts that are out will be empty. A rolling drain can end no sooner. */
  private @Nullable Long outEmptyEpochMs(List<VmState> vms) {
    double leftS = 0;
    for (VmState vm : vms) {
      if (vm.goal() instanceof Goal goal && !isStuck(vm)) {
        Double planS = facts.outlook().requestsS().get(goal.drain());
        if (planS == null || !Double.isFinite(planS) || rows.unheard(vm) != null) {
          return null;
        }
        leftS = Math.max(leftS, planS);
      }
    }
    return rows.epochMs() + Math.round(leftS * 1e3);
  }

  private @Nullable Long forecastEpochMs(Request drain, long emptyMs) {
    if (drain.getWaitingCount() == 0) {
      return emptyMs;
    }
    List<Integer> vms =
        drain.getWaitingList().stream().map(host -> requireNonNull(hosts.get(host)).vms()).toList();
    return RollingForecast.epochMs(drain, vms, rows.epochMs(), emptyMs);
  }

  /** The moves that undo those of host drains, while any is left. */
  Stream<DrainStatus> movesBack() {
    List<VmState> vms = drained.stream().filter(VmState::undoingUnnamed).toList();
    List<VmState> stuck = vms.stream().filter(this::isStuck).toList();
    State going = stuck.size() == vms.size() ? State.BLOCKED : State.RUNNING;
    return vms.isEmpty()
        ? Stream.of()
        : Stream.of(
            new DrainStatus(
                0,
                Goal.MOVES_BACK,
                rows.controls().paused() ? State.PAUSED : going,
                stuck.isEmpty() ? null : words(rows.row(stuck.getFirst())),
                0,
                vms.size(),
                stuck.size(),
                0,
                0,
                0,
                lastMoveEpochMs(),
                null,
                null,
                null,
                null,
                null,
                false,
                vms.stream()
                    .flatMap(vm ->
                        requireNonNull(vm.first(RankedRequest.Kind.MOVE_BACK)).halls().stream())
                    .distinct()
                    .toList(),
                0,
                null,
                List.of()));
  }

  /** The evacuation and the moves beside it, as far as either was asked for. */
  List<DrainStatus> ofEvacuation(Status status, List<VmState> involved) {
    Scope emptying = facts.emptying();
    Set<String> named = emptying.getWholeHall() ? Set.of() : Set.copyOf(emptying.getHostsList());
    boolean asked = status.acknowledgedEpochMs() != null;
    List<VmState> own = new ArrayList<>();
    List<VmState> others = new ArrayList<>();
    boolean back = facts.returnsUnswapped();
    for (VmState vm : involved) {
      if (vm.requested()) {
        boolean isOwn =
            asked
                && vm.goalHall().equals(rows.fromHall()) == back
                && (back || EvacuationProgress.isOf(named, facts.isOnlyAReturn(), vm));
        (isOwn ? own : others).add(vm);
      }
    }
    List<DrainStatus> both = new ArrayList<>();
    if (asked) {
      both.add(ofRequest(Goal.EVACUATION, own, status));
    }
    if (!others.isEmpty()) {
      both.add(ofRequest(Goal.MOVES, others, status));
    }
    return both;
  }

  private DrainStatus ofRequest(String name, List<VmState> vms, Status status) {
    var tally = new VmCounts(rows);
    vms.forEach(tally::count);
    Status.Counts counts = tally.counts();
    int left = counts.due() - counts.moved();
    boolean isNight = name.equals(Goal.EVACUATION);
    boolean keepsHosts =
        isNight && (facts.emptying().getWholeHall() || facts.emptying().getHostsCount() > 0);
    State state =
        switch (status.state()) {
          case PAUSED -> State.PAUSED;
          case SCHEDULED -> State.SCHEDULED;
          default -> left == counts.blocked() ? State.BLOCKED : State.RUNNING;
        };
    long firstMs =
        vms.stream()
            .mapToLong(vm -> vm.journey().getStartedEpochMs())
            .filter(ms -> ms != 0)
            .min()
            .orElse(0);
    Double leftS = facts.outlook().requestsS().get(name);
    long beginsMs = Math.max(rows.epochMs(), facts.settings().getStartEpochMs());
    Long planned =
        leftS == null || !Double.isFinite(leftS) ? null : beginsMs + Math.round(leftS * 1e3);
    Long forecast = isNight ? status.finishEpochMs() : planned;
    return new DrainStatus(
        0,
        name,
        left > 0 ? state : keepsHosts ? State.DONE : State.ENDED,
        tally.blocked.isEmpty()
            ? Strings.emptyToNull(rows.evacuationPaused())
            : words(tally.blocked.getFirst()),
        counts.moved(),
        left,
        counts.blocked(),
        isNight ? status.givenUp() : 0,
        isNight ? status.vms().lost() : 0,
        0,
        isNight ? facts.settings().getAcknowledgedEpochMs() : lastMoveEpochMs(),
        VmRows.orNull(firstMs),
        VmRows.orNull(tally.lastSwitchEpochMs),
        null,
        left > 0 ? forecast : null,
        isNight ? status.deadlineEpochMs() : null,
        isNight && status.late(),
        isNight && !facts.returnsUnswapped()
            ? requireNonNull(facts.site()).evacuation().targets()
            : vms.stream().map(VmState::goalHall).distinct().toList(),
        0,
        null,
        List.of());
  }

  private long lastMoveEpochMs() {
    return facts.actions().reversed().stream()
        .map(ApiRecords::action)
        .filter(action -> action.accepted() && action.kind().equals("move"))
        .mapToLong(Action::epochMs)
        .findFirst()
        .orElse(facts.settings().getAcknowledgedEpochMs());
  }
}
