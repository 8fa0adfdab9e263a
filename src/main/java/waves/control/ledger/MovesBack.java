package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.OwnMove;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Crossing;
import waves.control.proto.DrainedFrom;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.RequestedVm;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Target;

/**
 * The requests that send VMs back to where a host drain took them from, and what they share with
 * {@link TargetedMoves}. One follows its VM from host to host, and covers its whole group, until it
 * is met or a command calls it off.
 */
record MovesBack(Ledger ledger, Fleet fleet) {
  MovesBack(Ledger ledger) {
    this(ledger, ledger.fleet());
  }

  /** Whether a {@code move --back} of the VM undoes a drain's move, and not the evacuation's. */
  boolean isFor(VmState vm) {
    return hallOf(vm) != null;
  }

  /** The hall to which that takes it, or null. */
  private @Nullable String hallOf(VmState vm) {
    GroupState group = fleet.groups().of(vm.group());
    if (sharedBy(fleet.withMates(List.of(vm))) instanceof OwnMove standing) {
      return standing.hall();
    } else if (group.drainedTo() != null) {
      String own = requireNonNullElse(ledger.lastKnown(vm.leftHost()), vm.host()).hall();
      return group.retreatsTo() == null && group.isBehindIn(own)
          ? own
          : requireNonNull(group.split()).getFromHall();
    } else if (vm.hasMove()) {
      return vm.move().hall();
    }
    DrainedFrom origin = originOfItOrItsGroup(vm);
    if (origin.getHost().isEmpty()
        || (vm.pending() && vm.evacuation().getRequest() > origin.getDrain())) {
      return null;
    }
    Host left = requireNonNullElse(ledger.lastKnown(origin.getHost()), vm.host());
    // Only the evacuation's own move back outranks an earlier evacuate.
    boolean evacuated = fleet.scopes().emptying(left) != 0;
    return evacuated && vm.inEitherHall() && !left.hall().equals(vm.host().hall())
        ? null
        : left.hall();
  }

  /** A member that only followed its group to this hall goes back with it. */
  private DrainedFrom originOfItOrItsGroup(VmState vm) {
    String here = vm.host().hall();
    return !origin(vm).getHost().isEmpty()
        ? origin(vm)
        : fleet.withMates(List.of(vm)).stream()
            .filter(mate -> mate.host().hall().equals(here))
            .map(this::origin)
            .filter(origin ->
                ledger.lastKnown(origin.getHost()) instanceof Host left
                    && !left.hall().equals(here))
            .findFirst()
            .orElse(origin(vm));
  }

  boolean isEvacuated(String hall) {
    return hall.equals(fleet.files().fromHall())
        && fleet.scopes().emptiedAfter(0, fleet.files()).size() == fleet.racksToEmpty().size();
  }

  /** A switchover that has yet to land counts as if it had. */
  private DrainedFrom origin(VmState vm) {
    return ledger.attempts().ofVm(vm.name()).stream()
        .filter(attempt -> attempt.getOutcome() == Outcome.COMMITTED)
        .map(this::originAfter)
        .findFirst()
        .orElse(vm.observed().getDrainedFrom());
  }

  private DrainedFrom originAfter(Attempt attempt) {
    if (!attempt.getDrainsOnly()
        || ((attempt.getOwnMove() || meets(attempt)) && !isToATarget(attempt))) {
      return DrainedFrom.getDefaultInstance();
    }
    DrainedFrom earlier = fleet.get(attempt.getVm()).observed().getDrainedFrom();
    NamedRequests drains = fleet.hostDrains();
    // A group that is split moves on after its drain has ended.
    long drain =
        attempt.getDrainsCount() == 0 ? drains.lastId() : attempt.getDrainsList().getLast();
    // A rolling drain may move a VM several times, and a move back undoes them all.
    boolean movedBefore = attempt.getDrainsList().contains(earlier.getDrain());
    return DrainedFrom.newBuilder()
        .setHost(movedBefore ? earlier.getHost() : attempt.getSource())
        .setDrain(drain)
        .setToHall(
            ledger.lastKnown(attempt.getDestination()) instanceof Host host ? host.hall() : "")
        .setWindowsFromEpochMs(
            drains.has(drain) ? drains.get(drain).getClock().getWindowsFromEpochMs() : 0)
        .build();
  }

