package waves.released.format3;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Cancel;
import waves.released.format3.proto.Exclude;
import waves.released.format3.proto.MoveVms;
import waves.released.format3.proto.Outcome;
import waves.released.format3.proto.Reply;
import waves.released.format3.proto.VmState;

/** Applies the commands that ask for moves, or take them back. Each acts on whole groups. */
final class Requests {
  private static final int MOST_NAMED = 1_000;

  private final Ledger ledger;

  Requests(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The VMs to ask for, if these hosts are to be empty. */
  List<Tracked> onOrBoundFor(Set<String> scope) {
    return ledger.fleet().all().stream().filter(vm -> isOnOrBoundFor(scope, vm)).toList();
  }

  /** A move back that was asked for earlier would fill those hosts again. */
  private boolean isOnOrBoundFor(Set<String> scope, Tracked vm) {
    if (scope.contains(vm.host().name())) {
      return true;
    }
    Fleet fleet = ledger.fleet();
    return ledger.format().atLeast(Format.V3)
        && vm.pending()
        && vm.state().getGoalHall().equals(fleet.inventory().getFromHall())
        && (cameFrom(scope, vm)
            || ledger.attempts().ofVm(vm.name()).stream()
                .anyMatch(attempt ->
                    MoveRecords.undecided(attempt) && scope.contains(attempt.getDestination())));
  }

  private boolean cameFrom(Set<String> scope, Tracked vm) {
    return scope.size() == ledger.fleet().racksToEmpty().size()
        || scope.contains(vm.state().getHome());
  }

  /**
   * After {@link #send}. The VMs that have left these hosts are to move again if they come back,
   * whatever was cancelled before. A group's cancel stands while it holds a member in the hall.
   */
  void liftCancels(Set<String> scope) {
    Fleet fleet = ledger.fleet();
    for (Tracked vm : fleet.copyOfAll()) {
      if (!isUnderCancel(vm)) {
        continue;
      }
      List<Tracked> group = withAllMates(List.of(vm));
      if (group.stream().anyMatch(one -> hasLeft(scope, one))
          && group.stream()
              .noneMatch(one -> isUnderCancel(one) && fleet.isBeingEmptied(one.host().name()))) {
        fleet.update(vm.name(), state -> state.clearCancelled().clearCalledOff());
      }
    }
  }

  private boolean hasLeft(Set<String> scope, Tracked vm) {
    return cameFrom(scope, vm)
        || ledger.attempts().ofVm(vm.name()).stream()
            .anyMatch(attempt -> mayRevert(attempt) && scope.contains(attempt.getSource()));
  }

  private static boolean mayRevert(Attempt attempt) {
    return attempt.getOutcome() == Outcome.COMMITTED;
  }

  static boolean mayBeReverted(Ledger ledger, String vm) {
    return ledger.attempts().ofVm(vm).stream().anyMatch(Requests::mayRevert);
  }

  private static boolean isUnderCancel(Tracked vm) {
    return vm.state().getCancelled() || vm.state().getCalledOff();
  }

  /**
   * Asks for these VMs to leave the hall, with their groups. The request of an excluded one waits
   * until it is included.
   */
  Reply.Builder send(List<Tracked> leaving) {
    Fleet fleet = ledger.fleet();
    List<Tracked> named =
        withMates(leaving).stream()
            .filter(vm -> !excluded(vm) || ledger.format().atLeast(Format.V3))
            .toList();
    request(named, fleet.site().evacuation().to(), 0);
    return Reply.newBuilder()
        .setVms((int) named.stream().filter(vm -> fleet.get(vm.name()).due()).count());
  }

  Reply.Builder move(MoveVms request) throws Refusal {
    Fleet fleet = ledger.fleet();
    List<Tracked> asked = lookUp(request.getVmsList());
    for (Tracked vm : asked) {
      if (excluded(vm)) {
        throw new Refusal(vm.name() + " is excluded; include it again first");
      }
      if (!fleet.inPlay(vm)) {
        throw new Refusal(
            vm.name() + (vm.present() ? " is in neither hall" : " is no longer running"));
      }
    }
    int priority = request.getFirst() ? ledger.settings().getLastPriority() + 1 : 0;
    ledger.changeSettings(s -> s.setLastPriority(Math.max(priority, s.getLastPriority())));
    List<Tracked> named = withMates(asked);
    String hall =
        request.getBack() ? fleet.site().evacuation().from() : fleet.site().evacuation().to();
    named.forEach(vm -> fleet.setRetreating(vm.group(), false));
    request(named, hall, priority);
    return Reply.newBuilder().setVms(named.size());
  }

  private void request(List<Tracked> vms, String hall, int priority) {
    if (ledger.format().atLeast(Format.V3)) {
      // A mate in neither hall follows its group if it turns up, and not an earlier command.
      Fleet fleet = ledger.fleet();
      for (Tracked vm : withAllMates(vms)) {
        if (vm.present() && !fleet.inPlay(vm)) {
          fleet.update(vm.name(), state -> state.clearGoalHall().clearCancelled().clearCalledOff());
        }
      }
    }
    for (Tracked vm : vms) {
      ledger
          .fleet()
          .update(
              vm.name(),
              state -> {
                if (!state.getGoalHall().equals(hall)) {
                  state.clearWindowsFromEpochMs();
                }
                state
                    .setGoalHall(hall)
                    .clearCancelled()
                    .clearCalledOff()
                    .clearEmptiedHosts()
                    .setPriority(Math.max(priority, state.getPriority()));
              });
    }
  }

  /**
   * A group that is crossing goes on, since stopping it would leave it split. For it, and for a VM
   * that may yet be taken back to its source, the cancel waits.
   */
  Reply.Builder cancel(Cancel request, boolean excludedToo) throws Refusal {
    Fleet fleet = ledger.fleet();
    List<Tracked> named =
        request.getEverything() ? List.copyOf(fleet.all()) : withGroups(lookUp(namedBy(request)));
    Reply.Builder reply = Reply.newBuilder();
    List<String> stopping = new ArrayList<>();
    for (Tracked vm : named) {
      String goal = vm.state().getGoalHall();
      // The request of a VM that is gone or excluded would stand again when it came back.
      boolean dormant =
          !vm.present() || (excludedToo && excluded(vm) && !goal.equals(vm.host().hall()));
      boolean pending = vm.due() || (dormant && !goal.isEmpty());
      if (pending && !goesOn(vm.group())) {
        stopping.add(vm.name());
        reply.setVms(reply.getVms() + (vm.due() ? 1 : 0));
      } else if (vm.due() && reply.getContinuingCount() < MOST_NAMED) {
        reply.addContinuing(vm.name());
      }
    }
    if (reply.getContinuingCount() > 0) {
      String why = "a declared group that is split finishes crossing; it can be moved back instead";
      if (stopping.isEmpty() && !request.getEverything()) {
        throw new Refusal(why);
      }
      reply.setMessage(why);
    } else if (stopping.isEmpty()) {
      reply.setMessage("no move was called off, since none was due; what has crossed stays");
    }
    if (ledger.format().atLeast(Format.V3)) {
      named.stream()
          .filter(vm -> excludedToo || !excluded(vm))
          .filter(vm -> !request.getEverything() || !vm.state().getGoalHall().isEmpty())
          .forEach(vm -> fleet.update(vm.name(), state -> state.setCalledOff(true)));
      endRetreats(named);
    }
    stopping.forEach(vm -> fleet.update(vm, Requests::cancel));
    if (request.getEverything()) {
      ledger.changeSettings(Emptying::forget);
    }
    return reply;
  }

  static void cancel(VmState.Builder state) {
    state.clearGoalHall().clearPriority().clearCalledOff().setCancelled(true);
  }

  /**
   * Carries out the cancels that had to wait and no longer must, and says whether there were any.
   */
  boolean carryOutCancels() {
    Fleet fleet = ledger.fleet();
    List<Tracked> ready = fleet.calledOff().stream().filter(vm -> !goesOn(vm.group())).toList();
    if (ready.isEmpty()) {
      return false;
    }
    ready.forEach(vm -> fleet.update(vm.name(), Requests::cancel));
    endRetreats(ready);
    return true;
  }

  /** To turn back is a move too, which a group that was found split need not make. */
  private void endRetreats(List<Tracked> cancelled) {
    cancelled.stream()
        .map(Tracked::group)
        .distinct()
        .filter(group -> !goesOn(group))
        .forEach(group -> ledger.fleet().setRetreating(group, false));
  }

  /** Only a group that runs in both halls outlasts a cancel, as a gone member may never return. */
  private boolean goesOn(String group) {
    return ledger.fleet().isSplit(group) && mayBeLeftSplit(group);
  }

  private boolean mayBeLeftSplit(String group) {
    return ledger.format().atLeast(Format.V3)
        ? ledger.fleet().isCrossing(group)
        : ledger.fleet().isSplit(group);
  }

  private List<String> namedBy(Cancel request) throws Refusal {
    List<String> vms = new ArrayList<>(request.getVmsList());
    for (String group : new LinkedHashSet<>(request.getGroupsList())) {
      vms.addAll(members(group));
    }
    return vms;
  }

  List<String> members(String group) throws Refusal {
    List<String> members = ledger.fleet().members(group);
    if (members.isEmpty()) {
      throw new Refusal("the inventory has no affinity group " + group);
    }
    return members;
  }

  Reply.Builder exclude(Exclude request) throws Refusal {
    Fleet fleet = ledger.fleet();
    List<Tracked> asked = lookUp(request.getVmsList());
    // A VM in neither hall may be in the next one to be emptied.
    List<Tracked> named =
        ledger.format().atLeast(Format.V2) ? withAllMates(asked) : withMates(asked);
    for (Tracked vm : named) {
      if (request.getExcluded() && mayBeLeftSplit(vm.group())) {
        throw new Refusal(
            "group %s is split, and excluding it would leave it so".formatted(vm.group()));
      } else if (request.getExcluded() && maySplitItsGroup(vm)) {
        throw new Refusal(
            "%s is switching over, and group %s is split if that fails; exclude it once it runs"
                .formatted(vm.name(), vm.group()));
      }
    }
    named.forEach(vm -> fleet.update(vm.name(), state -> state.setExcluded(request.getExcluded())));
    return Reply.newBuilder().setVms(named.size());
  }

  private boolean maySplitItsGroup(Tracked vm) {
    return ledger.format().atLeast(Format.V3)
        && ledger.fleet().members(vm.group()).size() > 1
        && mayBeReverted(ledger, vm.name());
  }

  private static boolean excluded(Tracked vm) {
    return vm.state().getExcluded();
  }

  List<Tracked> lookUp(List<String> names) throws Refusal {
    if (names.isEmpty()) {
      throw new Refusal("no VM was named");
    }
    List<Tracked> found = new ArrayList<>();
    for (String name : new LinkedHashSet<>(names)) {
      Tracked vm = ledger.fleet().find(name);
      if (vm == null) {
        throw new Refusal("the inventory has no VM " + name);
      }
      found.add(vm);
    }
    return found;
  }

  private List<Tracked> withGroups(List<Tracked> vms) {
    return ledger.format().atLeast(Format.V3) ? withAllMates(vms) : withMates(vms);
  }

  /** Without those that run in neither hall. */
  private List<Tracked> withMates(List<Tracked> vms) {
    Fleet fleet = ledger.fleet();
    return withAllMates(vms).stream().filter(vm -> fleet.inPlay(vm) || !vm.present()).toList();
  }

  List<Tracked> withAllMates(List<Tracked> vms) {
    Fleet fleet = ledger.fleet();
    Set<String> names = new LinkedHashSet<>();
    Set<String> groups = new HashSet<>();
    for (Tracked vm : vms) {
      names.add(vm.name());
      if (groups.add(vm.group())) {
        names.addAll(fleet.members(vm.group()));
      }
    }
    return names.stream().map(fleet::get).toList();
  }
}
