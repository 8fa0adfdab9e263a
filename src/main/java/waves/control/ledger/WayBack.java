package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.ledger.rows.VmState;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * The evacuation that undoes the present one.
 *
 * @param inventory the same, with the halls swapped unless the night had several targets
 * @param hosts by VM that is to return, the host that it began on. It is empty for one that only
 *     goes with its group
 * @param moving those of them that run in the other hall and are not excluded
 */
public record WayBack(Site inventory, Map<String, String> hosts, Set<String> moving) {
  /**
   * A VM that began in the other hall, or was first booted there, stays unless its group returns.
   */
  public static WayBack of(Ledger ledger, long epochMs) {
    SiteIndex out = ledger.fleet().files();
    Collection<VmState> vms = ledger.fleet().all();

    Map<String, String> hosts = new LinkedHashMap<>();
    Set<String> groups = new HashSet<>();
    for (VmState vm : vms) {
      Host began = out.findHost(vm.home());
      // Later files may have dropped the hosts that were emptied, and a cancel the request.
      boolean left =
          began == null
              ? vm.goalHall().equals(out.toHall())
                  || vm.journey().getSwitchedEpochMs() > 0
                  || vm.journey().getOwedHome()
                  || ledger.agent(vm.home()).getLastHall().equals(out.fromHall())
              : began.hall().equals(out.fromHall());
      // They may also have put such a host in another hall.
      boolean movedOut =
          vm.hasLeftAHost()
              && vm.journey().getSwitchedEpochMs() > 0
              && vm.leftHost().equals(vm.home())
              && vm.host().hall().equals(out.toHall());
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
        swapped(out.site(), vms, EvacuationClock.of(ledger.settings()), epochMs), hosts, moving);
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
  private static Site swapped(
      Site out, Collection<VmState> vms, EvacuationClock clock, long epochMs) {
    Evacuation night = out.evacuation();
    Double withinS = night.withinS();
    if (night.byEpochMs() instanceof Long byMs) {
      long beganMs = Math.max(clock.acknowledgedEpochMs(), clock.startEpochMs());
      withinS = Math.max(1, Math.abs(byMs - beganMs) / 1e3);
    }
    Evacuation back =
        night.targets().size() == 1
            ? new Evacuation(night.targets().getFirst(), night.from(), withinS, null)
            : new Evacuation(night.from(), night.targets(), withinS, null);
    Set<String> closed =
        vms.stream()
            .filter(vm -> vm.listed().rules().closedBefore(epochMs))
            .map(VmState::name)
            .collect(toSet());
    List<Vm> rows =
        out.vms().stream()
            .map(vm ->
                closed.contains(vm.name()) ? vm.withRules(vm.rules().withWindow(null, null)) : vm)
            .toList();
    return out.withEvacuation(back).withVms(rows);
  }
}