  /** Such a move counts as a drain's, so that a move back can undo it. */
  private boolean isToATarget(Attempt attempt) {
    VmState vm = fleet.get(attempt.getVm());
    return attempt.getDrainsList().stream()
        .filter(fleet.hostDrains()::has)
        .map(fleet.hostDrains()::get)
        .anyMatch(request ->
            request.getKind() == Request.Kind.MOVE_TO
                || request.getKind() == Request.Kind.REBALANCE
                || (request.getPutBack()
                    && DrainReturns.firstHost(vm, request.getId())
                        .equals(attempt.getDestination())));
  }

  boolean meets(Attempt attempt) {
    OwnMove undo = fleet.get(attempt.getVm()).move();
    return undo.fromHost().equals(attempt.getSource())
        && fleet.files().hasHostIn(undo.hall(), attempt.getDestination())
        && undo.target().contains(fleet.host(attempt.getDestination()));
  }

  /** Sends each VM back. To another hall, its group goes too. */
  Reply.Builder ask(List<VmState> named) throws Refusal {
    Map<String, OwnMove> moves = undos(named);
    if (moves.isEmpty()) {
      VmState first = named.getFirst();
      return Reply.newBuilder()
          .setMessage(
              "%s is on %s, where it ran before the drain, so nothing moves"
                  .formatted(first.name(), first.host().name()));
    }
    Map<String, Request> byHall = new TreeMap<>();
    moves.forEach((vm, move) -> {
      Request request =
          byHall.computeIfAbsent(
              move.hall(),
              hall ->
                  fleet
                      .requests()
                      .open(Request.newBuilder().setKind(Request.Kind.MOVE_BACK).addToHalls(hall)));
      // A repeat for a member of a return is another try, and leaves it in that return's record.
      VmState member = fleet.get(vm);
      if (!(move.equals(member.move())
          && member.request().hasMove()
          && fleet.hostDrains().has(move.request()))) {
        fleet.request(vm, row -> row.setMove(move.asMemberOf(request.getId())));
      }
    });
    moves.keySet().forEach(vm -> turnGroup(fleet.get(vm)));
    Set<String> homes = moves.values().stream().map(OwnMove::home).collect(toSet());
    fleet.reopen(homes::contains);
    boolean closed = homes.stream().anyMatch(fleet.hostDrains().out()::contains);
    return Reply.newBuilder()
        .setVms(moves.size())
        .setMessage(
            "this undoes a drain's move"
                + (closed
                    ? ", to another host of that hall while the drain has the old one out"
                    : ""));
  }

  /** Calls off the VM's own move, for a command that names it or its group. */
  void end(VmState vm) {
    if (vm.request().hasMove()) {
      fleet
          .hostDrains()
          .count(
              List.of(vm.move().request()),
              named -> {
                Journeys.giveUp(fleet, vm, named);
                if (named.getPutBack() && vm.move().isToLeave(vm.host())) {
                  named.setNotPutBack(named.getNotPutBack() + 1);
                }
              });
      fleet.request(vm.name(), RequestedVm.Builder::clearMove);
    }
    fleet.groups().stopFollowing(vm.group());
  }

  /** Its group goes the way that it was just asked to, whatever its mates were asked before. */
  void turnGroup(VmState vm) {
    if (!crosses(vm)) {
      return;
    }
    String hall = vm.move().hall();
    fleet.get(fleet.members(vm.group())).stream()
        .filter(mate -> mate.hasMove() && !mate.move().hall().equals(hall))
        .forEach(this::end);
    fleet.groups().turnTo(vm.group(), hall);
  }

