package waves.world.generate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.HostDisks;
import waves.site.Site;
import waves.site.Store;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.DiskLoad;
import waves.world.GuestLoad;
import waves.world.World;

/** Gives a hall's VMs disks, of about the size of their memory, and the time to move them. */
final class GuestDisks {
  private static final int MOST_TIMES_MEMORY = 2;
  private static final String LEAVING = "nfs-a";
  private static final String STAYING = "ceph-b";
  private static final List<String> PLACES = List.of("", "", "", LEAVING, STAYING);

  private GuestDisks() {}

  static World added(Recipe recipe, World world, Dice dice) {
    if (!recipe.has(Trait.DISKS)) {
      return world;
    }
    Site site = world.site();
    Map<String, DiskLoad> loads = new HashMap<>();
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : site.vms()) {
      long bytes = vm.memoryBytes() * (1 + dice.below(4 * MOST_TIMES_MEMORY)) / 4;
      vms.add(vm.withDisks(new VmDisks(PLACES.get(dice.below(PLACES.size())), bytes, null)));
      var writes = new GuestLoad(dice.below(20) * Units.MB, bytes / 50, dice.below(3) * Units.MB);
      loads.put(vm.name(), new DiskLoad(writes, (4 + dice.below(7)) / 10.0));
    }
    // A host has space for what it sets aside, beside guests that come back.
    List<Host> hosts =
        site.hosts().stream()
            .map(host ->
                host.withDisks(
                    new HostDisks(2 * MOST_TIMES_MEMORY * host.memoryBytes(), 2000 * Units.MB)))
            .toList();
    Evacuation night = site.evacuation();
    List<Store> stores =
        List.of(
            new Store(LEAVING, night.from(), List.of(), 4000 * Units.MB, STAYING),
            new Store(STAYING, night.targets().getFirst(), List.of(), 8000 * Units.MB, LEAVING));
    var longer =
        new Evacuation(
            night.from(),
            night.targets(),
            (1 + MOST_TIMES_MEMORY) * requireNonNull(night.withinS()),
            null);
    return world
        .withSite(site.withVms(vms).withHosts(hosts).withStores(stores).withEvacuation(longer))
        .withDisks(loads);
  }
}
