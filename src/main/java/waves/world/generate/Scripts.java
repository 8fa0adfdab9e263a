package waves.world.generate;

import java.util.ArrayList;
import java.util.List;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Script;
import waves.world.World;

/** What tenants and the operator do during a generated night. */
final class Scripts {
  /** Of the VMs to move, as many are created as are deleted. */
  private static final int VMS_FOR_A_CHANGE = 50;

  private static final int LEAST_CHANGES = 4;

  private Scripts() {}

  static World added(Recipe recipe, World world, Dice dice) {
    List<Script.Churn> churn = recipe.has(Trait.CHURN) ? churn(world, dice.fork()) : List.of();
    if (!recipe.has(Trait.DRAINS)) {
      return world.withScript(new Script(churn, List.of()));
    }
    Site site = world.site();
    String hall = site.evacuation().targets().getFirst();
    List<Host> targets = site.hosts().stream().filter(host -> host.hall().equals(hall)).toList();
    String rack = dice.pick(targets).rack();
    Host sick = dice.pick(targets);
    List<Script.Line> commands =
        List.of(
            new Script.Line(
                Math.ceil(0.4 * world.floorS()),
                "drain --host %s --name sick --priority 9".formatted(sick.name())),
            new Script.Line(
                Math.ceil(0.6 * world.floorS()),
                "drain --rack %s --name patch --at-once 1 --back-after 10s".formatted(rack)));
    // Each drained host gets a spare like it, so that its guests have a place.
    List<Host> hosts = new ArrayList<>(site.hosts());
    targets.stream()
        .filter(host -> host.equals(sick) || host.rack().equals(rack))
        .forEach(host ->
            hosts.add(Hall.like(host, host.name() + "-spare", hall, host.rack() + "-spare")));
    return world.withSite(site.withHosts(hosts)).withScript(new Script(churn, commands));
  }

  private static List<Script.Churn> churn(World world, Dice dice) {
    List<Vm> vms = dice.shuffled(world.site().vms());
    double nightS = world.floorS();
    List<Script.Churn> churn = new ArrayList<>();
    for (int i = 0; i < Math.max(LEAST_CHANGES, vms.size() / VMS_FOR_A_CHANGE); i++) {
      Vm like = dice.pick(vms);
      String name = "new-%05d".formatted(i);
      double atS = Math.floor(dice.between(0, nightS));
      churn.add(
          new Script.Churn(
              atS, name, dice.pick(world.site().hosts()).name(), like.memoryBytes(), like.vcpus()));
      churn.add(
          i >= vms.size() / 4 || dice.chance(0.2)
              ? Script.Churn.delete(atS + Math.ceil(dice.between(0, 2 * nightS)), name)
              : Script.Churn.delete(Math.floor(dice.between(0, nightS)), vms.get(i).name()));
    }
    return churn;
  }
}
