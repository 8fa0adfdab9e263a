package waves.world.generate;

import static waves.site.Units.GIB;

import java.util.ArrayList;
import java.util.List;
import waves.site.Limits;
import waves.site.Vm;

/**
 * VMs that really belong together, whatever their labels say. They have no hosts yet.
 *
 * @param resident whether it already lives in the destination hall
 */
record App(List<Vm> vms, boolean resident) {
  private static final List<Integer> SIZES_GIB =
      List.of(4, 4, 4, 8, 8, 8, 16, 16, 16, 32, 32, 64, 64);
  private static final double HUGE_CHANCE = 1.0 / 250;

  /** Apps that have the recipe's number of VMs to move between them, and then any residents. */
  static List<App> draw(Recipe recipe, Limits limits, Dice dice) {
    List<App> apps = new ArrayList<>();
    int total = recipe.vms() + (recipe.has(Trait.RESIDENTS) ? Math.ceilDiv(recipe.vms(), 12) : 0);
    int hugeApps = recipe.has(Trait.HUGE_GROUPS) ? 1 + recipe.vms() / 3000 : 0;
    for (int made = 0; made < total; made += apps.getLast().vms().size()) {
      boolean resident = made >= recipe.vms();
      boolean huge = apps.size() < hugeApps;
      double wanted =
          huge
              ? Math.min(dice.between(80, 200), recipe.vms() / 3.0)
              : Math.min(dice.logNormal(3.2, 0.95), 48);
      int size = Math.clamp(Math.round(wanted), 1, (resident ? total : recipe.vms()) - made);
      apps.add(new App(members(recipe, limits, dice, apps.size(), made, size, huge), resident));
    }
    return apps;
  }

  /** The VMs that must commit together: the whole app if it is declared, else each alone. */
  List<List<Vm>> units() {
    return vms.getFirst().affinityGroup().isEmpty()
        ? vms.stream().map(List::of).toList()
        : List.of(vms);
  }

  private static List<Vm> members(
      Recipe recipe, Limits limits, Dice dice, int app, int firstVm, int size, boolean huge) {
    String name = name(app);
    String group = size > 1 && (huge || dice.chance(0.45)) ? name : "";
    int spread = size > 1 && dice.chance(0.25) ? Math.min(12, 2 + recipe.vms() / 100) : 0;
    boolean strict = recipe.has(Trait.STRICT_GUESTS);
    double throttle =
        strict && dice.chance(0.2) ? dice.pick(List.of(0.0, 0.3)) : limits.maxThrottle();
    double downtimeS =
        strict && dice.chance(0.15) ? dice.pick(List.of(0.1, 1.0, 1.0)) : limits.maxDowntimeS();
    List<Vm> vms = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      int gib = dice.pick(SIZES_GIB);
      gib *= recipe.has(Trait.HUGE_GUESTS) && dice.chance(HUGE_CHANCE) ? 16 : 1;
      vms.add(
          new Vm(
              "vm-%05d".formatted(firstVm + i),
              "",
              (long) (gib * GIB),
              gib / (dice.chance(0.2) ? 2.0 : 4.0),
              recipe.has(Trait.MISLEADING_APPS) ? misleadingLabel(app, dice) : name,
              group,
              i < spread ? name : "",
              downtimeS,
              throttle,
              null,
              null,
              List.of()));
    }
    return vms;
  }

  private static String misleadingLabel(int app, Dice dice) {
    return switch (dice.below(8)) {
      case 0 -> "";
      case 1 -> "production";
      case 2, 3 -> name(dice.below(app + 1));
      default -> name(app);
    };
  }

  private static String name(int app) {
    return "app-%04d".formatted(app);
  }
}
