package waves.control.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Journey;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Target;

/**
 * The rules of {@code drain --put-back}. The command that gives a host back makes that host's VMs
 * members of the drain, each with the host as its target. Turns are taken so that a VM moves only
 * twice, out and back. See journal/targeted-moves.md.
 */
record PutBacks(Ledger ledger, Fleet fleet, long epochMs) {
  PutBacks(Ledger ledger, long epochMs) {
    this(ledger, ledger.fleet(), epochMs);
  }

  /**
   * Sends back the VMs whose own hosts the drain is about to give back. A group that left its hall
   * returns together, with the last of its hosts. Returns what to tell the operator, or nothing.
   */
  String enrol(Request drain, Iterable<String> givenBack) {
    if (!drain.getPutBack()) {
      return "";
    }
    Set<String> back = ImmutableSet.copyOf(givenBack);
    Set<String> kept =
        Sets.difference(
            ImmutableSet.copyOf(Iterables.concat(drain.getOutList(), drain.getWaitingList())),
            back);
    List<VmState> away =
        fleet.all().stream()
            .filter(vm -> vm.observed().getJourneysCount() > 0 && back.contains(ownHost(vm, drain)))
            .filter(
                vm -> !vm.host().name().equals(ownHost(vm, drain)) && !wasOnlySheltered(vm, drain))
            .toList();
    Set<String> seenGroups = new HashSet<>();
    int sent = 0;
    int left = 0;
    for (VmState vm : away) {
      Host home = fleet.findHost(ownHost(vm, drain));
      if (home == null) {
        left++;
        continue;
      }
      boolean withGroup = !vm.group().isEmpty() && !home.hall().equals(vm.host().hall());
      List<VmState> unit = withGroup ? fleet.withMates(List.of(vm)) : List.of(vm);
      if ((withGroup && !seenGroups.add(vm.group()))
          || unit.stream().anyMatch(one -> kept.contains(ownHost(one, drain)))) {
        continue;
      }
      Map<String, Target> targets = new LinkedHashMap<>();
      Set<String> shutOut = new HashSet<>();
      for (VmState one : unit) {
        Target target = Target.hall(home.hall());
        if (fleet.findHost(ownHost(one, drain)) instanceof Host own
            && own.hall().equals(home.hall())) {
          if (!fleet.scopes().closes(own)) {
            target = Target.of(own);
          } else if (!own.name().equals(one.host().name())) {
            shutOut.add(one.name());
          }
        }
        if (!target.contains(one.host())) {
          targets.put(one.name(), target);
        }
      }
      if (fleet.scopes().closes(home)
          || (!withGroup && MovesBack.sharedBy(fleet.withMates(List.of(vm))) != null)
          || unit.stream().anyMatch(one -> isWantedElsewhere(one, drain, home.hall()))) {
        left += Sets.union(targets.keySet(), shutOut).size();
      } else {
        new TargetedMoves(ledger, epochMs).enrol(drain, targets);
        sent += targets.size();
        left += shutOut.size();
      }
    }
    int staying = left;
    fleet
        .hostDrains()
        .count(List.of(drain.getId()), row -> row.setNotPutBack(row.getNotPutBack() + staying));
    Reply.Builder reply = Reply.newBuilder();
    Commands.addNote(
        reply,
        sent == 0
            ? ""
            : "drain \"%s\" now puts back %,d of its VMs; follow it with `waves drains`"
                .formatted(drain.getName(), sent));
    Commands.addNote(
        reply,
        sent == 0
                || drain.getPausesList().stream().allMatch(pause -> back.contains(pause.getHost()))
            ? ""
            : "it is paused, so first run `%s`"
                .formatted(Shell.option("waves drain --resume", drain.getName())));
    Commands.addNote(
        reply,
        left == 0
            ? ""
            : "it leaves %,d where they are, since a later command has moved or cancelled them, or has closed their hosts; move them with `waves move VM --to HOST`"
                .formatted(left));
    return reply.getMessage();
  }

