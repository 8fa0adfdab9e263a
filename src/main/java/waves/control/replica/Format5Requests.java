package waves.control.replica;

import static java.util.Objects.requireNonNull;
import static waves.control.replica.Format5Conversion.recast;

import com.google.common.collect.Lists;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import waves.control.proto.Attempt;
import waves.control.proto.DrainPause;
import waves.control.proto.DrainedFrom;
import waves.control.proto.Journey;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm;
import waves.control.proto.ProgramRun;
import waves.control.proto.Request;
import waves.control.proto.RequestedTable;
import waves.control.proto.RequestedVm;
import waves.control.proto.Scope;
import waves.control.proto.Settings;
import waves.control.proto.Settings.Halls;
import waves.control.proto.Snapshot;
import waves.released.format5.proto.AskDrain;
import waves.released.format5.proto.Drain;
import waves.released.format5.proto.DrainJourney;
import waves.released.format5.proto.HostDrain;
import waves.released.format5.proto.Outcome;
import waves.released.format5.proto.Undo;

/**
 * Makes one table of the three kinds of request that format 5 kept, and gives each its record.
 *
 * <p>Format 5 numbered drains of hosts by themselves, and every other request noted the last drain
 * before it. So a drain's number becomes the upper half of its id, and the others get the ids that
 * follow their drain's. That keeps the order, and an attempt can be converted without its ledger.
 */
final class Format5Requests {
  private static final int LOWER_BITS = 32;

  /** Moves back are numbered from here on, above the evacuation's requests. */
  private static final long FIRST_MOVE_BACK = 1L << (LOWER_BITS - 1);

  private record MoveBack(long afterDrain, String hall) {}

  private final waves.released.format5.proto.Snapshot old;
  private final List<Request> requests = new ArrayList<>();
  private final Map<Long, Long> evacuationIds = new HashMap<>(Map.of(0L, 0L));
  private final Map<MoveBack, Long> moveBackIds = new HashMap<>();

  /** By VM and then by drain, the host on which that drain gave the VM up. */
  private final Map<String, Map<Long, String>> givenUp = new HashMap<>();

  private final Map<Long, Request.Builder> drains = new HashMap<>();
  private final Map<String, Long> memoryBytes = new HashMap<>();

  private Format5Requests(waves.released.format5.proto.Snapshot old) {
    this.old = old;
  }

  /** Rewrites the requests and records of {@code next}, which was read from {@code old}. */
  static void convert(waves.released.format5.proto.Snapshot old, Snapshot.Builder next) {
    new Format5Requests(old).into(next);
  }

  static Attempt.Builder renumber(Attempt.Builder attempt) {
    List<Long> ids = drainIds(attempt.getDrainsList());
    return attempt.clearDrains().addAllDrains(ids);
  }

  private static long drainId(long number) {
    return number << LOWER_BITS;
  }

  private static List<Long> drainIds(List<Long> numbers) {
    return numbers.stream().map(Format5Requests::drainId).toList();
  }

  private void into(Snapshot.Builder next) {
    var oldTable = old.getRequested();
    oldTable.getDrainsList().forEach(this::addOfEvacuation);
    oldTable.getHostDrainsList().forEach(this::addDrain);
    RequestedTable.Builder table =
        next.getRequestedBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    for (int i = 0; i < table.getVmsCount(); i++) {
      convertMemberships(oldTable.getVms(i), table.getVmsBuilder(i));
    }
    convertRecords(next);
    next.getAttemptsBuilderList().forEach(Format5Requests::renumber);
    drains.values().forEach(drain -> requests.add(drain.build()));
    requests.sort(Comparator.comparingLong(Request::getId));
    table
        .addAllRequests(requests)
        .setLastRequestId(requests.isEmpty() ? 0 : requests.getLast().getId())
        .setOpenUntilStart(drainId(oldTable.getOpenUntilStart()));
    convertClosedHosts(table);
  }

