package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Commit;
import waves.control.proto.Journey;
import waves.control.proto.Journey.Ending;
import waves.control.proto.ObservedVm;
import waves.control.proto.Request;

/**
 * Keeps each VM's part in the record of each request. Status, the page and the reports all read
 * these rows, and only the moves that serve a request change its rows.
 */
public final class Journeys {
  /** The key of the VM's last move that served neither the evacuation nor a named request. */
  private static final long UNNAMED = 0;

  private static final int MOST_STOPOVERS = 8;
  private static final int MOST_NAMED_LOST = 10;

  private Journeys() {}

  /** Null if the VM has no part in that request's record. */
  public static @Nullable Journey of(VmState vm, long request) {
    return Iterables.find(
        vm.observed().getJourneysList(), one -> one.getRequest() == request, null);
  }

  /** One of the journeys that the attempt is part of. */
  public static Journey of(VmState vm, Attempt attempt) {
    return attempt.getDrainsOnly()
        ? requireNonNullElse(of(vm, keys(attempt).getLast()), Journey.getDefaultInstance())
        : vm.journey();
  }

  /**
   * The journey that the VM is on, or else the one with its last switchover or its last attempt.
   */
  public static Journey latest(VmState vm) {
    if (vm.due() && !vm.drainsOnly()) {
      return vm.journey();
    } else if (!vm.drains().isEmpty() && of(vm, vm.drains().getLast()) instanceof Journey open) {
      return open;
    }
    Journey latest = vm.journey();
    for (Journey one : vm.observed().getJourneysList()) {
      if (one.getSwitchedEpochMs() > latest.getSwitchedEpochMs()
          || (latest.getSwitchedEpochMs() == 0
              && one.getStartedEpochMs() > latest.getStartedEpochMs())) {
        latest = one;
      }
    }
    return latest;
  }

  /** The ids of the requests in whose records the VM has a part. */
  public static Stream<Long> requests(VmState vm) {
    return vm.observed().getJourneysList().stream().map(Journey::getRequest);
  }

  private static List<Long> keys(Attempt attempt) {
    return keys(attempt.getDrainsList(), attempt.getDrainsOnly());
  }

  private static List<Long> keys(List<Long> named, boolean apartFromEvacuation) {
    return named.isEmpty() && apartFromEvacuation ? List.of(UNNAMED) : named;
  }

  /** Before a move of the VM begins or commits: gives it a part in each record that it serves. */
  static void begin(Fleet fleet, VmState vm) {
    for (long id : keys(vm.drains(), vm.drainsOnly())) {
      Journey old = of(vm, id);
      if (old == null || (id == UNNAMED && old.getMoves() > 0)) {
        put(fleet, vm.name(), Journey.newBuilder().setRequest(id).build());
      } else if (old.getEnding() != Ending.NONE) {
        fleet.hostDrains().count(List.of(id), request -> end(fleet, vm, request, Ending.NONE));
      }
    }
  }

  /** Notes that the request will not move the VM, unless it has moved it already. */
  static void giveUp(Fleet fleet, VmState vm, Request.Builder request) {
    if (!(of(vm, request.getId()) instanceof Journey old && old.getMoves() > 0)) {
      end(fleet, vm, request, Ending.GIVEN_UP);
    }
  }

  /** Notes that the VM has died while these requests had yet to move it, or were moving it. */
  static void lose(Fleet fleet, String vm, List<Long> requests) {
    fleet.hostDrains().count(requests, request -> end(fleet, fleet.get(vm), request, Ending.LOST));
  }

  /**
   * Takes back the VM's death in the records of the drains that were to move it from its host, and
   * gives each a move whose figures are not known.
   */
  static void movedUnlogged(Fleet fleet, VmState before, String destination, long epochMs) {
    String source = before.host().name();
    for (Request drain : fleet.hostDrains().open()) {
      if (of(before, drain.getId()) instanceof Journey old
          && old.getEnding() == Ending.LOST
          && (drain.getOutList().contains(source) || drain.getWaitingList().contains(source))) {
        fleet
            .hostDrains()
            .count(
                List.of(drain.getId()),
                request -> {
                  end(fleet, before, request, Ending.NONE);
                  request.setMoved(request.getMoved() + 1).setLastSwitchEpochMs(epochMs);
                });
        Attempt move =
            Attempt.newBuilder()
                .setSource(source)
                .setDestination(destination)
                .setMemoryBytes(before.vm().memoryBytes())
                .build();
        Journey.Builder next = old.toBuilder().clearEnding();
        switchOver(next, move, Commit.getDefaultInstance(), epochMs);
        put(fleet, before.name(), next.setPauseUnknown(true).setCopyUndercounted(true).build());
      }
    }
  }