  private Map<String, OwnMove> undos(List<VmState> named) throws Refusal {
    Map<String, OwnMove> undos = new TreeMap<>();
    Map<String, String> hallByGroup = new HashMap<>();
    for (VmState vm : named) {
      String hall = requireNonNull(hallOf(vm));
      requireOpen(vm, hall);
      long fromMs =
          fleet.withMates(List.of(vm)).stream()
              .mapToLong(one ->
                  one.hasMove()
                      ? one.move().windowsFromEpochMs()
                      : origin(one).getWindowsFromEpochMs())
              .max()
              .orElseThrow();
      boolean crosses =
          !hall.equals(lastHall(vm))
              || fleet.groups().of(vm.group()).drainedTo() != null
              || sharedBy(fleet.withMates(List.of(vm))) != null;
      if (crosses
          && !vm.group().isEmpty()
          && !hall.equals(hallByGroup.computeIfAbsent(vm.group(), _ -> hall))) {
        throw new Refusal(
            "those members of group %s came from different halls; name only one"
                .formatted(vm.group()));
      }
      for (VmState one : crosses ? fleet.withMates(List.of(vm)) : List.of(vm)) {
        OwnMove own = one.move();
        if (own.hall().equals(hall)) {
          undos.put(one.name(), own);
        } else if (!crosses && !origin(one).getHost().equals(one.host().name())) {
          undos.putIfAbsent(one.name(), undo(one, hall, origin(one).getHost(), fromMs));
        } else if (!hall.equals(one.host().hall())) {
          undos.put(one.name(), undo(one, hall, origin(one).getHost(), fromMs));
        }
      }
    }
    return undos;
  }

  /** Where it was before a switchover that meets its request. */
  private String lastHall(VmState vm) {
    return requireNonNullElse(fleet.findHost(vm.move().fromHost()), vm.host()).hall();
  }

  private void requireOpen(VmState vm, String hall) throws Refusal {
    if (isEvacuated(hall)) {
      throw new Refusal(
          "a drain took %s from a host of %s, all of which is being evacuated; run `waves drain --end evacuation` first"
              .formatted(vm.name(), hall));
    }
    GroupState group = fleet.groups().of(vm.group());
    for (NamedRequests.Claim claim : group.claims()) {
      if (group.drainedTo() != null
          && claim.active()
          && claim.crosses()
          && !claim.halls().contains(hall)) {
        String name = fleet.hostDrains().get(claim.drain()).getName();
        throw new Refusal(
            "drain %s is moving group %s, and would take it again; run `%s` first"
                .formatted(name, vm.group(), Shell.option("waves drain --pause", name)));
      }
    }
  }

  static OwnMove undo(VmState vm, String hall, String host, long windowsFromEpochMs) {
    return new OwnMove(0, hall, host, vm.host().name(), windowsFromEpochMs, Target.ANY);
  }

  /**
   * Goes on with the evacuation's request for a VM that runs in neither of its halls, as a move of
   * the VM's own.
   */
  void fetch(VmState vm) {
    Membership asked = vm.evacuation();
    long fromMs =
        asked.getWindowsFromEpochMs() != 0
            ? asked.getWindowsFromEpochMs()
            : ledger.clock().acknowledgedEpochMs();
    Membership move = undo(vm, vm.askedHall(), vm.home(), fromMs).asMemberOf(asked.getRequest());
    fleet.request(vm.name(), row -> row.setMove(move).getEvacuationBuilder().clearRequest());
  }

  /**
   * Calls off those that are bound for hosts which the evacuation now empties. Returns their VMs.
   */
  List<String> callOff(Set<String> hosts) {
    Set<String> ended = new TreeSet<>();
    for (VmState vm : fleet.get(fleet.index().undoing)) {
      OwnMove undo = vm.move();
      if (undo.hall().equals(fleet.files().fromHall())
          && (hosts.contains(undo.home())
              || isEvacuated(undo.hall())
              || isAmong(hosts, undo.target()))) {
        (crosses(vm) ? fleet.withMates(List.of(vm)) : List.of(vm))
            .stream().filter(one -> one.hasMove()).forEach(one -> ended.add(one.name()));
      }
    }
    fleet.get(ended).forEach(this::end);
    return List.copyOf(ended);
  }

