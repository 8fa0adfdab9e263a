package waves.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import waves.site.Host;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.world.World;

/** Draws stores that stand in single racks, and guests with disks in several places. */
record StorageDraw(SplittableRandom random) {
  /** Adds one to each hall. Its disks go to a store of another. */
  World withStores(World world) {
    Site site = world.site();
    List<Store> stores = new ArrayList<>(site.stores());
    for (String hall : site.halls()) {
      Host host = any(site.hosts().stream().filter(one -> one.hall().equals(hall)).toList());
      Store next = any(stores.stream().filter(other -> !other.hall().equals(hall)).toList());
      stores.add(new Store("store-" + host.rack(), hall, List.of(host.rack()), 0, next.name()));
    }
    return world.withSite(site.withStores(stores));
  }

  void attachDisks(Halls halls) {
    Site site = halls.scene.world.site();
    for (Vm vm : site.vms()) {
      for (String device : List.of("vdb", "vdc")) {
        if (random.nextInt(3) == 0) {
          String store = random.nextInt(3) == 0 ? "" : any(site.stores()).name();
          halls.images.attach(vm, device, store, vm.memoryBytes() / random.nextInt(2, 8));
          SimulatedHost host = halls.host(vm.host());
          host.hypervisor.changed();
          host.tell(agent -> agent.disksChanged(host.node.nowS()));
        }
      }
    }
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
