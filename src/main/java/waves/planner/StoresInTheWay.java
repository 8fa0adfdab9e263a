package waves.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.planner.Impediments.Impediment;
import waves.site.Host;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;

/**
 * Blocks the VMs whose store stands in what an evacuation empties. Only memory moves, so they would
 * lose their disks with that power wherever they ran. A way back takes no power away, and blocks
 * none.
 */
final class StoresInTheWay {
  private StoresInTheWay() {}

  /** The backlog's impediments, with those VMs. */
  static Impediments addedTo(Backlog backlog) {
    Site site = backlog.site();
    Impediments known = backlog.impediments();
    if (site.stores().isEmpty()) {
      return known;
    }
    String hall = site.evacuation().from();
    Map<String, Host> hosts = new HashMap<>();
    site.hosts().stream()
        .filter(host -> host.hall().equals(hall))
        .forEach(host -> hosts.put(host.name(), host));
    Set<String> occupied = new HashSet<>();
    Set<String> emptied = new HashSet<>();
    Map<String, String> storesOfLeavers = new HashMap<>();
    for (Vm vm : site.vms()) {
      if (hosts.get(vm.host()) instanceof Host host) {
        occupied.add(host.rack());
        if (backlog.goals().get(vm.name()) instanceof Goal goal
            && goal.drain().equals(Goal.EVACUATION)
            && (goal.publishedS() != null
                || goal.home().isEmpty()
                || hosts.containsKey(goal.home()))) {
          emptied.add(host.rack());
          storesOfLeavers.put(vm.name(), vm.store());
        }
      }
    }
    Set<String> inTheWay = new HashSet<>();
    for (Store store : site.stores()) {
      // A rack of storage has no guests, so it goes only with the whole hall.
      if (emptied.stream().anyMatch(rack -> store.standsIn(hall, rack))
          || (store.hall().equals(hall) && emptied.containsAll(occupied))) {
        inTheWay.add(store.name());
      }
    }
    Map<String, Impediment> guests = new TreeMap<>(known.guests());
    storesOfLeavers.forEach((vm, store) -> {
      if (inTheWay.contains(store)) {
        String reason =
            ("its disks are on store %s, which stands in what is being emptied, and only memory"
                    + " moves; copy them to a store elsewhere, and correct its store in vms.csv")
                .formatted(store);
        guests.put(vm, new Impediment(new Obstacle(reason, null), false));
      }
    });
    return new Impediments(guests, known.hosts(), known.refusals());
  }
}