  private boolean isAmong(Set<String> hosts, Target target) {
    return !target.rack().isEmpty()
        && fleet.racksToEmpty().get(target.rack()).stream()
            .allMatch(host -> hosts.contains(host.name()));
  }

  void landed(Attempt attempt, long epochMs) {
    String name = attempt.getVm();
    DrainedFrom origin = originAfter(attempt);
    if (fleet.get(name).evacuation().getOverruledRequest() != 0) {
      fleet.assign(name, Membership.Builder::clearOverruledRequest);
    }
    if (meets(attempt)) {
      fleet.request(name, RequestedVm.Builder::clearMove);
    } else if (!attempt.getOwnMove() && !AttemptEntries.isInHall(fleet, attempt)) {
      fleet.observe(
          name,
          row ->
              row.getCrossingBuilder()
                  .setToHall(fleet.host(attempt.getDestination()).hall())
                  .setEpochMs(epochMs)
                  .setDrainsOnly(attempt.getDrainsOnly()));
      fleet.withMates(List.of(fleet.get(name))).stream()
          .filter(mate -> mate.observed().getLeftApart())
          .forEach(mate -> fleet.observe(mate.name(), ObservedVm.Builder::clearLeftApart));
      String left = fleet.host(attempt.getSource()).hall();
      if (attempt.getDrainsOnly()
          && !fleet.get(name).observed().getCrossing().getDrainedOutOfList().contains(left)) {
        fleet.observe(name, row -> row.getCrossingBuilder().addDrainedOutOf(left));
      }
    }
    fleet.observe(
        name,
        origin.getHost().isEmpty()
            ? ObservedVm.Builder::clearDrainedFrom
            : row -> row.setDrainedFrom(origin));
    VmState vm = fleet.get(name);
    if (vm.pending() && !fleet.files().isEitherHall(vm.host().hall())) {
      if (vm.evacuation().hasHome() && vm.askedHall().equals(fleet.evacuationHall())) {
        fleet.assign(name, next -> next.setFromAnyHall(true));
        // Its mates may have yet to land, and it must not leave without them.
        NewcomerVms.joinFetch(fleet, fleet.withMates(List.of(fleet.get(name))));
      } else if (vm.askedHall().equals(fleet.files().fromHall())
          && !vm.evacuation().getCancelled()
          && !MoveCommands.isFetchedByAMove(vm)) {
        fetch(vm);
      }
    }
    follow(name);
    if (fleet.withMates(List.of(fleet.get(name))).stream().anyMatch(VmState::undoing)) {
      ledger.revise();
    }
  }

  /** After the VM has come to another host, or into another group. */
  void follow(String name) {
    if (fleet.index().undoing.isEmpty()) {
      return;
    }
    VmState vm = fleet.get(name);
    OwnMove own = vm.move();
    Host host = vm.host();
    if (vm.request().hasMove() && vm.present() && !ledger.attempts().mayRevert(name)) {
      boolean met =
          own.isTargeted()
              ? own.target().contains(host)
              : host.hall().equals(own.hall())
                  && (host.name().equals(own.home()) || !lastHall(vm).equals(host.hall()));
      fleet.request(
          name,
          met
              ? RequestedVm.Builder::clearMove
              : row -> row.getMoveBuilder().setFromHost(host.name()));
    }
    List<VmState> group = fleet.get(fleet.members(vm.group()));
    if (sharedBy(group.stream().filter(one -> one.request().hasMove()).toList())
        instanceof OwnMove shared) {
      for (VmState mate : group) {
        if (!(mate.request().hasMove() && mate.move().hall().equals(shared.hall()))
            && !mate.host().hall().equals(shared.hall())) {
          OwnMove move = shared.ofMate(origin(mate).getHost(), mate.host().name());
          fleet.request(mate.name(), row -> row.setMove(move.asMemberOf(shared.request())));
        } else if (crosses(mate)
            && mate.move().request() != shared.request()
            && (shared.isTargeted() || mate.move().isTargeted())) {
          // Files have joined the members of two requests. A group is paused and ranked as one, and
          // each keeps its target.
          OwnMove kept = mate.move();
          OwnMove move = kept.isTargeted() ? kept : shared.ofMate(kept.home(), kept.fromHost());
          fleet.request(mate.name(), row -> row.setMove(move.asMemberOf(shared.request())));
        }
      }
    }
  }

