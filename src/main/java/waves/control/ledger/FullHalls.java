package waves.control.ledger;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.site.Host;
import waves.site.Vm;

/**
 * A group stays in its hall if its drain allows that. If the drain allows others too, and the hall
 * has no room for a member, the whole group goes to one of those. Room on a host whose silence has
 * been announced does not count.
 */
final class FullHalls {
  /** The hosts that seem to suit a member are judged in full, if they are no more than this. */
  private static final int MOST_JUDGED = 16;

  /** What a host has left beside its own VMs. */
  private record Room(Host host, long bytes, double vcpus) {}

  private record Need(String hall, long bytes, double vcpus) {}

  private final Ledger ledger;
  private final Fleet fleet;
  private final Map<String, List<Room>> roomsByHall = new HashMap<>();
  private final Map<Need, List<Host>> hostsByNeed = new HashMap<>();

  FullHalls(Ledger ledger) {
    this.ledger = ledger;
    fleet = ledger.fleet();
  }

  /** Judges afresh the groups that are not moving, and says whether any goal may have changed. */
  boolean review() {
    NamedRequests drains = fleet.hostDrains();
    List<String> members =
        drains.open().stream()
            .filter(drain -> drain.getToHallsCount() > 1)
            .flatMap(drain ->
                drain.getOutList().stream()
                    .filter(host ->
                        drain.getToHallsList().stream()
                            .anyMatch(hall -> fleet.files().hasHostIn(hall, host))))
            .distinct()
            .flatMap(host -> fleet.residents(host).stream())
            .filter(vm -> !fleet.get(vm).group().isEmpty())
            .toList();
    boolean changed = false;
    for (String name : members) {
      VmState vm = fleet.get(name);
      String full = hasRoomInHall(vm) ? "" : vm.host().hall();
      if (!full.equals(vm.request().getFullHall()) && !isMoving(vm.group())) {
        fleet.request(name, row -> row.setFullHall(full));
        fleet.groups().followRequests(vm.group());
        changed = true;
      }
    }
    return changed;
  }

  /** To abort a mate's move within the hall would free its room, and so undo the judgement. */
  private boolean isMoving(String group) {
    return fleet.isCrossing(group)
        || fleet.members(group).stream()
            .flatMap(vm -> ledger.attempts().ofVm(vm).stream())
            .anyMatch(Attempts::isLive);
  }

  private boolean hasRoomInHall(VmState vm) {
    var need = new Need(vm.host().hall(), vm.vm().roomBytes(), vm.vm().vcpus());
    List<Host> hosts =
        hostsByNeed.computeIfAbsent(need, this::hostsFor).stream()
            .filter(host ->
                Admissions.broken(ledger, vm, host) == null && SeedRoom.hasSpace(ledger, vm, host))
            .limit(MOST_JUDGED + 1)
            .toList();
    // A search that is cut short does not show that the hall is full.
    return hosts.size() > MOST_JUDGED
        || hosts.stream().anyMatch(host -> Admissions.hasRoom(ledger, vm, host));
  }

  private List<Host> hostsFor(Need need) {
    return roomsByHall.computeIfAbsent(need.hall, this::roomsIn).stream()
        .takeWhile(room -> room.bytes >= need.bytes)
        .filter(room -> room.vcpus >= need.vcpus)
        .map(Room::host)
        .toList();
  }

  /** The roomiest first. */
  private List<Room> roomsIn(String hall) {
    return fleet.files().hostsOf(hall).stream()
        .filter(host -> ledger.controls().takesVms(host.name()) && !fleet.scopes().closes(host))
        .filter(host -> !ledger.events().isSilent(host.name()))
        .map(this::roomOn)
        .sorted(Comparator.comparingLong(Room::bytes).reversed())
        .toList();
  }

  private Room roomOn(Host host) {
    Host usable = ledger.usable(host);
    double vcpus = fleet.listedOn(host.name()).stream().mapToDouble(Vm::vcpus).sum();
    return new Room(
        host,
        fleet.freeBytes(usable),
        usable.cores() * fleet.site().limits().vcpusPerCore() - vcpus);
  }
}
