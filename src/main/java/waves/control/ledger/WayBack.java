package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Inventory;
import waves.control.proto.VmSpec;
import waves.site.Evacuation;
import waves.site.Site;

/**
 * The evacuation that undoes the present one.
 *
 * @param inventory the same, with the halls swapped unless the night had several targets
 * @param hosts by VM that is to return, the host that it began on. It is empty for one that only
 *     goes with its group
 * @param moving those of them that run in the other hall and are not excluded
 */
public record WayBack(Inventory inventory, Map<String, String> hosts, Set<String> moving) {
  /**
   * A VM that began in the other hall, or was first booted there, stays unless its group returns.
   */
  public static WayBack of(Ledger ledger, long epochMs) {
    Inventory out = ledger.fleet().files().inventory();
    Collection<VmState> vms = ledger.fleet().all();
    Map<String, String> halls = new HashMap<>();
    out.getHostsList().forEach(host -> halls.put(host.getName(), host.getHall()));
    Map<String, String> hosts = new LinkedHashMap<>();
    Set<String> groups = new HashSet<>();
    for (VmState vm : vms) {
      String began = halls.get(vm.home());
      // Later files may have dropped the hosts that were emptied, and a cancel the request.
      boolean left =
          began == null
              ? vm.goalHall().equals(out.getToHall())
                  || vm.journey().getSwitchedEpochMs() > 0
                  || vm.journey().getOwedHome()
                  || ledger.agent(vm.home()).getLastHall().equals(out.getFromHall())
              : began.equals(out.getFromHall());
      // They may also have put such a host in another hall.
      boolean movedOut =
          vm.hasLeftAHost()
              && vm.journey().getSwitchedEpochMs() > 0
              && vm.leftHost().equals(vm.home())
              && vm.host().hall().equals(out.getToHall());
      // One that the last return asked for belongs where that took it.
      if ((left || movedOut) && !vm.evacuation().hasHome()) {
        hosts.put(vm.name(), vm.home());
        groups.add(vm.group());
      }
    }
    groups.remove("");
    Set<String> moving = new HashSet<>();
    for (VmState vm : vms) {
      if (groups.contains(vm.group())) {
        hosts.putIfAbsent(vm.name(), "");
      }
      if (hosts.containsKey(vm.name())
          && vm.present()
          && !vm.excluded()
          && ledger.fleet().files().toHalls().contains(vm.host().hall())) {
        moving.add(vm.name());
      }
    }
    return new WayBack(
        swapped(out, vms, EvacuationClock.of(ledger.settings()), epochMs), hosts, moving);
  }

  /** The inventory with the halls of the way out, which is how the links' counters stay. */
  public static Site outbound(Fleet fleet) {
    Site site = fleet.site();
    var night = site.evacuation();
    return night.targets().size() == 1 && fleet.isReturning()
        ? site.withEvacuation(
            new Evacuation(
                night.targets().getFirst(), night.from(), night.withinS(), night.byEpochMs()))
        : site;
  }

  /**
   * The deadline was for the way out, as were windows that have closed. The way back gets as long
   * as that had.
   */
  private static Inventory swapped(
      Inventory out, Collection<VmState> vms, EvacuationClock clock, long epochMs) {
    Inventory.Builder back = out.toBuilder();
    if (out.getMoreToHallsCount() == 0) {
      back.setFromHall(out.getToHall()).setToHall(out.getFromHall());
    }
    if (out.hasByEpochMs()) {
      long beganMs = Math.max(clock.acknowledgedEpochMs(), clock.startEpochMs());
      back.setWithinS(Math.max(1, Math.abs(out.getByEpochMs() - beganMs) / 1e3));
    }
    Set<String> closed =
        vms.stream()
            .filter(vm -> vm.listed().rules().closedBefore(epochMs))
            .map(VmState::name)
            .collect(toSet());
    for (int place = 0; place < out.getVmsCount(); place++) {
      VmSpec vm = out.getVms(place);
      if (closed.contains(vm.getName())) {
        back.setVms(place, vm.toBuilder().clearNotBefore().clearNotAfter());
      }
    }
    return back.build();
  }
}
