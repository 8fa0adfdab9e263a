package waves.planner.room;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.room.ChatterMeter.LinkLoad;

/** Links of 25 and 10, whose tenants begin at 4 and 2. A VM crosses every second. */
class CommonRiseTest {
  private static double unlisted(
      double inherited,
      IntToDoubleFunction north,
      IntToDoubleFunction south,
      IntToDoubleFunction chatter) {
    var meter = new ChatterMeter(inherited);
    for (int atS = 0; atS <= 20; atS++) {
      double share = chatter.applyAsDouble(atS) / 35;
      meter.sample(
          List.of(
              new LinkLoad(25, atS - 0.2, atS, north.applyAsDouble(atS) + 25 * share),
              new LinkLoad(10, atS - 0.2, atS, south.applyAsDouble(atS) + 10 * share)),
          atS);
      meter.crossed(0, atS + 0.1);
    }
    return meter.unlistedBytesPerS();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "0.86, 0, 1", "0.86, 2, 3", "0.86, 10, 4", "0, 2, 16"})
  void tenantsThatRiseOnOneLinkAreNotChatter(double inherited, int fromS, double overS) {
    IntToDoubleFunction north = atS -> 4 + 8 * Math.clamp((atS - fromS) / overS, 0, 1);
    assertThat(unlisted(inherited, north, _ -> 2, _ -> inherited))
        .isCloseTo(inherited, within(0.01));
  }

  @Test
  void chatterIsFoundBesideTenantsThatRiseOnOneLink() {
    assertThat(unlisted(0, atS -> 4 + 0.4 * atS, _ -> 2, atS -> 0.5 * atS))
        .isCloseTo(10, within(0.01));
  }

  @Test
  void tenantsThatLeaveOneLinkDoNotHideTheChatterThatFollows() {
    assertThat(unlisted(0, _ -> 4, atS -> atS < 10 ? 2 : 0, atS -> 0.5 * atS))
        .isGreaterThanOrEqualTo(7.9);
  }
}
