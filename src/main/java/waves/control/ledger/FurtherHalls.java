package waves.control.ledger;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import waves.control.ledger.rows.HostDrains;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Membership;

/** Says when the evacuation's requests reach into a hall that it neither empties nor fills. */
record FurtherHalls(Fleet fleet) {
  boolean has(String hall) {
    return !fleet.files().isEitherHall(hall);
  }

  /**
   * Those from which a group's members go along when its others are sent to these halls. A member
   * that never could is left, since it would keep its mates in the hall that is being emptied.
   */
  Set<String> following(String group, List<String> targets) {
    List<VmState> running =
        fleet.get(fleet.members(group)).stream().filter(VmState::present).toList();
    Set<String> halls = new TreeSet<>(fleet.groups().of(group).halls());
    if (!halls.removeIf(hall -> !has(hall))) {
      return Set.of();
    }
    for (VmState vm : running) {
      String hall = vm.host().hall();
      if (halls.contains(hall) && !fleet.site().canFollow(vm.listed(), hall, targets)) {
        halls.remove(hall);
      }
    }
    return halls;
  }

  /** Whether one of these VMs runs in such a hall, or an open drain may yet take it to one. */
  boolean mayHold(List<VmState> vms) {
    return vms.stream()
        .filter(VmState::present)
        .flatMap(vm -> Stream.concat(Stream.of(vm.host().hall()), drainedTo(vm.host().name())))
        .anyMatch(this::has);
  }

  /** For a later drain to such a hall, which takes the place of the moves of those yet to go. */
  void endFetches(List<VmState> drained) {
    for (VmState vm : drained) {
      if (MoveCommands.isFetchedByAMove(vm)
          && fleet.withMates(List.of(vm)).stream().noneMatch(one -> has(one.host().hall()))) {
        fleet.assign(vm.name(), Membership.Builder::clearFromAnyHall);
      }
    }
  }

  private Stream<String> drainedTo(String host) {
    HostDrains drains = fleet.hostDrains();
    return drains.open().stream()
        .filter(drain -> drain.getOutList().contains(host) || drain.getWaitingList().contains(host))
        .flatMap(drain -> drains.halls(drain, fleet.host(host).hall()).stream());
  }
}
