package waves.released.format3;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import waves.released.format3.proto.Action;
import waves.released.format3.proto.Reply;
import waves.released.format3.proto.Settings;
import waves.released.format3.proto.VmState;
import waves.released.format5.proto.Assignment;
import waves.released.format5.proto.Drain;
import waves.released.format5.proto.PublishedMove;
import waves.released.format5.proto.RequestedTable;
import waves.released.format5.proto.RequestedVm;
import waves.released.format5.proto.Scope;

/** Makes drains of the requests that formats 1 to 3 kept in each VM's state and in the settings. */
final class RequestConversion {
  /**
   * What the VMs of one drain share.
   *
   * @param keptOff the hosts that were asked to be empty after these VMs were asked back
   */
  private record Request(String hall, int priority, List<String> keptOff) {}

  private final Ledger old;
  private final Fleet fleet;
  private final RequestedTable.Builder table;
  private final Map<Request, Long> drains = new HashMap<>();

  RequestConversion(Ledger old, RequestedTable.Builder table) {
    this.old = old;
    this.fleet = old.fleet();
    this.table = table;
  }

  void convert() {
    addDrains();
    long id = 0;
    for (Tracked vm : fleet.all()) {
      VmState state = vm.state();
      var row =
          RequestedVm.newBuilder()
              .setId(++id)
              .setExcluded(state.getExcluded())
              .setAssignment(assignment(vm));
      if (state.hasMaxDowntimeS()) {
        row.setMaxDowntimeS(state.getMaxDowntimeS());
      }
      if (state.hasMaxThrottle()) {
        row.setMaxThrottle(state.getMaxThrottle());
      }
      table.addVms(row);
    }
  }

  /**
   * A move back keeps off the hosts of each later drain. The more hosts it keeps off, the earlier
   * it was asked for, so those come first, each followed by a drain of its hosts.
   */
  private void addDrains() {
    Settings settings = old.settings();
    String toHall = fleet.inventory().getToHall();
    if (settings.getWholeHall() || settings.getEmptyingHostsCount() > 0) {
      Scope.Builder scope =
          scope(settings.getEmptyingHostsList())
              .setWholeHall(settings.getWholeHall())
              .addAllRacks(settings.getEmptyingRacksList());
      drains.put(new Request(toHall, 0, List.of()), add(toHall, 0).setEmpties(scope).getId());
    }
    List<Request> requests =
        fleet.all().stream()
            .map(this::request)
            .filter(request -> !request.hall.isEmpty() && !drains.containsKey(request))
            .distinct()
            .sorted(Comparator.comparingInt(request -> -request.keptOff.size()))
            .toList();
    for (Request request : requests) {
      drains.put(request, add(request.hall, request.priority).getId());
      if (!request.keptOff.isEmpty()) {
        add(toHall, 0).setEmpties(scope(request.keptOff));
      }
    }
  }

  private Scope.Builder scope(List<String> hosts) {
    return Scope.newBuilder().setHall(fleet.inventory().getFromHall()).addAllHosts(hosts);
  }

  private Drain.Builder add(String toHall, int priority) {
    table.setLastDrainId(table.getLastDrainId() + 1);
    return table
        .addDrainsBuilder()
        .setId(table.getLastDrainId())
        .addToHalls(toHall)
        .setPriority(priority);
  }

  /**
   * A cancel forgot where the VM was to go, which was the other hall. A group that moves have split
   * would go on with such a request, so its cancelled members get none.
   */
  private Request request(Tracked vm) {
    VmState state = vm.state();
    String hall = state.getGoalHall();
    if (hall.isEmpty() && state.getCancelled() && !fleet.isCrossing(vm.group())) {
      String toHall = fleet.inventory().getToHall();
      hall = vm.host().hall().equals(toHall) ? fleet.inventory().getFromHall() : toHall;
    }
    return new Request(
        hall,
        state.getPriority(),
        state.getGoalHall().equals(fleet.inventory().getFromHall())
            ? state.getEmptiedHostsList()
            : List.of());
  }

  private Assignment.Builder assignment(Tracked vm) {
    VmState state = vm.state();
    Assignment.Builder assignment =
        Assignment.newBuilder()
            .setDrain(drains.getOrDefault(request(vm), 0L))
            .setCancelled(state.getCancelled() || state.getCalledOff() || hasLostItsCancel(vm))
            .setWindowsFromEpochMs(state.getWindowsFromEpochMs());
    if (state.hasOriginalHost()) {
      assignment.setOriginalHost(state.getOriginalHost());
    }
    return state.hasPublished()
        ? assignment.setPublished(Recast.as(state.getPublished(), PublishedMove.parser()))
        : assignment;
  }

  /**
   * Format 2 kept no trace of a cancel on an excluded VM that was to return, and the step to format
   * 3 asked for it again. The history of commands still has that cancel.
   */
  private boolean hasLostItsCancel(Tracked vm) {
    if (!vm.state().getExcluded() || !vm.state().hasOriginalHost() || !vm.pending()) {
      return false;
    }
    for (Action action : List.copyOf(old.history().actions()).reversed()) {
      if (action.getReply().getResult() == Reply.Result.ACCEPTED) {
        if (action.getKind().equals("evacuate")
            || (action.getKind().equals("move") && names(action, vm))) {
          return false;
        } else if (action.getKind().equals("cancel") && names(action, vm)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether the command's line names every VM, this one, its group or one of its mates. */
  private boolean names(Action action, Tracked vm) {
    String line = action.getDetail() + " ";
    return Stream.concat(
            Stream.of("--all", vm.name(), "--group " + vm.group()),
            fleet.members(vm.group()).stream())
        .anyMatch(word -> line.contains(" " + word + " "));
  }
}