  /**
   * Notes that files have put these VMs in their groups. A drain that moved a member before that
   * did not ask for the others, and files ask for nothing.
   */
  void noteJoined(List<String> vms) {
    Set<String> moved =
        fleet.get(vms).stream()
            .map(VmState::group)
            .distinct()
            .filter(group ->
                fleet.get(fleet.members(group)).stream()
                    .anyMatch(vm -> vm.observed().hasCrossing() || vm.observed().hasDrainedFrom()))
            .collect(toSet());
    vms.stream()
        .filter(vm -> moved.contains(fleet.get(vm).group()))
        .forEach(vm -> fleet.observe(vm, row -> row.setLeftApart(true)));
  }

  /**
   * Decides afresh whether a group follows those of its members that a drain has taken to another
   * hall, as it does if the rest turn up behind them. Call it once they have any other request.
   */
  void rejoin(String group, long epochMs) {
    GroupState state = fleet.groups().of(group);
    if (state.halls().size() != 2 || state.isCrossing()) {
      return;
    }
    List<VmState> members =
        fleet.get(fleet.members(group)).stream().filter(VmState::present).toList();
    VmState ahead =
        members.stream()
            .filter(this::isWhereADrainTookIt)
            .filter(vm ->
                ledger.lastKnown(origin(vm).getHost()) instanceof Host left
                    && state.halls().contains(left.hall())
                    && !left.hall().equals(vm.host().hall()))
            .max(Comparator.comparingLong(vm -> origin(vm).getDrain()))
            .orElse(lastDrainedAcross(members));
    if (ahead == null
        || !Splits.spansHalls(members.stream().filter(vm -> !vm.observed().getLeftApart()))) {
      fleet.groups().stopFollowing(group);
      return;
    } else if (sharedBy(members) != null
        || members.stream().anyMatch(vm -> vm.due() && vm.goal() != null && fleet.isSplit(group))) {
      return;
    }
    String hall = ahead.host().hall();
    if (hall.equals(fleet.files().fromHall()) && Inbound.of(ledger).filler().isEmpty()) {
      fleet.keepHallShut();
    }
    String behind =
        state.halls().stream().filter(other -> !other.equals(hall)).findFirst().orElseThrow();
    fleet.groups().follow(group, behind, hall, origin(ahead).getWindowsFromEpochMs(), epochMs);
  }

  /** A VM that its tenant has since booted in another hall leads its group nowhere. */
  private boolean isWhereADrainTookIt(VmState vm) {
    String hall = origin(vm).getToHall();
    return hall.isEmpty() || hall.equals(vm.host().hall());
  }

  /**
   * The last of these to change halls, if it is still there. A drain must have asked for that, or
   * have taken it earlier from the hall of a mate that the evacuation does not reach.
   */
  private @Nullable VmState lastDrainedAcross(List<VmState> members) {
    VmState last =
        Collections.max(
            members, Comparator.comparingLong(vm -> vm.observed().getCrossing().getEpochMs()));
    Crossing crossing = last.observed().getCrossing();
    boolean drained =
        crossing.getDrainsOnly()
            || members.stream()
                .map(vm -> vm.host().hall())
                .anyMatch(hall ->
                    !fleet.files().isEitherHall(hall)
                        && !hall.equals(crossing.getToHall())
                        && crossing.getDrainedOutOfList().contains(hall));
    return drained && crossing.getToHall().equals(last.host().hall()) ? last : null;
  }

  /** The request that takes these members of one group to another hall, if any has one. */
  static @Nullable OwnMove sharedBy(List<VmState> group) {
    return group.stream()
        .filter(vm -> vm.present() && crosses(vm))
        .map(vm -> vm.move())
        .findFirst()
        .orElse(null);
  }

  private static boolean crosses(VmState vm) {
    return vm.hasMove() && !vm.move().hall().equals(vm.host().hall());
  }
}
