package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.planner.api.Directives;
import waves.site.Site;
import waves.site.VmDisks;
import waves.world.World;

class SeedOfRetreatTest {
  @ParameterizedTest
  @ValueSource(strings = {"a1", "a2"})
  void theDiskOfAGroupThatTurnsBackGoesToAHostWithItsLabels(String labelled) {
    List<String> gpu = List.of("gpu");
    World world =
        Drill.hall(
            3,
            vm ->
                switch (vm.name()) {
                  case "vm0" ->
                      Drill.inGroup(vm.on("b0"))
                          .withDisks(new VmDisks("", 1L << 30, null))
                          .withRules(vm.rules().withPlacement(gpu, false, ""));
                  case "vm1" -> Drill.inGroup(vm).withLimits(0.3, 0);
                  default -> vm.withColdMoveReason("it stays");
                });
    Site site =
        world
            .site()
            .withHosts(
                world.site().hosts().stream()
                    .map(host ->
                        Set.of("b0", labelled).contains(host.name()) ? host.withLabels(gpu) : host)
                    .toList());
    Tap turningBack =
        (_, _, passOn) -> {
          Object result = passOn.get();
          if (result instanceof Directives directives) {
            directives.advances.clear();
            directives.retreats.add("group");
          }
          return result;
        };
    var drill =
        new Drill(
            Drill.writing(world.withSite(site), 5000, "vm1"),
            Spoilt.dispatchers(() -> turningBack));

    assertThat(drill.evacuate().pass(60).runs("vm0")).containsExactly("b0", labelled);
  }
}