  /**
   * Whether the drain found the VM on a host to which another had taken it, and that other one puts
   * it back.
   */
  private boolean wasOnlySheltered(VmState vm, Request drain) {
    Journey own = requireNonNull(Journeys.of(vm, drain.getId()));
    return vm.observed().getJourneysList().stream()
        .filter(other ->
            other.getMoves() > 0
                && other.getStartedEpochMs() < own.getStartedEpochMs()
                && !other.getFirstHost().equals(own.getFirstHost()))
        .filter(other ->
            other.getSwitchedTo().equals(own.getFirstHost())
                || other.getSwitchedEpochMs() > own.getStartedEpochMs())
        .map(Journey::getRequest)
        .filter(fleet.hostDrains()::has)
        .map(fleet.hostDrains()::get)
        .anyMatch(earlier ->
            earlier.getPutBack()
                && (earlier.getEndedEpochMs() == 0
                    || earlier.getEndedEpochMs() > own.getStartedEpochMs()));
  }

  private static String ownHost(VmState vm, Request drain) {
    return DrainReturns.firstHost(vm, drain.getId());
  }

  /**
   * Whether another command has decided where the VM belongs. A drain does not: it only clears
   * hosts.
   */
  private boolean isWantedElsewhere(VmState vm, Request drain, String hall) {
    long leftMs =
        Journeys.of(vm, drain.getId()) instanceof Journey own
            ? own.getStartedEpochMs()
            : drain.getClock().getAskedEpochMs();
    return (Journeys.lastPlacing(fleet, vm) instanceof Journey placed
            && placed.getSwitchedEpochMs() > leftMs)
        || vm.hasMove()
        || CancelledDrains.has(vm.request(), drain.getId())
        || (vm.first(RankedRequest.Kind.EVACUATION) instanceof RankedRequest night
            && !vm.cancelled()
            && !night.halls().contains(hall));
  }

  /**
   * The waiting hosts that a rolling drain may take out now. A host's turn lasts until its VMs are
   * back, or the next host's guests could take their room. A host waits while it shelters guests of
   * one that is out, since those would have to move a third time.
   */
  List<String> nextHosts(Request drain) {
    if (!drain.getPaused().isEmpty() || drain.getOutCount() >= drain.getAtOnce()) {
      return List.of();
    }
    Set<String> inTurn = new HashSet<>(drain.getOutList());
    for (VmState vm : new DrainReturns(ledger, epochMs).members(drain)) {
      String home = vm.move().target().host();
      if (drain.getBackList().contains(home) && !inTurn.contains(home) && mayGoHome(vm, drain)) {
        inTurn.add(home);
      }
    }
    return drain.getWaitingList().stream()
        .filter(host ->
            fleet.get(fleet.residents(host)).stream()
                .noneMatch(vm -> inTurn.contains(ownHost(vm, drain))))
        .limit(Math.max(0, drain.getAtOnce() - inTurn.size()))
        .toList();
  }

  /** A VM that its own host cannot take holds up no turn. It is shown as blocked. */
  private boolean mayGoHome(VmState vm, Request drain) {
    List<VmState> unit =
        vm.move().hall().equals(vm.host().hall()) ? List.of(vm) : fleet.withMates(List.of(vm));
    return vm.undoing()
        && vm.heldBy() == null
        && unit.stream()
            .filter(one -> one.undoing() && one.move().target().isNarrow())
            .allMatch(one ->
                fleet.findHost(one.move().target().host()) instanceof Host home
                    && !ledger.agent(home.name()).getOff()
                    && !ledger.controls().cordoned().contains(home.name())
                    && !fleet.scopes().closes(home)
                    && fleet.hostDrains().havingOut(home.name()).stream()
                        .allMatch(other -> other.getId() == drain.getId())
                    && Admissions.hasRoom(ledger, one, home)
                    && Admissions.broken(ledger, one, home) == null);
  }

  /**
   * After an entry that may have brought VMs home: takes out the hosts whose turns have come. Says
   * whether there were any.
   */
  boolean takeTurns() {
    boolean any = false;
    for (Request drain : fleet.hostDrains().open()) {
      if (drain.getPutBack() && drain.getWaitingCount() > 0 && !nextHosts(drain).isEmpty()) {
        new DrainCommands(ledger, epochMs).put(drain.toBuilder(), "");
        any = true;
      }
    }
    return any;
  }
}
