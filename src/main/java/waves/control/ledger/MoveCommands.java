package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Standing;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Exclude;
import waves.control.proto.Membership;
import waves.control.proto.MoveVms;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.Scope;

/** Applies the commands that ask for moves, or take them back. Each acts on whole groups. */
record MoveCommands(Ledger ledger, Fleet fleet, long epochMs) {
  private static final int MOST_NAMED = 1_000;
  private static final String NONE_DUE =
      "no move was called off, since none was due; what has crossed stays";

  /** A VM that runs in neither hall takes no request. It follows its group if it turns up. */
  static boolean isMovable(VmState vm) {
    return vm.inPlay() || !vm.present() || vm.evacuation().getFromAnyHall();
  }

  /** The VMs to ask for, if these hosts are to be empty. */
  List<VmState> onOrBoundFor(Set<String> hosts) {
    // A move back that was asked for earlier would fill those hosts again.
    Stream<VmState> bound =
        fleet.get(fleet.index().askedBack).stream()
            .filter(vm -> !hosts.contains(vm.host().name()))
            .filter(vm -> isFrom(hosts, vm) || isCopiedTo(hosts, vm))
            .filter(vm -> vm.pending() || fleet.isCrossing(vm.group()));
    // For much of the fleet, one pass in its own order is several times quicker.
    Stream<VmState> on =
        hosts.size() == fleet.racksToEmpty().size()
            ? fleet.all().stream().filter(vm -> hosts.contains(vm.host().name()))
            : hosts.stream().flatMap(host -> fleet.allOn(host).stream());
    return Stream.concat(on, bound).toList();
  }

  private boolean isCopiedTo(Set<String> hosts, VmState vm) {
    return ledger.attempts().ofVm(vm.name()).stream()
        .anyMatch(one -> AttemptEntries.undecided(one) && hosts.contains(one.getDestination()));
  }

  private boolean isFrom(Set<String> hosts, VmState vm) {
    return hosts.size() == fleet.racksToEmpty().size() || hosts.contains(vm.home());
  }

  /**
   * After {@link #ask}. The VMs that have left these hosts are to move again if they come back,
   * whatever was cancelled before. A group's cancel stands while it holds a member in the hall.
   */
  void liftCancels(Set<String> hosts) {
    for (VmState vm : fleet.copyOfAll()) {
      if (!vm.evacuation().getCancelled()) {
        continue;
      }
      List<VmState> group = fleet.withMates(List.of(vm));
      if (group.stream().anyMatch(one -> hasLeft(hosts, one))
          && group.stream().noneMatch(this::isCancelledInHall)) {
        long drain = vm.cancelled() ? 0 : vm.evacuation().getRequest();
        fleet.assign(vm.name(), next -> next.clearCancelled().setRequest(drain));
      }
    }
  }

  private boolean isCancelledInHall(VmState vm) {
    return vm.evacuation().getCancelled() && vm.host().hall().equals(fleet.files().fromHall());
  }

  private boolean hasLeft(Set<String> hosts, VmState vm) {
    return isFrom(hosts, vm)
        || ledger.attempts().ofVm(vm.name()).stream()
            .anyMatch(attempt ->
                attempt.getOutcome() == Outcome.COMMITTED && hosts.contains(attempt.getSource()));
  }

