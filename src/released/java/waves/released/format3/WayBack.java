package waves.released.format3;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import waves.released.format3.proto.Inventory;
import waves.released.format3.proto.Settings;
import waves.released.format3.proto.VmSpec;
import waves.released.format3.proto.VmState;

/**
 * The evacuation that undoes the present one.
 *
 * @param inventory the same, with the halls swapped
 * @param hosts by VM that is to return, the host that it began on. It is empty for one that only
 *     goes with its group
 * @param moving those of them that run in the other hall and are not excluded
 */
record WayBack(Inventory inventory, Map<String, String> hosts, Set<String> moving) {

  static WayBack of(
      Inventory out, Collection<Tracked> vms, Settings settings, long epochMs, Format format) {
    Map<String, String> halls = new HashMap<>();
    out.getHostsList().forEach(host -> halls.put(host.getName(), host.getHall()));
    Map<String, String> hosts = new LinkedHashMap<>();
    Set<String> groups = new HashSet<>();
    for (Tracked vm : vms) {
      VmState state = vm.state();
      String began = halls.get(state.getHome());
      // Later files may have dropped the hosts that were emptied, and a cancel the request.
      boolean left =
          began == null
              ? state.getGoalHall().equals(out.getToHall())
                  || state.getSwitchedEpochMs() > 0
                  || state.getOwedHome()
              : began.equals(out.getFromHall());
      // They may also have put such a host in another hall.
      boolean movedOut =
          vm.hasLeftAHost()
              && state.getLeftHost().equals(state.getHome())
              && vm.host().hall().equals(out.getToHall());
      if (left || (movedOut && format.atLeast(Format.V3))) {
        hosts.put(vm.name(), state.getHome());
        groups.add(vm.group());
      }
    }
    groups.remove("");
    Set<String> moving = new HashSet<>();
    for (Tracked vm : vms) {
      if (groups.contains(vm.group())) {
        hosts.putIfAbsent(vm.name(), "");
      }
      if (hosts.containsKey(vm.name())
          && vm.present()
          && !vm.state().getExcluded()
          && vm.host().hall().equals(out.getToHall())) {
        moving.add(vm.name());
      }
    }
    return new WayBack(swapped(out, vms, EvacuationClock.of(settings), epochMs), hosts, moving);
  }

  /** Whether the present evacuation is a way back. */
  public static boolean hasBegun(Collection<Tracked> vms) {
    return vms.stream().anyMatch(vm -> vm.state().hasOriginalHost());
  }

  /**
   * The deadline was for the way out, as were windows that have closed. The way back gets as long
   * as that had.
   */
  private static Inventory swapped(
      Inventory out, Collection<Tracked> vms, EvacuationClock clock, long epochMs) {
    Inventory.Builder back =
        out.toBuilder().setFromHall(out.getToHall()).setToHall(out.getFromHall());
    if (out.hasByEpochMs()) {
      long beganMs = Math.max(clock.acknowledgedEpochMs(), clock.startEpochMs());
      back.setWithinS(Math.max(1, Math.abs(out.getByEpochMs() - beganMs) / 1e3));
    }
    Set<String> closed =
        vms.stream()
            .filter(vm -> vm.listed().rules().closedBefore(epochMs))
            .map(Tracked::name)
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
