package waves.planner.room;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One link of 1,000 with tenants at 200. A VM crosses every two seconds. */
class ChatterMeterTest {
  private final ChatterMeter meter = new ChatterMeter(0);
  private double predicted;
  private double chatter;
  private double nowS;
  private int crossed;
  private boolean everRefuted;

  /** What each VM adds to the cut, as meshes of five cross one after the other. */
  private static double inMeshes(int vm) {
    return 8 - 4 * (vm % 5);
  }

  private void cross(
      int vms, IntToDoubleFunction listed, IntToDoubleFunction real, IntToDoubleFunction tenants) {
    for (int end = crossed + vms; crossed < end; crossed++) {
      sample(tenants.applyAsDouble(crossed));
      predicted += listed.applyAsDouble(crossed);
      chatter += real.applyAsDouble(crossed);
      meter.crossed(predicted, nowS + 0.1);
      sample(tenants.applyAsDouble(crossed + 1));
      everRefuted |= meter.refutesData(3);
    }
  }

  private void sample(double tenants) {
    nowS++;
    meter.sample(
        List.of(new ChatterMeter.LinkLoad(1000, nowS - 0.2, nowS, tenants + chatter)), nowS);
  }

  @Test
  void chatterThatNoDataListsIsMeasuredAndExpectedOfTheNextMoves() {
    cross(30, _ -> 0, _ -> 10, _ -> 200);
    assertThat(meter.unlistedBytesPerS()).isCloseTo(300, within(0.1));
    assertThat(meter.doubtBytesPerS(4)).isCloseTo(40, within(0.1));
    cross(20, _ -> 0, _ -> -10, _ -> 200);
    assertThat(meter.unlistedBytesPerS()).isCloseTo(100, within(0.1));
  }

  @Test
  void dataThatNamesTheWrongVmsIsRefutedWithinTenCrossings() {
    cross(10, ChatterMeterTest::inMeshes, _ -> 8, _ -> 200);
    assertThat(meter.refutesData(3)).isTrue();
  }

  @Test
  void aSurgeOfTenantsAtACrossingIsNotChatter() {
    cross(60, ChatterMeterTest::inMeshes, ChatterMeterTest::inMeshes, vm -> vm < 20 ? 200 : 700);
    assertThat(meter.unlistedBytesPerS()).isCloseTo(0, within(0.1));
    assertThat(meter.doubtBytesPerS(10)).isCloseTo(0, within(0.1));
    assertThat(everRefuted).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void rightDataIsNotRefutedUnderNoisyTenantsThatRise(int seed) {
    var random = new Random(seed);
    cross(
        1000,
        ChatterMeterTest::inMeshes,
        ChatterMeterTest::inMeshes,
        vm -> 200 + 0.3 * vm + random.nextGaussian(0, 5));
    assertThat(everRefuted).isFalse();
  }

  @Test
  void tenantsThatRoseAtEveryCrossingAreFoundOutByLoneCommits() {
    cross(20, _ -> 0, _ -> 0, vm -> 200 + 30 * vm);
    assertThat(meter.unlistedBytesPerS()).isCloseTo(600, within(0.1));
    assertThat(meter.isBorneOut()).isTrue();
    cross(2, _ -> 0, _ -> 0, _ -> 800);
    assertThat(meter.isBorneOut()).isFalse();
  }

  @Test
  void tenantsThatRiseSteadilyAreNotChatter() {
    for (int quiet = 0; quiet < 6; quiet++) {
      sample(200 + 5 * nowS);
    }
    cross(40, _ -> 0, _ -> 2, _ -> 200 + 5 * nowS);
    assertThat(meter.unlistedBytesPerS()).isCloseTo(80, within(0.1));
  }

  @Test
  void withNoCountersNoCommitIsWaitedForWithoutEnd() {
    meter.crossed(50, 0);
    meter.sample(List.of(), 100);
    assertThat(meter.hasSeenAll()).isFalse();
    meter.sample(List.of(), 200);
    assertThat(meter.hasSeenAll()).isTrue();
    assertThat(meter.doubtBytesPerS(1)).isZero();
  }

  @Test
  void otherDataExplainsTheChatterThatWasUnlisted() {
    cross(30, _ -> 0, _ -> 10, _ -> 200);
    meter.restart(290);
    assertThat(meter.unlistedBytesPerS()).isCloseTo(10, within(0.1));
    assertThat(meter.doubtBytesPerS(4)).isLessThan(10.1);
  }
}