  /**
   * Opens a drain, and assigns these VMs and their groups to it. The request of an excluded one
   * waits until it is included. Returns them as they then are.
   */
  List<VmState> ask(List<VmState> vms, Request.Builder asked) {

    Request drain = fleet.scopes().open(asked);
    vms.stream()
        .map(VmState::group)
        .distinct()
        .forEach(group -> fleet.groups().reach(group, drain.getToHallsList(), epochMs));
    List<String> assigned = new ArrayList<>();
    for (VmState vm : fleet.withMates(vms)) {
      new MovesBack(ledger).end(vm);
      if (hasOutlivedItsFetch(vm)) {
        fleet.assign(vm.name(), Membership.Builder::clearFromAnyHall);
      }
      if (!isMovable(vm)) {
        fleet.assign(vm.name(), next -> next.clearRequest().clearCancelled());
        continue;
      }
      assigned.add(vm.name());
      boolean sameWay = vm.goalHall().equals(drain.getToHalls(0));
      if (!(sameWay && isAhead(vm, drain))) {
        long windowsFromMs = sameWay ? vm.evacuation().getWindowsFromEpochMs() : 0;
        fleet.assign(
            vm.name(),
            next ->
                next.setRequest(drain.getId())
                    .clearCancelled()
                    .clearFromHost()
                    .setWindowsFromEpochMs(windowsFromMs));
      }
    }
    if (drain.hasSubject()) {
      fleet.followScopes();
    }
    return fleet.get(assigned);
  }

  /** Whether the {@code move} that would have fetched it from a further hall is over. */
  private static boolean hasOutlivedItsFetch(VmState vm) {
    return isFetchedByAMove(vm) && !vm.pending();
  }

  static boolean isFetchedByAMove(VmState vm) {
    return vm.evacuation().getFromAnyHall() && !vm.evacuation().hasHome();
  }

  /** A VM that was put first on its way out stays first. */
  private boolean isAhead(VmState vm, Request drain) {
    return !vm.evacuation().getCancelled()
        && vm.askedHall().equals(fleet.files().toHall())
        && fleet.requests().get(vm.evacuation().getRequest()).getPriority() > drain.getPriority();
  }

  Reply.Builder move(MoveVms request) throws Refusal {
    List<VmState> named = lookUp(request.getVmsList());
    if (request.getBack()) {
      new TargetedMoves(ledger, epochMs).requireNone(named);
    }
    var movesBack = new MovesBack(ledger);
    boolean undoes = request.getBack() && named.stream().allMatch(movesBack::isFor);
    if (!undoes) {
      Evacuations.requireOne(fleet.files());
    }
    List<String> halls =
        request.getBack() ? List.of(fleet.files().fromHall()) : fleet.files().toHalls();
    var further = new FurtherHalls(fleet);
    for (VmState vm : named) {
      if (vm.excluded()) {
        throw new Refusal(vm.name() + " is excluded; include it again first");
      } else if (request.getBack() && !undoes && movesBack.isFor(vm)) {
        throw new Refusal(
            "a drain moved %s last, and not all the others; move it back by itself"
                .formatted(vm.name()));
      } else if (vm.awaited() && vm.observed().getMayRestart()) {
        throw new Refusal(
            vm.name()
                + " has just gone from its host's list, and may be restarting; ask again once"
                + " it is back");
      } else if (!(vm.present()
          && (undoes
              || isFetchedByAMove(vm)
              || further.following(vm.group(), halls).contains(vm.host().hall())
              || Splits.counts(
                  vm.host().hall(), fleet.files(), fleet.groups().of(vm.group()).split())))) {
        throw new Refusal(
            vm.name() + (vm.present() ? " is in neither hall" : " is no longer running"));
      }
    }
    if (undoes) {
      return movesBack.ask(named);
    }
    for (VmState vm : fleet.withMates(named)) {
      if (!halls.contains(vm.askedHall())) {
        Dropouts.note(ledger, vm, epochMs);
      }
    }
    int priority = request.getFirst() ? ledger.settings().getLastPriority() + 1 : 0;
    ledger.changeSettings(s -> s.setLastPriority(Math.max(priority, s.getLastPriority())));
    named.forEach(vm -> fleet.groups().endRetreat(vm.group()));
    Request.Builder drain =
        Request.newBuilder()
            .addAllToHalls(halls)
            .setPriority(priority)
            .setBetweenNights(!isNightDue());

    int asked = ask(named, drain).size();
    for (VmState vm : named) {
      List<VmState> group = fleet.withMates(List.of(fleet.get(vm.name())));
      List<VmState> movable =
          group.stream().filter(one -> one.standing() != Standing.UNASKED).toList();
      if (further.mayHold(movable)) {
        movable.forEach(one -> fleet.assign(one.name(), next -> next.setFromAnyHall(true)));
      }
    }
    return Reply.newBuilder().setVms(asked);
  }

