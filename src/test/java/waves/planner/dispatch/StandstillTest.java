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
  void workThatIsHeldIsNoStall() {
    assertThat(firstStalledS(false, _ -> 20)).isEqualTo(-1);
  }
}