  /**
   * Format 5 did not note where a hall was evacuated into, so the present files stand for that. It
   * also let the evacuation fill a closed host, and a move that is under way to one goes on.
   */
  private void convertClosedHosts(RequestedTable.Builder table) {
    var files = old.getDeclared().getInventory();
    Set<String> closed = new TreeSet<>(table.getKeptEmptyList());
    old.getAttemptsList().stream()
        .filter(attempt -> attempt.getOutcome() == Outcome.UNDECIDED)
        .map(attempt -> attempt.getDestination())
        .filter(host ->
            files.getHostsList().stream()
                .anyMatch(one ->
                    one.getName().equals(host) && !one.getHall().equals(files.getFromHall())))
        .forEach(closed::remove);
    table.clearKeptEmpty().addAllKeptEmpty(closed);
    if (!files.getFromHall().isEmpty()) {
      Halls targets =
          Halls.newBuilder()
              .addNames(files.getToHall())
              .addAllNames(files.getMoreToHallsList())
              .build();
      Settings.Builder settings =
          table.getSettingsBuilder().putEvacuatedInto(files.getFromHall(), targets);
      Halls source = Halls.newBuilder().addNames(files.getFromHall()).build();
      targets.getNamesList().forEach(hall -> settings.putEvacuatedInto(hall, source));
    }
  }

  private void addOfEvacuation(Drain drain) {
    long id = drainId(drain.getAfterHostDrain()) + drain.getId();
    evacuationIds.put(drain.getId(), id);
    Request.Builder request =
        Request.newBuilder()
            .setId(id)
            .setKind(drain.getEvacuates() ? Request.Kind.EVACUATE : Request.Kind.MOVE)
            .addAllToHalls(drain.getToHallsList())
            .setPriority(drain.getPriority())
            .setBetweenNights(drain.getBetweenNights())
            .setWithFiles(drain.getWithFiles());
    if (drain.hasEmpties()) {
      request.setSubject(recast(drain.getEmpties(), Scope.parser()));
    }
    requests.add(request.build());
  }

  private void addDrain(HostDrain drain) {
    AskDrain asked = drain.getAsked();
    long id = drainId(drain.getId());
    drain
        .getLeftList()
        .forEach(left ->
            givenUp
                .computeIfAbsent(left.getVm(), _ -> new HashMap<>())
                .putIfAbsent(id, left.getHost()));
    drains.put(
        id,
        Request.newBuilder()
            .setId(id)
            .setKind(Request.Kind.DRAIN)
            .setName(asked.getName())
            .setSubject(
                Scope.newBuilder()
                    .setHall(asked.getHall())
                    .setWholeHall(asked.getHostsCount() + asked.getRacksCount() == 0)
                    .addAllRacks(asked.getRacksList())
                    .addAllHosts(asked.getHostsList()))
            .addAllToHalls(asked.getToHallsList())
            .setPriority(asked.getPriority())
            .setClock(
                Request.Clock.newBuilder()
                    .setAskedEpochMs(drain.getAskedEpochMs())
                    .setWindowsFromEpochMs(drain.getWindowsFromEpochMs())
                    .setWithinS(asked.getWithinS()))
            .setPaused(drain.getPaused())
            .addAllPauses(
                Lists.transform(drain.getPausesList(), one -> recast(one, DrainPause.parser())))
            .setEndedEpochMs(drain.getEndedEpochMs())
            .setAtOnce(asked.getAtOnce())
            .setRunner(asked.getRunner())
            .setRedundantStorage(asked.getRedundantStorage())
            .setAllAtOnce(drain.getAllAtOnce())
            .addAllWaiting(drain.getWaitingList())
            .addAllOut(drain.getOutList())
            .addAllBack(drain.getBackList())
            .addAllWithRack(drain.getWithRackList())
            .addAllDropped(drain.getDroppedList())
            .setGivenUp(drain.getGivenUp())
            .addAllEmptied(drain.getEmptiedList())
            .setEmptiedEpochMs(drain.getEmptiedEpochMs())
            .addAllVacantAtUpgrade(drain.getVacantAtUpgradeList())
            .addAllRuns(
                Lists.transform(drain.getRunsList(), run -> recast(run, ProgramRun.parser())))
            .addAllUnvouched(drain.getUnvouchedList())
            .setMoved(drain.getMoved())
            .setFirstMoveEpochMs(drain.getFirstMoveEpochMs())
            .setLastSwitchEpochMs(drain.getLastSwitchEpochMs())
            .setVmsGivenUp(drain.getVmsGivenUp()));
  }

  private void convertMemberships(
      waves.released.format5.proto.RequestedVm was, RequestedVm.Builder row) {
    row.setUnknownFields(UnknownFieldSet.getDefaultInstance())
        .clearCancelledDrains()
        .addAllCancelledDrains(drainIds(was.getCancelledDrainsList()));
    if (was.hasAssignment()) {
      row.getEvacuationBuilder()
          .setRequest(requireNonNull(evacuationIds.get(was.getAssignment().getDrain())));
    }
    if (was.hasUndo()) {
      Undo undo = was.getUndo();
      row.setMove(
          Membership.newBuilder()
              .setRequest(moveBackId(new MoveBack(undo.getAfterHostDrain(), undo.getToHall())))
              .setHome(undo.getToHost())
              .setFromHost(undo.getFromHost())
              .setWindowsFromEpochMs(undo.getWindowsFromEpochMs()));
    }
  }

