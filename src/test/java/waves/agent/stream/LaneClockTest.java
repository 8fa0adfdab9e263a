package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.Tuning;

/** One lane between two hosts whose clocks err, judged by true time. */
class LaneClockTest {
  private static final double RATE = 1e9;
  private static final int STEPS_A_SECOND = 4000;
  private static final int SECONDS = 30;
  private static final DoubleUnaryOperator TRUE = trueS -> trueS;

  /** Gains a quarter for two seconds of every five. */
  private static final DoubleUnaryOperator SPELLS =
      trueS -> trueS + 0.25 * (2 * Math.floor(trueS / 5) + Math.max(0, trueS % 5 - 3));

  private record Packet(int dueStep, double bytes, double sentAtS, double answeredAtS) {}

  /** The fullest second as a share of the rate and allowance, and the mean as one of the rate. */
  private record Carried(double fullest, double mean) {}

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 12", "1, 300", "20, 0", "20, 12", "20, 300", "100, 0", "100, 12"})
  void noSecondHoldsMoreThanItsLeaseAsEitherClockBeginsToGain(int roundTripMs, int stallMs) {
    assertThat(carry(SPELLS, TRUE, roundTripMs, stallMs).fullest()).isBetween(0.85, 1.0);
    assertThat(carry(TRUE, SPELLS, roundTripMs, stallMs).fullest()).isBetween(0.85, 1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 100})
  void aLaneCarriesItsWholeRateWhileOneClockIsTrueAndNeitherIsSlow(int roundTripMs) {
    assertThat(carry(TRUE, TRUE, roundTripMs, 0).mean()).isBetween(0.995, 1.0);
    assertThat(carry(SPELLS, TRUE, roundTripMs, 0).mean()).isBetween(0.99, 1.0);
    assertThat(carry(TRUE, SPELLS, roundTripMs, 0).mean()).isBetween(0.99, 1.0);
  }

  @Test
  @KnownBug(value = "fast-agent-clock-passes-budget", failsWith = "the fullest second")
  void noSecondHoldsMoreThanItsLeaseAsBothClocksBeginToGain() {
    assertThat(carry(SPELLS, SPELLS, 1, 0).fullest())
        .as("the fullest second")
        .isLessThanOrEqualTo(1);
  }

  @Test
  void aLeapOfEitherClockGivesNothingAndCostsNothing() {
    DoubleUnaryOperator leaps = trueS -> trueS + 60 * Math.floor(trueS / 7);
    for (Carried each : new Carried[] {carry(leaps, TRUE, 2, 0), carry(TRUE, leaps, 2, 0)}) {
      assertThat(each.fullest()).isLessThanOrEqualTo(1);
      assertThat(each.mean()).isGreaterThan(0.995);
    }
  }

  @Test
  void aDestinationWhoseClockStandsStillCostsAFifth() {
    assertThat(carry(TRUE, _ -> 7, 2, 0).mean()).isBetween(0.79, 0.81);
  }

  /** Each way has a little jitter, and stalls about once a second for up to {@code stallMs}. */
  private static Carried carry(
      DoubleUnaryOperator source, DoubleUnaryOperator destination, int roundTripMs, int stallMs) {
    var random = new Random(1);
    var pacer = new Pacer(Double.NEGATIVE_INFINITY, 1);
    double allowanceBytes = RATE * (roundTripMs / 1e3 + Tuning.LEAST_MARGIN_S);
    pacer.roundTrip().measured(roundTripMs / 1e3, 0);
    pacer.renew(new Lease(RATE, allowanceBytes, Double.POSITIVE_INFINITY), 0);
    var frames = new ArrayDeque<Packet>();
    var acks = new ArrayDeque<Packet>();
    double[] landedBytes = new double[SECONDS * STEPS_A_SECOND + 1];
    double fullestBytes = 0;
    for (int step = 1; step < landedBytes.length; step++) {
      double trueS = (double) step / STEPS_A_SECOND;
      double nowS = source.applyAsDouble(trueS);
      landedBytes[step] = landedBytes[step - 1];
      while (!frames.isEmpty() && frames.element().dueStep() <= step) {
        Packet frame = frames.remove();
        landedBytes[step] += frame.bytes();
        int dueStep = step + delaySteps(random, roundTripMs, stallMs);
        acks.add(
            new Packet(dueStep, frame.bytes(), frame.sentAtS(), destination.applyAsDouble(trueS)));
      }
      while (!acks.isEmpty() && acks.element().dueStep() <= step) {
        Packet ack = acks.remove();
        pacer.confirm(ack.answeredAtS(), nowS - ack.sentAtS(), nowS);
        pacer.settle(ack.bytes(), nowS);
      }
      for (double bytes = pacer.marginBytes() / 2; pacer.tokens(nowS) >= bytes; ) {
        pacer.spend(bytes);
        frames.add(new Packet(step + delaySteps(random, roundTripMs, stallMs), bytes, nowS, 0));
      }
      double beforeBytes = landedBytes[Math.max(0, step - STEPS_A_SECOND)];
      fullestBytes = Math.max(fullestBytes, landedBytes[step] - beforeBytes);
    }
    return new Carried(fullestBytes / (RATE + allowanceBytes), pacer.spentBytes() / RATE / SECONDS);
  }

  private static int delaySteps(Random random, int roundTripMs, int stallMs) {
    double lateMs = random.nextDouble() * (random.nextInt(400) == 0 ? stallMs : 1);
    return (int) ((roundTripMs / 2.0 + lateMs) * STEPS_A_SECOND / 1e3);
  }
}