  /** Sets how the request was through with the VM, and keeps the request's totals in step. */
  private static void end(Fleet fleet, VmState vm, Request.Builder request, Ending ending) {
    Journey old = requireNonNullElse(of(vm, request.getId()), Journey.getDefaultInstance());
    tally(request, old.getEnding(), -1);
    tally(request, ending, 1);
    List<String> lost = new ArrayList<>(request.getFirstLostList());
    lost.remove(vm.name());
    if (ending == Ending.LOST && lost.size() < MOST_NAMED_LOST) {
      lost.add(vm.name());
    }
    request.clearFirstLost().addAllFirstLost(lost);
    Journey.Builder next = old.toBuilder().setRequest(request.getId()).setEnding(ending);
    if (old.getFirstHost().isEmpty() || (old.getMoves() == 0 && ending == Ending.NONE)) {
      next.setFirstHost(vm.host().name());
    }
    put(fleet, vm.name(), next.build());
  }

  private static void tally(Request.Builder request, Ending ending, int change) {
    if (ending == Ending.GIVEN_UP) {
      request.setVmsGivenUp(request.getVmsGivenUp() + change);
    } else if (ending == Ending.LOST) {
      request.setVmsLost(request.getVmsLost() + change);
    }
  }

  /** The last of the VM's moves whose aim was to place it. A drain only clears hosts. */
  static @Nullable Journey lastPlacing(Fleet fleet, VmState vm) {
    NamedRequests named = fleet.hostDrains();
    return vm.observed().getJourneysList().stream()
        .filter(one ->
            named.has(one.getRequest())
                ? !named.get(one.getRequest()).hasSubject()
                : !one.getByDrain())
        .filter(one -> one.getSwitchedEpochMs() != 0)
        .max(Comparator.comparingLong(Journey::getSwitchedEpochMs))
        .orElse(null);
  }

  /**
   * Stores the journey, and drops the VM's part in the records that have been forgotten, but for
   * its {@link #lastPlacing}.
   */
  private static void put(Fleet fleet, String vm, Journey journey) {
    Journey placing = lastPlacing(fleet, fleet.get(vm));
    List<Journey> others =
        fleet.get(vm).observed().getJourneysList().stream()
            .filter(one -> one.getRequest() != journey.getRequest())
            .filter(one ->
                one.getRequest() == UNNAMED
                    || fleet.hostDrains().has(one.getRequest())
                    || one.equals(placing))
            .toList();
    long id = journey.getRequest();
    Journey.Builder marked =
        journey.toBuilder()
            .setByDrain(fleet.hostDrains().has(id) && fleet.hostDrains().get(id).hasSubject());
    fleet.observe(vm, row -> row.clearJourneys().addAllJourneys(others).addJourneys(marked));
  }

  /** Changes each of those journeys that the attempt is part of. */
  static void change(ObservedVm.Builder row, Attempt attempt, Consumer<Journey.Builder> change) {
    for (Journey.Builder journey : row.getJourneysBuilderList()) {
      if (keys(attempt).contains(journey.getRequest())) {
        change.accept(journey);
      }
    }
  }

  /** Adds the attempt's switchover to a journey. */
  static void switchOver(Journey.Builder journey, Attempt attempt, Commit commit, long epochMs) {
    if (journey.getMoves() > 0 && journey.getViaCount() < MOST_STOPOVERS) {
      journey.addVia(attempt.getSource());
    }
    journey
        .setMoves(journey.getMoves() + 1)
        .setMovedBytes(journey.getMovedBytes() + attempt.getMemoryBytes())
        .setEarlierSwitchedEpochMs(journey.getSwitchedEpochMs())
        .setSwitchedEpochMs(epochMs)
        .setEarlierSwitchedTo(journey.getSwitchedTo())
        .setSwitchedTo(attempt.getDestination())
        .clearFinalCopyS();
    if (commit.hasFinalCopyS()) {
      journey.setFinalCopyS(commit.getFinalCopyS());
    }
  }

  /** Takes that switchover out again. The totals may have been closed with an evacuation since. */
  static Journey.Builder revert(Journey.Builder journey, Attempt attempt) {
    int moves = Math.max(0, journey.getMoves() - 1);
    List<String> via = journey.getViaList().stream().limit(Math.max(0, moves - 1)).toList();
    return journey
        .setMoves(moves)
        .setMovedBytes(Math.max(0, journey.getMovedBytes() - attempt.getMemoryBytes()))
        .clearVia()
        .addAllVia(via)
        .setSwitchedEpochMs(journey.getEarlierSwitchedEpochMs())
        .setSwitchedTo(journey.getEarlierSwitchedTo())
        .clearFinalCopyS();
  }
}
