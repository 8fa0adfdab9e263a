package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Membership;
import waves.planner.work.Obstacle;
import waves.site.Shell;

/** Says when the evacuation's requests reach into a hall that it neither empties nor fills. */
public record FurtherHalls(Fleet fleet) {
  /**
   * By VM, why it stays in such a hall though the evacuation has taken a member of its group to a
   * target. No request has such a VM, so no plan finds it blocked.
   */
  public static Map<String, Obstacle> leftApart(Fleet fleet) {
    Map<String, Obstacle> left = new TreeMap<>();
    List<String> targets = fleet.files().toHalls();
    for (String group : fleet.scattered().keySet()) {
      List<VmState> members = fleet.get(fleet.members(group));
      if (members.stream().noneMatch(vm -> vm.requested() && targets.contains(vm.askedHall()))) {
        continue;
      }
      for (VmState vm : members) {
        String hall = vm.host().hall();
        if (vm.present()
            && !vm.hasOpenRequest()
            && !fleet.files().isEitherHall(hall)
            && !fleet.site().canFollow(vm.listed(), hall, targets)) {
          left.put(vm.name(), cannotFollow(vm, String.join(" or ", targets)));
        }
      }
    }
    return left;
  }

  private static Obstacle cannotFollow(VmState vm, String targets) {
    String why =
        requireNonNullElse(
            vm.listed().coldMoveReason(),
            "the files give it no path there, or no host that meets its size and rules");
    return new Obstacle(
        "it cannot follow group %s from %s to %s, since %s; mend that and move it, or take it out of the group"
            .formatted(vm.group(), vm.host().hall(), targets, why),
        Shell.command("waves move", vm.name()));
  }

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
    NamedRequests drains = fleet.hostDrains();
    return drains.open().stream()
        .filter(drain -> drain.getOutList().contains(host) || drain.getWaitingList().contains(host))
        .flatMap(drain -> drains.halls(drain, fleet.host(host).hall()).stream());
  }
}
