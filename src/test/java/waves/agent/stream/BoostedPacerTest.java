package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;

/** What a leader that overbooks a link counts on from each lane's bucket. */
class BoostedPacerTest {
  private static final double STEP_S = 0.001;
  private static final double FAST_BYTES_PER_S = 1e9;

  private final Pacer pacer = new Pacer(Double.NEGATIVE_INFINITY, 1);

  private static Lease boosted(long allowanceBytes, double boostUntilS, double untilS) {
    return Lease.of(
        Lane.newBuilder()
            .setBytesPerS(500)
            .setBoostBytesPerS(1000)
            .setBoostUntilS(boostUntilS)
            .setAllowanceBytes(allowanceBytes)
            .build(),
        untilS);
  }

  @Test
  void aBoostEndsOnTimeThoughTheAgentIsFrozen() {
    pacer.renew(boosted(1000, 0.1, 1.5), 0);
    assertThat(pacer.tokens(0.5)).isCloseTo(100 + 200, within(1e-6));
  }

  @Test
  void aBoostThatArrivesLateGivesOnlyWhatIsLeftOfIt() {
    pacer.renew(boosted(1000, 0.1, 1.5), 0.2);
    assertThat(pacer.tokens(0.4)).isCloseTo(100, within(1e-6));
  }

  @Test
  void noBoostReachesIntoTheEndOfItsLease() {
    pacer.renew(boosted(2000, 5, 1.5), 0);
    assertThat(pacer.tokens(1.4)).isCloseTo(900 + 250, within(1e-6));
  }

  /** The source's clock is so far ahead of true time, which the destination's keeps. */
  private double sendUntil(double fromS, double toS, DoubleUnaryOperator aheadS) {
    double beforeBytes = pacer.spentBytes();
    for (double trueS = fromS; trueS < toS; trueS += STEP_S) {
      double nowS = trueS + aheadS.applyAsDouble(trueS);
      pacer.renew(fast(nowS), nowS);
      pacer.spend(pacer.tokens(nowS));
      pacer.confirm(trueS, STEP_S, nowS);
      pacer.settle(pacer.unansweredBytes(), nowS);
    }
    return (pacer.spentBytes() - beforeBytes) / FAST_BYTES_PER_S;
  }

  private static Lease fast(double nowS) {
    var base = new Lease.Base(FAST_BYTES_PER_S / 2, nowS + 0.1);
    return new Lease(FAST_BYTES_PER_S, 0.05 * FAST_BYTES_PER_S, nowS + 1.5, base);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.015, 0.1, 0.3})
  void aLeapOfItsClockEarnsNoMoreThanAFrame(double leapS) {
    sendUntil(0, 1, _ -> 0);
    assertThat(sendUntil(1, 1.1, _ -> leapS)).isBetween(0.098, 0.106);
    assertThat(pacer.read(0, 1.1 + leapS).getClockGainS()).isGreaterThan(leapS - 0.006);
  }

  @Test
  void aFreezeIsMadeUpForOnceTheDestinationConfirmsIt() {
    sendUntil(0, 1, _ -> 0);
    assertThat(sendUntil(1.04, 1.1, _ -> 0)).isCloseTo(0.1, within(0.003));
    assertThat(pacer.read(0, 1.1).getClockGainS()).isCloseTo(0, within(0.001));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 3})
  void aReadingSaysWhatItsClockHasGainedOnTheDestinations(double ageS) {
    sendUntil(0, ageS, trueS -> 0.1 * trueS);
    assertThat(pacer.read(0, 1.1 * ageS).getClockGainS()).isBetween(0.118, 0.135);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aLaneSendsNoMoreThanItsLastReadingAndItsRatesSince(long seed) {
    var random = new Random(seed);
    long allowanceBytes = 5L + random.nextInt(50);
    double boostUntilS = 0;
    double mostBytes = 0;
    boolean isFrozen = false;
    boolean isAnswered = true;
    for (int step = 0; step < 5000; step++) {
      double nowS = step * STEP_S;
      isFrozen = step > 0 && (random.nextInt(30) == 0 ? random.nextInt(4) == 0 : isFrozen);
      isAnswered = random.nextInt(30) == 0 ? random.nextInt(4) > 0 : isAnswered;
      if (!isFrozen) {
        if (isAnswered) {
          pacer.confirm(nowS, 0.06, nowS);
          pacer.settle(pacer.unansweredBytes(), nowS);
        }
        pacer.spend(pacer.tokens(nowS));
        assertThat(pacer.spentBytes()).isLessThanOrEqualTo(mostBytes + 1e-6);
        assertThat(pacer.tokens(nowS) + pacer.unansweredBytes()).isLessThan(allowanceBytes + 1e-6);
        if (step % 20 == 0) {
          LaneReading.Builder reading = pacer.read(0, nowS);
          mostBytes = reading.getAnsweredBytes() + reading.getExposedBytes();
          boostUntilS = nowS + STEP_S * random.nextInt(60);
          pacer.renew(boosted(allowanceBytes, boostUntilS, nowS + 1.5), nowS);
        }
      }
      mostBytes += STEP_S * (nowS < boostUntilS - STEP_S / 2 ? 1000 : 500);
    }
    assertThat(pacer.spentBytes()).isGreaterThan(1500);
  }
}
