package waves.world.generate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.OnDisk;
import waves.site.Site;
import waves.site.Store;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.World;

/** Makes a part of each guest's memory equal to blocks of its disk. */
final class PageCaches {
  private static final String STORE = "ceph-b";

  private PageCaches() {}

  static World added(Recipe recipe, World world, Dice dice) {
    if (!recipe.has(Trait.CACHED)) {
      return world;
    }
    Site site = world.site();
    double usualShare = dice.between(0.1, 0.6);
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    for (Vm vm : site.vms()) {
      Steps<GuestMemory> steps = world.memory(vm.name());
      GuestMemory plain = steps.initial();
      var onDisk =
          new OnDisk(
              Math.min(0.95, Dice.tidy(dice.logNormal(usualShare, 0.6), 0.1)),
              Math.min(1, Dice.tidy(dice.logNormal(plain.packed(), 0.1), 0.1)));
      var cached = new GuestMemory(plain.packed(), plain.coreBytesPerS(), onDisk);
      memories.put(vm.name(), new Steps<>(cached, steps.changes()));
    }
    return world
        .withSite(recipe.has(Trait.DISKS) ? site : onStore(site, dice))
        .withMemories(memories);
  }

  /** The store reads from half as fast as the links carry to four times as fast. */
  private static Site onStore(Site site, Dice dice) {
    double linksMbS = site.crossings().stream().mapToDouble(site::budgetBytesPerS).sum() / Units.MB;
    double bytesPerS = Math.ceil(linksMbS * dice.between(0.5, 4)) * Units.MB;
    var store = new Store(STORE, site.evacuation().targets().getFirst(), List.of(), bytesPerS, "");
    return site.withStores(List.of(store))
        .withVms(
            site.vms().stream()
                .map(vm ->
                    vm.withDisks(new VmDisks(STORE, vm.memoryBytes() * (1 + dice.below(4)), null)))
                .toList());
  }
}
