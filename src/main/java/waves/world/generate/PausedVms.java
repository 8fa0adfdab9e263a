package waves.world.generate;

import java.util.LinkedHashMap;
import java.util.Map;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Defects;
import waves.world.Defects.Defect;
import waves.world.World;

/** Adds {@link Trait#PAUSED} to a hall. */
final class PausedVms {
  private static final double PAUSED_SHARE = 0.2;

  private PausedVms() {}

  static World added(Recipe recipe, World world, Dice dice) {
    if (!recipe.has(Trait.PAUSED)) {
      return world;
    }
    Site site = world.site();
    double crossingS =
        site.vms().stream().mapToDouble(Vm::memoryBytes).sum()
            / site.links().stream().mapToDouble(Link::bytesPerS).sum()
            / site.limits().migrationShare();
    Map<Defect, Double> untilS = new LinkedHashMap<>(world.defects().mendedAtS());
    for (Vm vm : site.vms()) {
      if (dice.chance(PAUSED_SHARE)) {
        untilS.put(
            new Defect(Defects.Kind.PAUSED, vm.name()),
            dice.chance(0.5)
                ? Math.ceil(dice.between(1, 1 + crossingS))
                : Double.POSITIVE_INFINITY);
      }
    }
    return world.withDefects(new Defects(untilS));
  }
}
