package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.ledger.Admissions;
import waves.control.ledger.Fleet;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.site.Dedicated;
import waves.site.Host;
import waves.site.Site;
import waves.world.World;

final class DedicatedTest {
  @Test
  void roomierHostsDoNotHideTheOneThatHasAGroupsCpus() {
    World world =
        Drill.hall(
            18,
            vm ->
                vm.name().equals("vm0")
                    ? Drill.inGroup(vm)
                        .withRules(vm.rules().withDedicated(Dedicated.parse("cpus=2")))
                    : vm);
    Site site =
        world
            .site()
            .withHosts(
                world.site().hosts().stream()
                    .map(host ->
                        host.withDedicated(
                            Dedicated.parse(host.name().matches("a0|a17") ? "cpus=2" : "cpus=1")))
                    .toList());
    var drill = new Drill(world.withSite(site));
    drill.survey(site);
    drill.simulation.begin(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().addHosts("a0").addToHalls("a").addToHalls("b")));

    assertThat(drill.pass(30).runs("vm0")).containsExactly("a0", "a17");
  }

  @Test
  void neitherThePlanNorTheLedgerGivesAHostMorePinnedGuestsThanItHasCpus() {
    World world =
        Drill.hall(5, vm -> vm.withRules(vm.rules().withDedicated(Dedicated.parse("cpus=2"))));
    Site site =
        world
            .site()
            .withHosts(
                world.site().hosts().stream()
                    .map(host ->
                        host.withDedicated(
                            Dedicated.parse(host.name().matches("a.|b[12]") ? "cpus=5" : "cpus=0")))
                    .toList());
    Drill drill = new Drill(world.withSite(site)).evacuate();
    drill.pass(100);

    Fleet fleet = drill.ledger().fleet();
    assertThat(fleet.residents("b1")).hasSize(2);
    assertThat(fleet.residents("b2")).hasSize(2);
    var blocked = drill.look(reader -> reader.snapshot().status()).blocked();
    assertThat(blocked).singleElement().matches(vm -> vm.reason().contains("cpus=2"));
    for (Host host : site.hosts().stream().filter(one -> one.hall().equals("b")).toList()) {
      assertThat(Admissions.fits(drill.ledger(), fleet.get(blocked.getFirst().vm()), host))
          .isFalse();
    }
  }
}
