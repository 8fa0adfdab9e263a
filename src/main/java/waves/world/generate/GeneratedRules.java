package waves.world.generate;

import java.util.ArrayList;
import java.util.List;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Vm;
import waves.site.VmRules;

/**
 * Placement rules and windows. They have dice of their own, so a seed keeps the rest of its hall.
 */
final class GeneratedRules {
  /** A host also offers the levels below its own. */
  private static final List<String> CPUS = List.of("x86-64-v2", "x86-64-v3", "x86-64-v4");

  private static final String ZONE = "zone=secure";

  /** What even the briefest window has for the cluster to plan, connect and commit. */
  private static final double LEAST_WINDOW_S = 120;

  private GeneratedRules() {}

  static Host labelled(Host host, Recipe recipe) {
    if (!recipe.has(Trait.PLACEMENT_RULES)) {
      return host;
    }
    Dice dice = dice(recipe, host.name());
    List<String> labels = new ArrayList<>(CPUS.subList(0, 1 + dice.below(CPUS.size())));
    if (dice.chance(0.4)) {
      labels.add(ZONE);
    }
    return host.withLabels(List.copyOf(labels));
  }

  static App placed(App app, Recipe recipe) {
    if (!recipe.has(Trait.PLACEMENT_RULES)) {
      return app;
    }
    String name = app.vms().getFirst().name();
    Dice dice = dice(recipe, name);
    List<String> needs = new ArrayList<>();
    if (dice.chance(0.4)) {
      needs.add(dice.pick(CPUS));
    }
    if (dice.chance(0.12)) {
      needs.add(ZONE);
    }
    boolean byRack = dice.chance(0.5);
    String soft = app.vms().size() > 1 && dice.chance(0.2) ? "soft-" + name : "";
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : app.vms()) {
      boolean spread = byRack && !vm.spreadGroup().isEmpty();
      vms.add(vm.withRules(vm.rules().withPlacement(List.copyOf(needs), spread, soft)));
    }
    return new App(vms, app.resident());
  }

  /**
   * A window has a third of the night, and time for its app besides. The members of a declared
   * group have wider ones of their own, or none.
   *
   * @param nightS how long the narrowest path needs for the whole hall
   * @param bytesPerS the least that the app can count on
   */
  static List<Vm> timed(List<Vm> app, Recipe recipe, double nightS, double bytesPerS) {
    Dice dice = dice(recipe, "window of " + app.getFirst().name());
    if (!recipe.has(Trait.WINDOWS) || !dice.chance(1.0 / 3)) {
      return app;
    }
    double ownS = app.stream().mapToDouble(Vm::memoryBytes).sum() / bytesPerS;
    double opensS = dice.chance(0.25) ? 0 : dice.between(0, 0.8 * nightS);
    double closesS = opensS + nightS / 3 + 2 * ownS + LEAST_WINDOW_S;
    boolean closes = opensS == 0 || dice.chance(0.75);
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : app) {
      double widerS = vms.isEmpty() || vm.affinityGroup().isEmpty() ? 0 : dice.between(0, nightS);
      VmRules rules =
          vm.rules()
              .withWindow(
                  opensS > widerS ? Moment.after(Math.ceil(opensS - widerS)) : null,
                  closes ? Moment.after(Math.ceil(closesS + widerS)) : null);
      vms.add(widerS > nightS / 2 ? vm : vm.withRules(rules));
    }
    return vms;
  }

  private static Dice dice(Recipe recipe, String subject) {
    return new Dice(recipe.seed() + ((long) subject.hashCode() << Integer.SIZE)).fork();
  }
}