  /** It marks the VMs. {@link VmStates} says when that holds them, and when they must go on. */
  Reply.Builder cancel(Cancel request) throws Refusal {
    List<VmState> named =
        request.getEverything()
            ? fleet.all().stream()
                .filter(vm -> vm.standing() != Standing.UNASKED || vm.hasMove())
                .toList()
            : fleet.withMates(lookUp(namedBy(request)));
    return cancel(named, request.getEverything());
  }

  /** Calls off the evacuation, and leaves the moves that were asked for beside it. */
  Reply.Builder endEvacuation() throws Refusal {
    List<VmState> named = fleet.withMates(ofTheNight().toList());
    Reply.Builder reply = cancel(named.stream().filter(vm -> !vm.hasMove()).toList(), true);
    if (reply.getMessage().equals(NONE_DUE)) {
      reply.setMessage(
          "no move was called off, since none of the evacuation's was due; other moves go on");
    }
    for (VmState vm : named) {
      if (vm.hasMove()) {
        fleet.assign(vm.name(), next -> next.setCancelled(true));
        fleet.groups().followRequests(vm.group());
      }
    }
    return reply;
  }

  /** Whether an {@code evacuate} or a {@code return} has VMs left, and not only a {@code move}. */
  boolean isNightDue() {
    return fleet.vmsLeft() > 0 && ofTheNight().anyMatch(vm -> vm.due() && !isOnlyMoved(vm));
  }

  /** A VM that was put first keeps that request through a later {@code evacuate}. */
  private boolean isOnlyMoved(VmState vm) {
    Request drain = fleet.requests().get(vm.evacuation().getRequest());
    return drain.getBetweenNights() && fleet.scopes().emptying(vm.host()) < drain.getId();
  }

  /** The VMs that the evacuation itself asks for. */
  private Stream<VmState> ofTheNight() {
    Scope scope = ledger.emptying();
    Set<String> hosts = Set.copyOf(scope.getHostsList());
    return fleet.all().stream()
        .filter(vm ->
            vm.standing() != Standing.UNASKED && vm.askedHall().equals(fleet.evacuationHall()))
        .filter(vm ->
            vm.evacuation().hasHome()
                || fleet.requests().get(vm.evacuation().getRequest()).getKind()
                    == Request.Kind.EVACUATE
                || scope.getWholeHall()
                || hosts.contains(vm.host().name())
                || hosts.contains(vm.home()));
  }

  /** With {@code ends}, no host is to be empty any longer. */
  private Reply.Builder cancel(List<VmState> named, boolean ends) throws Refusal {
    Reply.Builder reply = Reply.newBuilder();
    boolean stopsAny = false;
    for (VmState vm : named) {
      if (!fleet.groups().of(vm.group()).mustGoOn()) {
        stopsAny |= vm.hasOpenRequest();
        reply.setVms(reply.getVms() + (vm.due() || vm.drainsOnly() || vm.undoing() ? 1 : 0));
      } else if ((vm.due() || vm.drainsOnly()) && reply.getContinuingCount() < MOST_NAMED) {
        reply.addContinuing(vm.name());
      }
    }
    if (reply.getContinuingCount() > 0) {
      String why = "a declared group that is split finishes crossing; it can be moved back instead";
      if (!stopsAny && !ends) {
        throw new Refusal(why);
      }
      reply.setMessage(why);
    } else if (!stopsAny) {
      reply.setMessage(NONE_DUE);
    }
    if (ends) {
      ledger.keepEmptied();
      new ShutOffVms(ledger).outlastEvacuation();
      fleet.scopes().stopEmptying();
      fleet.followScopes();
    }
    long lastOpen = fleet.hostDrains().open().stream().mapToLong(Request::getId).max().orElse(0);
    Set<String> arrived =
        ends
            ? Set.of()
            : named.stream()
                .map(VmState::group)
                .distinct()
                .filter(this::movesOnlyForDrains)
                .collect(toSet());
    for (VmState vm : named) {
      if (vm.hasMove() && !vm.request().hasMove()) {
        fleet.observe(vm.name(), row -> row.setLeftApart(true));
      }
      new MovesBack(ledger).end(vm);
      fleet.request(
          vm.name(),
          row -> {
            if (!ends) {
              CancelledDrains.setThrough(row, lastOpen);
            }
            row.getEvacuationBuilder()
                .setCancelled(vm.evacuation().getCancelled() || !arrived.contains(vm.group()));
          });
    }
    named.stream().map(VmState::group).distinct().forEach(fleet.groups()::followRequests);
    return reply;
  }

