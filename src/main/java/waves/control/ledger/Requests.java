package waves.control.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import waves.control.proto.Cancel;
import waves.control.proto.Exclude;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;

/** Applies the commands that ask for moves, or take them back. Each acts on whole groups. */
final class Requests {
  private static final int MOST_NAMED = 1_000;

  private final Ledger ledger;

  Requests(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Asks for every VM on these hosts, with its group. */
  Reply.Builder empty(Set<String> scope) {
    Fleet fleet = ledger.fleet();
    return send(fleet.all().stream().filter(vm -> scope.contains(vm.host().name())).toList());
  }

  /** Asks for these VMs to leave the hall, with their groups. */
  Reply.Builder send(List<Tracked> leaving) {
    Fleet fleet = ledger.fleet();
    List<Tracked> named = withMates(leaving).stream().filter(vm -> !excluded(vm)).toList();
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
    for (Tracked vm : vms) {
      ledger
          .fleet()
          .update(
              vm.name(),
              state ->
                  state
                      .setGoalHall(hall)
                      .clearCancelled()
                      .setPriority(Math.max(priority, state.getPriority())));
    }
  }

  /** A group that is split goes on, since stopping it would leave it so. */
  Reply.Builder cancel(Cancel request, boolean excludedToo) throws Refusal {
    Fleet fleet = ledger.fleet();
    List<Tracked> named =
        request.getEverything() ? List.copyOf(fleet.all()) : withMates(lookUp(namedBy(request)));
    Reply.Builder reply = Reply.newBuilder();
    List<String> stopping = new ArrayList<>();
    for (Tracked vm : named) {
      String goal = vm.state().getGoalHall();
      // The request of a VM that is gone or excluded would stand again when it came back.
      boolean dormant =
          !vm.present() || (excludedToo && excluded(vm) && !goal.equals(vm.host().hall()));
      boolean pending = vm.due() || (dormant && !goal.isEmpty());
      if (pending && !fleet.isSplit(vm.group())) {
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
    stopping.forEach(
        vm -> fleet.update(vm, s -> s.clearGoalHall().clearPriority().setCancelled(true)));
    if (request.getEverything()) {
      ledger.changeSettings(settings -> settings.clearWholeHall().clearEmptyingHosts());
    }
    return reply;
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
      if (request.getExcluded() && fleet.isSplit(vm.group())) {
        throw new Refusal(
            "group %s is split, and excluding it would leave it so".formatted(vm.group()));
      }
    }
    named.forEach(vm -> fleet.update(vm.name(), state -> state.setExcluded(request.getExcluded())));
    return Reply.newBuilder().setVms(named.size());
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

  /** Without those that run in neither hall. */
  private List<Tracked> withMates(List<Tracked> vms) {
    Fleet fleet = ledger.fleet();
    return withAllMates(vms).stream().filter(vm -> fleet.inPlay(vm) || !vm.present()).toList();
  }

  private List<Tracked> withAllMates(List<Tracked> vms) {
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
