package waves.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.Hall;
import waves.planner.model.Encoding;
import waves.planner.model.Price;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.Link;
import waves.site.Vm;

class CostModelTest {
  private static final Vm VM = Hall.vm("vm", "a0", 16, 2, "", "");
  private static final WireRate RATE = new WireRate(1000 * MB);

  private static CostModel atMtu(int mtu) {
    return new CostModel(Hall.LIMITS, Encoding.of(new Link("link", "a", "b", 1, mtu)), 0);
  }

  /** A frame of 65,000 bytes is 65,096 in TLS. Each packet adds 110, as does the reply's. */
  @ParameterizedTest
  @CsvSource({"0, 65096", "1500, 70266", "9000, 66086"})
  void anIdleGuestCostsItsMemoryInFrames(int mtu, double frameBytes) {
    Price price = atMtu(mtu).price(RemainingPreCopy.of(VM, Writes.IDLE), RATE);
    assertThat(price.memory().bytes()).isEqualTo(16 * GIB);
    assertThat(price.wire().bytes()).isCloseTo(16 * GIB * frameBytes / 65_000, within(1.0));
    assertThat(price.timeS()).isCloseTo(price.wire().bytes() / RATE.bytesPerS(), within(1e-9));
  }

  @Test
  void writesAreComparedWithWhatHeadersLeaveOfTheRate() {
    RemainingPreCopy copy =
        RemainingPreCopy.of(VM.withLimits(0.3, 0), new Writes(920 * MB, 16 * GIB));
    assertThat(atMtu(0).price(copy, RATE).converges()).isTrue();
    Price price = atMtu(1500).price(copy, RATE);
    assertThat(price.converges()).isFalse();
    var enough = new WireRate(1.001 * price.leastRate().bytesPerS());
    assertThat(atMtu(1500).price(copy, enough).converges()).isTrue();
  }

  @Test
  void onlyAGuestThatWouldNotConvergeIsThrottledAndOnlyAfterRoundOne() {
    assertThat(
            atMtu(0).price(RemainingPreCopy.of(VM, new Writes(900 * MB, 4 * GIB)), RATE).throttle())
        .isZero();
    Price price = atMtu(0).price(RemainingPreCopy.of(VM, new Writes(3000 * MB, 4 * GIB)), RATE);
    assertThat(price.converges()).isTrue();
    assertThat(price.throttle()).isBetween(0.9, 0.99);
    assertThat(price.memory().bytes()).isBetween(20 * GIB, 21 * GIB);
    assertThat(price.throttleS()).isBetween(4.0, 5.5);
  }

  @Test
  void aTailIsResentThoughTheHotSetIsSmall() {
    var writes = new Writes(40 * MB, 100 * MB, 10 * MB, 15 * GIB);
    Price price = atMtu(0).price(RemainingPreCopy.of(VM, writes), RATE);
    assertThat(price.memory().bytes() - 16 * GIB)
        .isCloseTo((100 + 171) * MB / (1 - 0.05), withinPercentage(2));
  }

  @Test
  void withNoRateNothingEnds() {
    Price price = atMtu(0).price(RemainingPreCopy.of(VM, new Writes(MB, GIB)), new WireRate(0));
    assertThat(price.converges()).isFalse();
    assertThat(price.timeS()).isInfinite();
  }

  @ParameterizedTest
  @CsvSource({
    "40, 0.2, 8, 1",
    "40, 0.2, 8, 30",
    "1500, 0.05, 0.1, 5",
    "5, 4, 300, 100",
    "0, 0, 20, 9"
  })
  void aTailGoesOnGrowingWhereverAWaitIsCutInTwo(
      double hotMbS, double hotGib, double tailMbS, double firstS) {
    var writes = new Writes(hotMbS * MB, hotGib * GIB, tailMbS * MB, 12 * GIB);
    double dirty = writes.dirtyAfter(firstS);
    assertThat(writes.dirtyAfter(dirty, 20))
        .isCloseTo(writes.dirtyAfter(firstS + 20), withinPercentage(1));
    assertThat(writes.growthBytesPerS(dirty))
        .isCloseTo(
            (writes.dirtyAfter(firstS + 1e-3) - dirty) / 1e-3, within(0.01 * writes.bytesPerS()));
  }
}
