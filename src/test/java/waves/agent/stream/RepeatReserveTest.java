package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.Tuning;

/** One lane whose kernel may send each byte again, from a round trip after it until its answer. */
class RepeatReserveTest {
  private static final int STEPS_A_SECOND = 4000;
  private static final int STEPS = 60 * STEPS_A_SECOND;

  private record Frame(int answerStep, double bytes) {}

  /** The fullest second as a share of the rate and allowance, and the mean as one of the rate. */
  private record Carried(double fullest, double mean) {}

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 12", "1, 100", "10, 12", "30, 0", "30, 12", "30, 100"})
  void aSecondHoldsEveryUnansweredByteTwice(int roundTripMs, int stallMs) {
    assertThat(carry(true, 1e9, roundTripMs, stallMs).fullest()).isLessThanOrEqualTo(1 + 1e-9);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void withoutTheReserveItDoesNot(int roundTripMs) {
    assertThat(carry(false, 1e9, roundTripMs, 12).fullest()).isGreaterThan(1.001);
  }

  @ParameterizedTest
  @CsvSource({"1e9, 1, 0", "1e9, 30, 0", "1e9, 1, 12", "1e9, 30, 12", "8e4, 1, 0", "8e4, 30, 0"})
  void theReserveCostsUnderAHundredthOfTheRate(double bytesPerS, int roundTripMs, int stallMs) {
    assertThat(carry(true, bytesPerS, roundTripMs, stallMs).mean())
        .isGreaterThan(0.99 * carry(false, bytesPerS, roundTripMs, stallMs).mean());
  }

  /** Answers have a little jitter, and stall about once a second for up to {@code stallMs}. */
  private static Carried carry(boolean reserves, double bytesPerS, int roundTripMs, int stallMs) {
    var random = new Random(1);
    var pacer = new Pacer(Double.NEGATIVE_INFINITY, 1);
    if (reserves) {
      pacer.expectRetransmissions();
    }
    int tripSteps = roundTripMs * STEPS_A_SECOND / 1000;
    double marginBytes =
        Math.max(Tuning.LEAST_REAL_ALLOWANCE_BYTES, bytesPerS * Tuning.LEAST_MARGIN_S);
    double allowanceBytes = bytesPerS * roundTripMs / 1e3 + marginBytes;
    pacer.roundTrip().measured(roundTripMs / 1e3, 0);
    pacer.renew(new Lease(bytesPerS, allowanceBytes, Double.POSITIVE_INFINITY), 0);
    var frames = new ArrayDeque<Frame>();
    double[] spent = new double[STEPS];
    double[] answered = new double[STEPS];
    double fullestBytes = 0;
    for (int step = 1; step < STEPS; step++) {
      double nowS = (double) step / STEPS_A_SECOND;
      answered[step] = answered[step - 1];
      while (!frames.isEmpty() && frames.element().answerStep() <= step) {
        answered[step] += frames.element().bytes();
        pacer.settle(frames.remove().bytes(), nowS);
      }
      for (double bytes = marginBytes / 2; pacer.tokens(nowS) >= bytes; ) {
        pacer.spend(bytes);
        double lateMs = random.nextDouble() * (random.nextInt(400) == 0 ? stallMs : 1);
        frames.add(new Frame(step + tripSteps + (int) (lateMs * STEPS_A_SECOND / 1e3), bytes));
      }
      spent[step] = pacer.spentBytes();
      double repeatedBytes = Math.max(0, spent[Math.max(0, step - tripSteps)] - answered[step]);
      double beforeBytes = answered[Math.max(0, step - STEPS_A_SECOND)];
      fullestBytes = Math.max(fullestBytes, spent[step] + repeatedBytes - beforeBytes);
    }
    double mean = pacer.spentBytes() / bytesPerS * STEPS_A_SECOND / STEPS;
    return new Carried(fullestBytes / (bytesPerS + allowanceBytes), mean);
  }
}
