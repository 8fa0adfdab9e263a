package waves.control.ledger;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.RankedRequest.Kind;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Outcome;
import waves.control.proto.SplitState;
import waves.site.Host;

/**
 * The moves into the hall that is being emptied which can still begin with no further command. A VM
 * that was asked back may go to any host, and one of a host drain, or whose move undoes one, to any
 * that is not {@link waves.control.ledger.rows.EvacuationScopes#closes closed}. A declared group
 * that is split may turn back by itself, but {@link #mayEnter} keeps that to hosts which were never
 * called empty.
 *
 * @param returning the first of the VMs that were asked back and may yet need a host, if any
 * @param groupByHost the hosts that are kept for a group's way back
 * @param filler the first such drain or move that stands, in words, or empty
 * @param fillable the hosts to which that may send guests, unless they are out
 * @param startingByHost the hosts on which a control plane is at work on a guest that does not run
 */
public record Inbound(
    @Nullable VmState returning,
    Map<String, String> groupByHost,
    String filler,
    Set<String> fillable,
    Map<String, String> startingByHost) {
  public static final Inbound NONE = new Inbound(null, Map.of(), "", Set.of(), Map.of());

  /**
   * A commit may yet be reverted, which renews its VM's request and splits a group that has
   * crossed. So may a ruling on an attempt that is in doubt.
   */
  public static Inbound of(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    String hall = fleet.files().fromHall();
    VmState returning =
        fleet.index().askedBack.stream()
            .map(fleet::get)
            .filter(vm -> isAskedInto(fleet, vm, Kind.EVACUATION))
            .findFirst()
            .orElse(null);
    Set<String> groups = new TreeSet<>();
    fleet.groups().open().forEach(split -> groups.add(split.getGroup()));
    for (Attempt attempt : ledger.attempts().all()) {
      if (attempt.getOutcome() == Outcome.COMMITTED || attempt.getDoubted()) {
        VmState vm = fleet.get(attempt.getVm());
        groups.add(AttemptEntries.isInHall(fleet, attempt) ? "" : vm.group());
        returning =
            returning == null
                    && (isAskedInto(fleet, vm, Kind.EVACUATION)
                        || takesMatesInto(attempt, vm, hall))
                ? vm
                : returning;
      }
    }
    Map<String, String> groupByHost = new TreeMap<>();
    for (String group : groups) {
      fleet.get(fleet.members(group)).stream()
          .filter(vm ->
              fleet.hostDrains().out().contains(vm.leftHost())
                  || (!vm.host().hall().equals(hall) && !vm.leftHost().isEmpty()))
          .forEach(vm -> groupByHost.put(vm.leftHost(), group));
    }
    Map<String, String> startingByHost = new TreeMap<>();
    fleet.cloud().busy().stream()
        .filter(row -> !(fleet.find(row.getName()) instanceof VmState vm && vm.present()))
        .forEach(row -> startingByHost.put(row.getHost(), row.getName()));
    String filler = filler(ledger);
    return new Inbound(
        returning,
        groupByHost,
        filler,
        filler.isEmpty() ? Set.of() : fleet.scopes().fillable(fleet.files()),
        startingByHost);
  }

  /** A ruling that it has crossed would split its group, which then goes on through a cancel. */
  private static boolean takesMatesInto(Attempt attempt, VmState vm, String hall) {
    return attempt.getOutcome() == Outcome.ABORTED
        && !vm.group().isEmpty()
        && vm.askedHall().equals(hall);
  }

  private static String filler(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    if (fleet.hostDrains().filling(fleet.files()) instanceof String drain) {
      return "drain " + drain + " may send guests";
    }
    Stream<String> backs =
        fleet.index().undoing.stream()
            .map(fleet::get)
            .filter(vm -> undoesInto(fleet, vm))
            .map(Inbound::askedBack);
    Stream<String> split =
        fleet.groups().open().stream()
            .map(SplitState::getGroup)
            .filter(group -> crossesInto(fleet, group));
    Stream<String> landing =
        ledger.attempts().all().stream()
            .filter(one ->
                one.getDrainsOnly() && (one.getOutcome() == Outcome.COMMITTED || one.getDoubted()))
            .filter(one ->
                fleet.files().isBeingEmptied(one.getDestination())
                    && !fleet.files().isBeingEmptied(one.getSource()))
            .map(one -> fleet.get(one.getVm()).group())
            .filter(group -> !group.isEmpty());
    return Stream.concat(
            backs,
            Stream.concat(split, landing)
                .map(group -> "group " + group + " is crossing into the hall"))
        .findFirst()
        .orElse("");
  }

  static String askedBack(VmState vm) {
    return vm.name()
        + (vm.present() ? "" : ", which may yet run again,")
        + " was asked to move back";
  }

  private static boolean undoesInto(Fleet fleet, VmState vm) {
    return isAskedInto(fleet, vm, Kind.MOVE_BACK);
  }

  /** A group that a drain has split goes on though that drain has ended. */
  private static boolean crossesInto(Fleet fleet, String group) {
    return fleet.groups().of(group).split() instanceof SplitState split
        && split.getToHall().equals(fleet.files().fromHall());
  }

  /** Whether a request that reserves the fillable hosts stands behind the VM's goal. */
  private static boolean fills(Fleet fleet, VmState vm) {
    return vm.drainsOnly()
        && (fleet.hostDrains().filling(fleet.files()) != null
            || undoesInto(fleet, vm)
            || crossesInto(fleet, vm.group()));
  }

  /**
   * Whether a request for it to be in the hall stands, or would if it or a member of its group were
   * found to run.
   */
  private static boolean isAskedInto(Fleet fleet, VmState vm, Kind kind) {
    return vm.first(kind) instanceof RankedRequest request
        && request.halls().contains(fleet.files().fromHall())
        && !vm.excluded()
        && (request.state() != RankedRequest.State.CANCELLED
            || (fleet.isCrossing(vm.group()) && fleet.groups().of(vm.group()).drainedTo() == null));
  }

  /**
   * A VM that nobody asked back may return only to the host that it left, to one that a mate has
   * just crossed to, or to one that has been in use all along. A host that a drain has out takes
   * only a group that turns back to it.
   */
  public static boolean mayEnter(Ledger ledger, VmState vm, Host host) {
    Fleet fleet = ledger.fleet();
    String hall = fleet.files().fromHall();
    if (fleet.hostDrains().out().contains(host.name())) {
      return fleet.groups().isAway(vm) && host.name().equals(vm.leftHost());
    }
    return !host.hall().equals(hall)
        || (fills(fleet, vm) && !fleet.scopes().closes(host))
        || isAskedInto(fleet, vm, Kind.EVACUATION)
        || host.name().equals(vm.leftHost())
        || hasTakenAMate(fleet, vm, host)
        || fleet.residents(host.name()).stream().anyMatch(other -> neverLeft(fleet.get(other)));
  }

  private static boolean hasTakenAMate(Fleet fleet, VmState vm, Host host) {
    return fleet.isCrossing(vm.group())
        && fleet.get(fleet.members(vm.group())).stream()
            .anyMatch(mate ->
                mate.present()
                    && mate.hasLeftAHost()
                    && mate.journey().getSwitchedTo().equals(host.name())
                    && mate.host().name().equals(host.name()));
  }

  private static boolean neverLeft(VmState vm) {
    return !vm.journey().getTurnedUp() && vm.journey().getSwitchedEpochMs() == 0;
  }
}
