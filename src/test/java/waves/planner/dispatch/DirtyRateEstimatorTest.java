package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.api.Directives.Sampling;
import waves.planner.model.Writes;

class DirtyRateEstimatorTest {
  private final Sampler sampler = new Sampler(new StillClusterView());
  private final DirtyRateEstimator estimator = sampler.of(StillClusterView.VM);
  private double nowS;

  private void sample(Writes truth, double atS) {
    estimator.sampledShort(
        DirtyRateEstimator.SHORT_S, truth.dirtyAfter(DirtyRateEstimator.SHORT_S), atS);
    if (estimator.needsLong) {
      estimator.sampledLong(DirtyRateEstimator.LONG_S, truth.dirtyAfter(DirtyRateEstimator.LONG_S));
    }
  }

  /**
   * Answers a short sample and all that follow from it, and returns their windows. Short ones are
   * 2% low, and the guest writes as {@code later} from halfway through any of over 10 s.
   */
  private List<Double> answer(Writes truth, Writes later) {
    List<Double> windows = new ArrayList<>();
    List<Sampling> orders = new ArrayList<>();
    sampler.refresh(estimator, -1, nowS);
    Writes writes = truth;
    for (sampler.tick(orders, false, nowS); !orders.isEmpty(); sampler.tick(orders, false, nowS)) {
      double windowS = orders.removeFirst().windowS();
      double half = writes.dirtyAfter(windowS / 2);
      writes = windowS > DirtyRateEstimator.LONG_S ? later : writes;
      double error = windowS <= DirtyRateEstimator.SHORT_S ? 0.98 : 1;
      nowS += windowS;
      sampler.sampled(estimator.vm, windowS, error * writes.dirtyAfter(half, windowS / 2), nowS);
      windows.add(windowS);
    }
    return windows;
  }

  @Test
  void aGuestThatWillWaitForMinutesIsSampledLongEnoughToShowASlowHotSet() {
    var truth = new Writes(40 * MB, 6 * GIB);
    assertThat(answer(truth, truth)).containsExactly(0.5, 10.0);
    assertThat(estimator.writes.hotBytes()).isGreaterThan(2 * truth.hotBytes());
    estimator.waitS = 600;
    assertThat(answer(truth, truth)).containsExactly(0.5, 50.0, 0.5);
    assertThat(estimator.writes.hotBytes()).isCloseTo(truth.hotBytes(), withPercentage(25));
    assertThat(answer(truth, truth)).containsExactly(0.5);
  }

  @ParameterizedTest
  @CsvSource({"40, 0.19, 8", "109, 1, 46", "300, 0.5, 30", "80, 0.4, 0"})
  void aThirdWindowTellsATailFromAHotSet(double hotMbS, double hotGib, double tailMbS) {
    var truth = new Writes(hotMbS * MB, hotGib * GIB, tailMbS * MB, (16 - hotGib) * GIB);
    assertThat(answer(truth, truth)).containsExactly(0.5, 10.0, 0.5, 30.0, 0.5);
    assertThat(estimator.measured).isTrue();
    assertThat(estimator.writes.dirtyAfter(120))
        .isCloseTo(truth.dirtyAfter(120), withPercentage(8));
    assertThat(answer(truth, truth)).containsExactly(0.5);
  }

  @Test
  void aHotSetThatFillsWithinTheShortWindowIsSampledMoreBriefly() {
    var truth = new Writes(3000 * MB, 0.2 * GIB);
    assertThat(answer(truth, truth)).startsWith(0.5, 10.0, 0.06);
    assertThat(estimator.writes.dirtyAfter(0.02))
        .isCloseTo(truth.dirtyAfter(0.02), withPercentage(4));
    assertThat(estimator.isNoisy()).isFalse();
    var quiet = new Writes(20 * MB, 0.2 * GIB);
    assertThat(answer(quiet, quiet)).containsExactly(0.06);
    assertThat(answer(quiet, quiet)).containsExactly(0.5);
  }

  @ParameterizedTest
  @CsvSource({"1.01, 1000", "1.06, 1060", "0.5, 500"})
  void aGuessStandsUntilSamplesDifferByMoreThanTheirError(double truth, double megabytesPerS) {
    var guessed =
        new DirtyRateEstimator(StillClusterView.VM.withGuesses(1000 * MB, null), new EmptyPages());
    for (int i = 0; i < 10; i++) {
      double bytes = new Writes(truth * 1000 * MB, 16 * GIB).dirtyAfter(0.5);
      guessed.sampledShort(0.5, bytes, i);
    }
    assertThat(guessed.writes.bytesPerS()).isCloseTo(megabytesPerS * MB, withPercentage(0.1));
  }