  /** A cancel of such a group's moves does not keep an absent member from following it. */
  private boolean movesOnlyForDrains(String group) {
    List<VmState> running =
        fleet.get(fleet.members(group)).stream().filter(VmState::present).toList();
    return running.stream().anyMatch(VmState::hasOpenRequest)
        && running.stream().noneMatch(vm -> vm.unmet() || ledger.attempts().mayRevert(vm.name()));
  }

  private List<String> namedBy(Cancel request) throws Refusal {
    List<String> vms = new ArrayList<>(request.getVmsList());
    for (String group : new LinkedHashSet<>(request.getGroupsList())) {
      vms.addAll(members(group));
    }
    return vms;
  }

  List<String> members(String group) throws Refusal {
    List<String> members = fleet.members(group);
    if (members.isEmpty()) {
      throw new Refusal("the inventory has no affinity group " + group);
    }
    return members;
  }

  /** {@code unconfirmed} is as in the entry. */
  Reply.Builder exclude(Exclude request, List<Long> unconfirmed) throws Refusal {
    List<VmState> named = fleet.withMates(lookUp(request.getVmsList()));
    for (VmState vm : request.getExcluded() ? named : List.<VmState>of()) {
      if (fleet.isCrossing(vm.group())) {
        throw new Refusal(
            "group %s is split, and excluding it would leave it so".formatted(vm.group()));
      } else if (fleet.members(vm.group()).size() > 1 && isSwitching(vm)) {
        throw new Refusal(
            "%s is switching over, and group %s is split if that fails; exclude it once it runs"
                .formatted(vm.name(), vm.group()));
      } else if (fleet.members(vm.group()).size() > 1 && mayHaveCrossed(vm, unconfirmed)) {
        throw new Refusal(
            "a new leader has yet to hear whether %s has crossed, and so split group %s; cancel it, and exclude it once one of its hosts answers"
                .formatted(vm.name(), vm.group()));
      }
    }
    if (request.getExcluded()) {
      named.forEach(vm -> Dropouts.note(ledger, vm, epochMs));
    }
    named.forEach(vm -> fleet.request(vm.name(), row -> row.setExcluded(request.getExcluded())));
    if (!request.getExcluded()) {
      NewcomerVms.takeIn(fleet, named.stream().map(VmState::name).toList());
    }
    return Reply.newBuilder().setVms(named.size());
  }

  private boolean mayHaveCrossed(VmState vm, List<Long> unconfirmed) {
    return ledger.attempts().ofVm(vm.name()).stream()
        .anyMatch(attempt -> attempt.getStaged() && unconfirmed.contains(attempt.getId()));
  }

  private boolean isSwitching(VmState vm) {
    return ledger.attempts().mayRevert(vm.name())
        || ledger.attempts().ofVm(vm.name()).stream().anyMatch(Attempt::getDoubted);
  }

  List<VmState> lookUp(List<String> names) throws Refusal {
    if (names.isEmpty()) {
      throw new Refusal("no VM was named");
    }
    for (String name : names) {
      lookUp(name);
    }
    return fleet.get(new LinkedHashSet<>(names));
  }

  VmState lookUp(String name) throws Refusal {
    return Optional.ofNullable(fleet.find(name))
        .orElseThrow(() -> new Refusal("the inventory has no VM " + name));
  }
}
