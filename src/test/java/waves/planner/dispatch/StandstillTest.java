package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandstillTest {
  private final Standstill standstill = new Standstill();

  /** The first of ten minutes' seconds in which the work counts as stalled, or -1. */
  private int firstStalledS(boolean working, IntToDoubleFunction leftS) {
    return IntStream.range(0, 600)
        .filter(atS -> standstill.review(working, leftS.applyAsDouble(atS), atS) != null)
        .findFirst()
        .orElse(-1);
  }

  @Test
  void anEndThatAlwaysLiesAsFarAheadIsAStallUntilAVmLands() {
    assertThat(firstStalledS(true, atS -> 20 + atS % 3)).isEqualTo(60);
    standstill.landed();
    assertThat(standstill.review(true, 20, 61)).isNull();
  }

  @Test
  void aLongCopyIsNoStallThoughItIsSlowAndItsForecastOnceRises() {
    assertThat(firstStalledS(true, atS -> (atS < 100 ? 900 : 2000) - atS / 4.0)).isEqualTo(-1);
  }

  @Test
  void aNewPlansMomentWithNoForecastDoesNotHideAStall() {
    assertThat(firstStalledS(true, atS -> atS % 30 == 29 ? Double.POSITIVE_INFINITY : 10))
        .isEqualTo(60);
  }

  @Test
  void workThatIsHeldIsNoStall() {
    assertThat(firstStalledS(false, _ -> 20)).isEqualTo(-1);
  }

  @Test
  void copiesThatRestBetweenTheirTriesAreStalledAllTheSame() {
    for (int s = 0; s < 60; s++) {
      assertThat(standstill.review(s % 20 < 10, 8, s)).isNull();
    }
    for (int s = 60; s < 100; s++) {
      assertThat(standstill.review(s % 20 < 10, 8, s)).contains("no VM has landed");
    }
  }

  @Test
  void aLongerRestEndsTheStallAndItsMinuteBeginsAnew() {
    for (int s = 0; s < 80; s++) {
      var _ = standstill.review(s < 62, 8, s);
    }

    assertThat(standstill.review(false, 8, 80)).isNull();
    assertThat(standstill.review(true, 8, 81)).isNull();
  }
}