  @Test
  void aSpellThatEndsDuringSuchASampleHasItTakenAgain() {
    var quiet = new Writes(20 * MB, 2 * GIB);
    estimator.waitS = 600;
    assertThat(answer(new Writes(100 * MB, 2 * GIB), quiet))
        .containsExactly(0.5, 10.0, 0.5, 50.0, 0.5, 50.0, 0.5);
    assertThat(estimator.writes.hotBytes()).isCloseTo(quiet.hotBytes(), withPercentage(15));
  }

  @Test
  void aGuestInABusySpellIsNotLeftUnwatchedForLong() {
    var quiet = new Writes(20 * MB, 2 * GIB);
    var busy = new Writes(200 * MB, 2 * GIB);
    estimator.waitS = 600;
    answer(quiet, quiet);
    assertThat(answer(busy, busy)).containsExactly(0.5, 10.0);
  }

  @ParameterizedTest
  @CsvSource({"300, 16", "900, 1", "1500, 4", "100, 0.25"})
  void twoWindowsGiveTheRateAndTheHotSet(double megabytesPerS, double hotGib) {
    sample(new Writes(megabytesPerS * MB, hotGib * GIB), 0);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(megabytesPerS * MB, withPercentage(1));
    assertThat(estimator.writes.hotBytes()).isCloseTo(hotGib * GIB, withPercentage(1));
  }

  @Test
  void aPageOrTwoOfNoiseDoesNotMakeAQuietGuestsHotSetTiny() {
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 1.3 * MB, 0);
    estimator.sampledLong(DirtyRateEstimator.LONG_S, 20 * MB);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(2 * MB, withPercentage(1));
    assertThat(estimator.writes.hotBytes()).isEqualTo(16 * GIB);
  }

  @Test
  void samplesThatDifferByTheirNoiseAreAveragedAndAChangeIsNot() {
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 11 * MB, 0);
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 13 * MB, 20);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(24 * MB, withPercentage(1));
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 20 * MB, 40);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(40 * MB, withPercentage(1));
  }

  @Test
  void laterSamplesMendAHotSetThatWasSolvedFromALowFirstOne() {
    var truth = new Writes(17 * MB, 134 * MB);
    double shortBytes = truth.dirtyAfter(DirtyRateEstimator.SHORT_S);
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 0.8 * shortBytes, 0);
    estimator.sampledLong(DirtyRateEstimator.LONG_S, truth.dirtyAfter(DirtyRateEstimator.LONG_S));
    assertThat(estimator.writes.hotBytes()).isGreaterThan(1.25 * truth.hotBytes());
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 1.1 * shortBytes, 20);
    estimator.sampledShort(DirtyRateEstimator.SHORT_S, 1.1 * shortBytes, 40);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(truth.bytesPerS(), withPercentage(1));
    assertThat(estimator.writes.hotBytes()).isCloseTo(truth.hotBytes(), withPercentage(1));
  }

  @Test
  void aSlowDriftInTheRateIsFollowed() {
    for (int i = 0; i <= 200; i++) {
      sample(new Writes(Math.max(20, 60 - 0.25 * i) * MB, 16 * GIB), 20 * i);
    }
    assertThat(estimator.writes.bytesPerS()).isCloseTo(20 * MB, withPercentage(1));
  }

  @Test
  void aBurstIsToldFromTheQuietSpellBeforeIt() {
    sample(new Writes(20 * MB, 4 * GIB), 0);
    assertThat(estimator.isNoisy()).isFalse();
    sample(new Writes(400 * MB, 4 * GIB), 100);
    assertThat(estimator.isNoisy()).isTrue();
    assertThat(estimator.quiet().bytesPerS()).isCloseTo(20 * MB, withPercentage(3));
    assertThat(estimator.writes.hotBytes()).isCloseTo(4 * GIB, withPercentage(1));
  }

  @Test
  void aRoundUnderAThrottleCorrectsTheUnthrottledRate() {
    sample(new Writes(100 * MB, 16 * GIB), 0);
    estimator.copied(new Writes(500 * MB, 16 * GIB).dirtyAfter(2), 2, 0.5);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(1000 * MB, withPercentage(1));
  }

  @Test
  void aSampleTakenUnderAThrottleIsIgnored() {
    sample(new Writes(300 * MB, 16 * GIB), 0);
    estimator.throttledAtS = 50;
    sampler.sampled(estimator.vm, DirtyRateEstimator.SHORT_S, MB, 50.2);
    assertThat(estimator.writes.bytesPerS()).isCloseTo(300 * MB, withPercentage(1));
  }
}
