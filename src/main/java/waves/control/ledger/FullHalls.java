package waves.control.ledger;

import java.util.List;
import waves.control.proto.Attempt;

/**
 * A group stays in its hall if its drain allows that. If the drain allows others too, and the hall
 * has no room for a member, the whole group goes to one of those.
 */
record FullHalls(Ledger ledger, Fleet fleet) {
  /** Judges the groups that are not crossing afresh, and says whether any goal may have changed. */
  boolean review() {
    HostDrains drains = fleet.hostDrains();
    List<String> members =
        drains.open().stream()
            .filter(drain -> drain.getAsked().getToHallsCount() > 1)
            .flatMap(drain ->
                drain.getOutList().stream()
                    .filter(host ->
                        drain.getAsked().getToHallsList().stream()
                            .anyMatch(hall -> fleet.files().hasHostIn(hall, host))))
            .distinct()
            .flatMap(host -> fleet.residents(host).stream())
            .filter(vm -> !fleet.get(vm).group().isEmpty())
            .toList();
    boolean changed = false;
    for (String name : members) {
      VmState vm = fleet.get(name);
      String full = hasRoomInHall(vm) ? "" : vm.host().hall();
      if (!full.equals(vm.request().getFullHall()) && !isLeaving(vm.group())) {
        fleet.request(name, row -> row.setFullHall(full));
        fleet.groups().followRequests(vm.group());
        changed = true;
      }
    }
    return changed;
  }

  private boolean isLeaving(String group) {
    return fleet.isCrossing(group)
        || fleet.members(group).stream()
            .flatMap(vm -> ledger.attempts().ofVm(vm).stream())
            .anyMatch(this::crosses);
  }

  private boolean crosses(Attempt attempt) {
    return Attempts.isLive(attempt) && !MoveRecords.isInHall(fleet, attempt);
  }

  private boolean hasRoomInHall(VmState vm) {
    return fleet.files().hostsOf(vm.host().hall()).stream()
        .anyMatch(host ->
            ledger.controls().takesVms(host.name())
                && !fleet.drains().closes(host)
                && Admissions.hasRoom(ledger, vm, host)
                && Admissions.broken(ledger, vm, host) == null);
  }
}
