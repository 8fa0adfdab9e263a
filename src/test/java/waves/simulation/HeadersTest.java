package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.host.HostEffects;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerSnapshots;
import waves.control.proto.ToScheduler;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.Headers;
import waves.planner.cost.Backlog;
import waves.planner.dispatch.WaveDispatcher;
import waves.site.Evacuation;
import waves.site.Site;
import waves.world.World;

/** Every forecast counts the packet headers that agents pay for, or says that it does not. */
class HeadersTest {
  /** Two VMs are bound by their streams, and twelve by the link. */
  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aPlanSlowsDownAsTheNightDoes(int vms) {
    World bare = Drill.hall(vms, vm -> vm.withMemory(32L << 30));
    World real = bare.withSite(bare.site().withAssumedMtu());
    double slower = nightS(real) / nightS(bare);
    Assessment plan = plan(bare.site());
    double bareS = requireNonNull(plan.timeS());

    assertThat(slower).isGreaterThan(1.07);
    assertThat(plan(real.site()).timeS()).isCloseTo(slower * bareS, withinPercentage(1));
    assertThat(plan.timeWithHeadersS()).isCloseTo(slower * bareS, withinPercentage(1));
    assertThat(Headers.warning(plan(real.site()))).isNull();
  }

  @Test
  void aHallThatFitsOnlyWithoutHeadersIsAtRisk() {
    Site site = Drill.hall(12).site();
    double timeS = requireNonNull(plan(site).timeS());
    Assessment tight =
        plan(
            site.withEvacuation(
                new Evacuation("a", "b", 1.07 * timeS + plan(site).doubtS(), null)));

    assertThat(tight.fits()).isTrue();
    assertThat(tight.atRisk()).isTrue();
    assertThat(Headers.warning(tight)).endsWith("does NOT fit");
    assertThat(Headers.warning(plan(site))).endsWith("still fits");
  }

  @Test
  void aLeaderForecastsWhatItsAgentsSayThatTheyPay() {
    World bare = Drill.hall(12, vm -> vm.withMemory(32L << 30));
    double statedS = forecastS(bare.withSite(bare.site().withAssumedMtu()), false);

    assertThat(statedS / forecastS(bare, false)).isBetween(1.07, 1.09);
    assertThat(forecastS(bare, true)).isCloseTo(statedS, withinPercentage(0.5));
  }

  private static double forecastS(World world, boolean realAgents) {
    List<Dispatcher> made = new ArrayList<>();
    Parts joining =
        Spoilt.agents(_ ->
            (method, args, passOn) -> {
              if (args.size() == 1
                  && args.getFirst() instanceof ToScheduler sent
                  && sent.hasJoin()) {
                var join = sent.getJoin().toBuilder().setAssumesMtu(realAgents);
                args.set(0, sent.toBuilder().setJoin(join).build());
              }
              return passOn.get();
            });
    var drill =
        new Drill(
            world,
            new Parts() {
              @Override
              public Dispatcher dispatcher(ClusterView cluster) {
                made.add(new WaveDispatcher(cluster));
                return made.getLast();
              }

              @Override
              public HostEffects agent(String host, HostEffects real) {
                return joining.agent(host, real);
              }
            });
    Ledger ledger = drill.evacuate().pass(2).ledger();
    assertThat(LedgerSnapshots.restore(LedgerSnapshots.take(ledger)).assumesMtu())
        .isEqualTo(realAgents);
    return made.getLast().outlook(0).remainingS();
  }

  private static double nightS(World world) {
    return new Drill(world).evacuate().finish().timeS();
  }

  private static Assessment plan(Site site) {
    return Assessment.of(Backlog.of(site, 0), Map.of(), Map.of());
  }
}