  private long moveBackId(MoveBack move) {
    long fresh = drainId(move.afterDrain) + FIRST_MOVE_BACK + moveBackIds.size();
    if (moveBackIds.putIfAbsent(move, fresh) instanceof Long known) {
      return known;
    }
    requests.add(
        Request.newBuilder()
            .setId(fresh)
            .setKind(Request.Kind.MOVE_BACK)
            .addToHalls(move.hall)
            .build());
    return fresh;
  }

  private void convertRecords(Snapshot.Builder next) {
    next.getDeclared()
        .getInventory()
        .getVmsList()
        .forEach(vm -> memoryBytes.put(vm.getName(), vm.getMemoryBytes()));
    Map<Long, waves.released.format5.proto.ObservedVm> oldRows = new HashMap<>();
    old.getObserved().getVmsList().forEach(row -> oldRows.put(row.getId(), row));
    next.getObservedBuilder().clearVms();
    for (var vm : old.getDeclared().getVmsList()) {
      if (vm.hasRow()) {
        memoryBytes.put(vm.getName(), vm.getRow().getMemoryBytes());
      }
      if (oldRows.containsKey(vm.getId()) || givenUp.containsKey(vm.getName())) {
        var was =
            oldRows.getOrDefault(
                vm.getId(), waves.released.format5.proto.ObservedVm.getDefaultInstance());
        next.getObservedBuilder().addVms(observed(vm.getName(), was).setId(vm.getId()));
      }
    }
  }

  private ObservedVm.Builder observed(String vm, waves.released.format5.proto.ObservedVm was) {
    ObservedVm.Builder row =
        recast(was, ObservedVm.parser()).toBuilder()
            .setUnknownFields(UnknownFieldSet.getDefaultInstance());
    Consumer<DrainedFrom.Builder> renumber = from -> from.setDrain(drainId(from.getDrain()));
    if (row.hasDrainedFrom()) {
      renumber.accept(row.getDrainedFromBuilder());
    }
    if (row.hasStoppedFor()) {
      renumber.accept(row.getStoppedForBuilder());
    }
    if (row.hasFailedCheck()) {
      row.getFailedCheckBuilder()
          .clearDrains()
          .addAllDrains(drainIds(was.getFailedCheck().getDrainsList()));
    }
    if (row.hasJourney()) {
      row.setJourney(journey(vm, was.getJourney()));
    }
    SortedMap<Long, Journey.Builder> journeys = new TreeMap<>();
    for (DrainJourney earlier : was.getEarlierDrainsList()) {
      drainIds(earlier.getDrainsList())
          .forEach(id -> journeys.put(id, journey(vm, earlier.getJourney())));
    }
    drainIds(was.getMovedForList())
        .forEach(id -> journeys.put(id, journey(vm, was.getDrainJourney())));
    givenUp
        .getOrDefault(vm, Map.of())
        .forEach((id, host) ->
            giveUp(
                journeys.computeIfAbsent(id, _ -> Journey.newBuilder()),
                host,
                requireNonNull(drains.get(id))));
    journeys.forEach((id, journey) -> row.addJourneys(journey.setRequest(id)));
    return row;
  }

  /** Format 5 also counted as given up a VM that its drain had moved once already. */
  private static void giveUp(Journey.Builder journey, String host, Request.Builder drain) {
    if (journey.getMoves() > 0) {
      drain.setVmsGivenUp(drain.getVmsGivenUp() - 1);
    } else {
      journey.setEnding(Journey.Ending.GIVEN_UP).setFirstHost(host);
    }
  }

  /** Format 5 kept only the last two switchovers of a journey, and no count. */
  private Journey.Builder journey(String vm, waves.released.format5.proto.Journey was) {
    Journey.Builder journey = recast(was, Journey.parser()).toBuilder();
    int moves = was.getSwitchedEpochMs() == 0 ? 0 : 1;
    if (was.getEarlierSwitchedEpochMs() != 0
        && was.getEarlierSwitchedEpochMs() < was.getSwitchedEpochMs()) {
      moves++;
      journey.addVia(was.getEarlierSwitchedTo());
    }
    return journey.setMoves(moves).setMovedBytes(moves * memoryBytes.getOrDefault(vm, 0L));
  }
}
