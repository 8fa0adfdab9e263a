package waves.world.generate;

import java.util.ArrayList;
import java.util.List;
import waves.site.Power;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Script;
import waves.world.Script.Act;
import waves.world.World;

/** Adds {@link Trait#SHUT_OFF} to a hall. */
final class GeneratedShutOffVms {
  private static final double SHUT_OFF_SHARE = 0.2;
  private static final double SAVED_SHARE = 0.2;
  private static final double STARTED_SHARE = 1.0 / 3;
  private static final double STOPPED_SHARE = 0.1;

  private GeneratedShutOffVms() {}

  static World added(Recipe recipe, World world, Dice dice) {
    if (!recipe.has(Trait.SHUT_OFF)) {
      return world;
    }
    Site site = world.site();
    double nightS = world.floorS();
    List<Vm> vms = new ArrayList<>();
    List<Script.Churn> churn = new ArrayList<>(world.script().churn());
    for (Vm vm : site.vms()) {
      boolean off = dice.chance(SHUT_OFF_SHARE);
      vms.add(!off ? vm : vm.withPower(dice.chance(SAVED_SHARE) ? Power.SAVED : Power.SHUT_OFF));
      double atS = 0;
      // An owner that has acted once is likely to undo that later.
      for (boolean acts = dice.chance(off ? STARTED_SHARE : STOPPED_SHARE);
          acts;
          acts = dice.chance(0.5)) {
        atS += Math.ceil(dice.between(0, nightS));
        churn.add(new Script.Churn(atS, off ? Act.START : Act.STOP, vm.name()));
        off = !off;
      }
    }
    return world
        .withSite(site.withVms(vms))
        .withScript(new Script(churn, world.script().commands()));
  }
}
