package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.world.World;

/** Generated halls with a slow destination that must be kept busy nearly all night. */
class CriticalHostTest {
  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "84033, 1.03, behind a rack that other moves keep full",
    "86072, 1.12, while a member of a large group rests on it"
  })
  void theHostIsFed(long seed, double mostOverForecast, String how) {
    World world = ExactBench.hall(seed);
    assertThat(ForecastBench.simulate(world).timeS())
        .as(how)
        .isLessThan(mostOverForecast * ForecastBench.plan(world).forecast().timeS());
  }
}
