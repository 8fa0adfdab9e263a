package waves.world.generate;

import static waves.site.Units.MBPS;

import java.util.ArrayList;
import java.util.List;
import waves.site.Flow;
import waves.site.Vm;

/** Who talks to whom: within apps, between the apps of a tenant, and to shared services. */
final class GeneratedTraffic {
  private static final int MOST_APPS_A_TENANT = 24;
  private static final int MESH_PEERS = 8;

  private final Recipe recipe;
  private final Dice dice;

  GeneratedTraffic(Recipe recipe, Dice dice) {
    this.recipe = recipe;
    this.dice = dice;
  }

  /**
   * A tenant caught half way sends about a quarter of its traffic across. Each is capped by the
   * links' capacity, and so are the services, so that a good order always leaves room.
   */
  List<Flow> draw(List<App> apps, double capacityBytesPerS) {
    List<Flow> flows = new ArrayList<>();
    int first = 0;
    while (first < apps.size()) {
      int end = Math.min(apps.size(), first + 1 + dice.below(MOST_APPS_A_TENANT));
      flows.addAll(capped(tenant(apps.subList(first, end)), capacityBytesPerS / 2));
      first = end;
    }
    flows.addAll(capped(services(apps), capacityBytesPerS / 4));
    if (recipe.has(Trait.WRONG_TRAFFIC)) {
      flows.addAll(meshes(apps, capacityBytesPerS));
    }
    return flows;
  }

  /** The flows as the operator has them on file. */
  List<Flow> asKnown(List<Flow> flows) {
    if (!recipe.has(Trait.STALE_TRAFFIC)) {
      return flows;
    }
    return flows.stream()
        .filter(_ -> dice.chance(2.0 / 3))
        .map(flow -> scaled(flow, dice.between(0.7, 1.3)))
        .toList();
  }

  private List<Flow> tenant(List<App> apps) {
    List<Flow> flows = new ArrayList<>();
    double betweenAppsMbps = recipe.has(Trait.CHATTY) ? 45 : 3;
    for (App app : apps) {
      List<Vm> vms = app.vms();
      for (int i = 0; i < vms.size(); i++) {
        for (int peers = Math.min(i, 1 + dice.below(2)); peers > 0; peers--) {
          add(flows, vms.get(i), vms.get(dice.below(i)), 28);
        }
        if (dice.chance(0.75)) {
          add(flows, vms.get(i), dice.pick(dice.pick(apps).vms()), betweenAppsMbps);
        }
      }
    }
    return flows;
  }

  /**
   * Enough traffic inside apps to fill the links if half of all VMs crossed in a random order, as
   * far as no one app that is caught half way takes more than an eighth of them.
   */
  private List<Flow> meshes(List<App> apps, double capacityBytesPerS) {
    int all = apps.stream().mapToInt(app -> app.vms().size()).sum();
    double perVm = dice.between(3, 8) * capacityBytesPerS / all;
    List<Flow> flows = new ArrayList<>();
    for (App app : apps) {
      List<Vm> vms = app.vms();
      List<Flow> mesh = new ArrayList<>();
      for (int i = 0; i < vms.size(); i++) {
        for (int peer = Math.max(0, i - MESH_PEERS); peer < i; peer++) {
          double median = perVm / Math.min(MESH_PEERS, vms.size() / 2.0);
          add(mesh, vms.get(i), vms.get(peer), median / MBPS);
        }
      }
      flows.addAll(capped(mesh, capacityBytesPerS / 4));
    }
    return flows;
  }

  private List<Flow> services(List<App> apps) {
    boolean hubs = recipe.has(Trait.HUBS);
    List<Vm> services = new ArrayList<>();
    while (services.size() <= apps.size() / (hubs ? 300 : 20)) {
      services.add(dice.pick(dice.pick(apps).vms()));
    }
    List<Flow> flows = new ArrayList<>();
    for (App app : apps) {
      for (Vm vm : app.vms()) {
        if (dice.chance(hubs ? 0.5 : 0.15)) {
          add(flows, vm, dice.pick(services), hubs ? 2 : 1);
        }
      }
    }
    return flows;
  }

  private void add(List<Flow> flows, Vm from, Vm to, double medianMbps) {
    if (!from.name().equals(to.name())) {
      flows.add(new Flow(from.name(), to.name(), dice.logNormal(medianMbps, 1) * MBPS));
    }
  }

  private static List<Flow> capped(List<Flow> flows, double mostBytesPerS) {
    double factor = Math.min(1, mostBytesPerS / flows.stream().mapToDouble(Flow::bytesPerS).sum());
    return flows.stream().map(flow -> scaled(flow, factor)).toList();
  }

  private static Flow scaled(Flow flow, double factor) {
    return new Flow(flow.from(), flow.to(), Dice.tidy(flow.bytesPerS() * factor, MBPS));
  }
}
