package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.Tuning;

class PacerTest {
  private static final double STEP_S = 0.001;
  private static final int STEPS_A_SECOND = 1000;

  private final Pacer pacer = new Pacer(Double.NEGATIVE_INFINITY, 1);

  @Test
  void startsEmptyAndGainsNothingBetweenLeases() {
    pacer.renew(new Lease(100, 1000, 51), 50);
    assertThat(pacer.tokens(50)).isZero();
    assertThat(pacer.waitS(50, 50)).isEqualTo(0.5);
    assertThat(pacer.tokens(51)).isZero();
    assertThat(pacer.waitS(0, 51)).isInfinite();

    pacer.renew(new Lease(100, 1000, 61), 60);
    assertThat(pacer.tokens(60)).isEqualTo(100);
  }

  @Test
  void holdsWhatIsUnacknowledgedWhenTheAllowanceIsCut() {
    pacer.renew(new Lease(1000, 1000, 10), 0);
    pacer.spend(pacer.tokens(2));
    pacer.renew(new Lease(1000, 100, 10), 2);
    assertThat(pacer.heldBytes()).isEqualTo(1000);
    assertThat(pacer.tokens(5)).isZero();

    pacer.settle(1000, 5);
    assertThat(pacer.heldBytes()).isEqualTo(100);
    assertThat(pacer.tokens(5)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateAnswersAreBlamedOnlyWhileThereIsMoreToSend(boolean hungry) {
    pacer.renew(new Lease(1000, 100, 10), 0);
    pacer.spend(pacer.tokens(1));
    pacer.setHungry(hungry, 1);
    pacer.settle(100, 2);

    assertThat(pacer.forgoneForAnswersBytes()).isEqualTo(hungry ? 0 : 1000);
  }

  @Test
  void retransmissionsArePaidForBeforeAnythingMoreGoes() {
    pacer.renew(new Lease(100, 1000, 10), 0);
    pacer.owe(150);
    assertThat(pacer.tokens(1)).isZero();
    assertThat(pacer.waitS(50, 1)).isEqualTo(1);
    assertThat(pacer.tokens(2)).isEqualTo(50);
    assertThat(pacer.spentBytes()).isEqualTo(150);
    assertThat(pacer.unansweredBytes()).isZero();
  }

  @Test
  void aSecondHoldsTheRetransmissionsAtItsEndToo() {
    pacer.expectRetransmissions();
    pacer.renew(new Lease(1000, 100, 10), 0);
    for (int step = 0; step <= 10; step++) {
      pacer.settle(pacer.unansweredBytes(), 1 + 0.1 * Math.max(0, step - 1));
      pacer.spend(pacer.tokens(1 + 0.1 * step));
    }

    // The kernel sends all that is unanswered once more.
    assertThat(pacer.spentBytes() + pacer.unansweredBytes())
        .as("the second's bytes")
        .isLessThanOrEqualTo(1101);
  }

  /** The simulator's lanes count on this. */
  @ParameterizedTest
  @ValueSource(doubles = {0.005, 0.012, 0.028})
  void afterACutItMakesUpForAShortStallAndSavesNoSecondMargin(double marginS) {
    double rate = 1e9;
    double roundTripS = 0.044;
    pacer.roundTrip().measured(roundTripS, 0);
    pacer.renew(new Lease(rate, rate * (roundTripS + marginS), 10), 0);
    for (int step = 0; step <= 800; step++) {
      pacer.spend(pacer.tokens(step * STEP_S));
    }
    pacer.settle(pacer.unansweredBytes(), 0.8);
    assertThat(pacer.tokens(0.8) / rate)
        .isLessThanOrEqualTo(Math.max(0, Tuning.MOST_BURST_S - marginS) + 1e-9);
  }

  /** Sends all that it may at each step, and has it acknowledged at the next. */
  private void flow(double fromS, double toS) {
    for (double nowS = fromS; nowS < toS; nowS += STEP_S) {
      double bytes = pacer.tokens(nowS);
      pacer.spend(bytes);
      pacer.settle(bytes, nowS + STEP_S);
    }
  }

  /** Frames of half a margin, each answered one round trip after it is sent. */
  @ParameterizedTest
  @ValueSource(ints = {2, 10, 30, 50})
  void aRoundTripAndAMarginCarryTheWholeRateInShortBursts(int roundTripSteps) {
    double rate = 1e9;
    double roundTripS = roundTripSteps * STEP_S;
    pacer.roundTrip().measured(roundTripS, 0);
    pacer.renew(new Lease(rate, rate * (roundTripS + Tuning.LEAST_MARGIN_S), 100), 0);
    double frameBytes = pacer.marginBytes() / 2;
    double[] sent = new double[5 * STEPS_A_SECOND];
    for (int step = 0; step < sent.length; step++) {
      double nowS = step * STEP_S;
      pacer.settle(step < roundTripSteps ? 0 : sent[step - roundTripSteps], nowS);
      sent[step] = pacer.tokens(nowS) >= frameBytes ? pacer.tokens(nowS) : 0;
      pacer.spend(sent[step]);
    }
    assertThat(pacer.spentBytes()).isCloseTo(5 * rate, withinPercentage(0.2));

    pacer.settle(
        pacer.spentBytes() - Arrays.stream(sent, 0, sent.length - roundTripSteps).sum(), 5);
    assertThat(pacer.tokens(6)).as("after an idle second").isLessThan(Tuning.MOST_BURST_S * rate);
  }

  @Test
  void makesUpForStalls() {
    pacer.renew(new Lease(1000, 5, 100), 0);
    for (int i = 0; i < 20; i++) {
      flow(0.37 * i + 0.015, 0.37 * (i + 1));
    }
    assertThat(pacer.spentBytes()).isCloseTo(7400, within(20.0));
  }

  @Test
  void owesItsRateForAsLongAsItHasJustMadeUp() {
    pacer.renew(new Lease(1000, 5, 100), 0);
    flow(0.015, 0.5);
    pacer.renew(Lease.NONE, 0.5);
    assertThat(pacer.owedUntilS()).isCloseTo(0.509, within(0.002));

    var next = new Pacer(pacer.owedUntilS(), 1);
    next.renew(new Lease(1000, 5, 100), 0.501);
    assertThat(next.tokens(0.506)).isZero();
    assertThat(next.waitS(1, 0.506)).isCloseTo(0.004, within(0.002));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.025, 0.5, 1.2, 60})
  void aLeapOfTheClockPaysNoDebt(double leapS) {
    pacer.renew(new Lease(1000, 5, 100), 0);
    flow(0.015, 0.5);
    // Until a true second after the stall ended.
    flow(0.5 + leapS, 1.015 + leapS);
    assertThat(pacer.spentBytes()).isBetween(990.0, 1005.0);
  }

  @Test
  void owesNothingAfterAnEvenFlow() {
    pacer.renew(new Lease(1000, 5, 100), 0);
    flow(0, 0.5);
    pacer.renew(Lease.NONE, 0.5);
    assertThat(pacer.owedUntilS()).isNegative();
  }

  /**
   * A byte may land at any time from its sending to its ack. The leader holds a rate until the
   * lease ends, or until the lane has taken a lower one and owes nothing.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whatCanLandInAnySecondIsWithinTheHeldRateAndTheAllowance(int seed) {
    Random random = new Random(seed);
    int steps = 200 * STEPS_A_SECOND;
    double[] spent = new double[steps];
    double[] settledBefore = new double[steps];
    double[] allowed = new double[steps];
    double[] heldBefore = new double[steps + 1];
    Lease lease = Lease.NONE;
    pacer.roundTrip().measured(0.002 * (seed / 2), 0);
    double heldBytesPerS = 0;
    double settled = 0;
    int acksAt = 0;
    int sendsAt = 0;
    for (int step = 0; step < steps; step++) {
      double nowS = step * STEP_S;
      settledBefore[step] = settled;
      allowed[step] = pacer.heldBytes();
      if (random.nextInt(50 * seed) == 0) {
        lease = next(lease, random, step);
        pacer.renew(lease, nowS);
        allowed[step] = Math.max(allowed[step], pacer.heldBytes());
      }
      double leasedBytesPerS = nowS < lease.untilS() ? lease.bytesPerS() : 0;
      heldBytesPerS = Math.max(leasedBytesPerS, nowS < pacer.owedUntilS() ? heldBytesPerS : 0);
      heldBefore[step + 1] = heldBefore[step] + heldBytesPerS * STEP_S;
      if (step >= acksAt) {
        pacer.settle(pacer.spentBytes() - settled, nowS);
        settled = pacer.spentBytes();
        acksAt = step + delay(random);
      }
      if (step >= sendsAt) {
        pacer.spend(pacer.tokens(nowS));
        sendsAt = step + delay(random);
      }
      spent[step] = pacer.spentBytes();
    }
    double mostOver = Double.NEGATIVE_INFINITY;
    for (int from = 0, to = STEPS_A_SECOND; to < steps; from++, to++) {
      double limit = heldBefore[to] - heldBefore[from] + allowed[from];
      mostOver = Math.max(mostOver, spent[to] - settledBefore[from] - limit);
    }
    assertThat(mostOver).isLessThan(1e-6);
    assertThat(spent[steps - 1]).isBetween(0.5 * heldBefore[steps], heldBefore[steps]);
  }

  @Test
  void whatLandsInAnyIntervalIsWithinTheRateAndOneBurst() {
    double rate = 1000;
    Random random = new Random(1);
    pacer.renew(new Lease(rate, 5, Double.POSITIVE_INFINITY), 0);
    double nowS = 0;
    double landed = 0;
    double leastSurplus = 0;
    for (int step = 0; step < 100_000; step++) {
      nowS += random.nextExponential() * (random.nextInt(100) == 0 ? 0.1 : 0.0005);
      leastSurplus = Math.min(leastSurplus, landed - rate * nowS);
      pacer.spend(pacer.tokens(nowS) * random.nextDouble());
      if (random.nextInt(4) == 0) {
        double more = (pacer.spentBytes() - landed) * random.nextDouble();
        landed += more;
        pacer.settle(more, nowS);
      }
      assertThat(landed - rate * nowS - leastSurplus).isLessThan(Tuning.MOST_BURST_S * rate + 1e-6);
    }
    assertThat(landed).isGreaterThan(0.1 * rate * nowS);
  }

  /** Mostly a prolongation. Some leases are too short to be renewed in time. */
  private static Lease next(Lease last, Random random, int step) {
    double untilS = (step + (random.nextInt(10) == 0 ? random.nextInt(60) : 1500)) * STEP_S;
    return switch (random.nextInt(8)) {
      case 0 -> new Lease(0, last.allowanceBytes(), untilS);
      case 1, 2 -> new Lease(random.nextDouble(1000), last.allowanceBytes(), untilS);
      case 3 -> new Lease(last.bytesPerS(), random.nextDouble(3, 15), untilS);
      default -> new Lease(last.bytesPerS(), last.allowanceBytes(), untilS);
    };
  }

  /** In steps: mostly one, often a stall, and now and then a cut. */
  private static int delay(Random random) {
    int draw = random.nextInt(5000);
    return 1 + (draw == 0 ? random.nextInt(2000) : draw < 25 ? random.nextInt(40) : 0);
  }
}
