package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostRateTest {
  private static final double LISTED = 2500;
  private static final double STREAM = 100;

  private double leased;
  private double nowS;
  private boolean standsOut = true;
  private final HostRate host = new HostRate(LISTED, STREAM, new StreamCeiling(), () -> leased);

  /** Leases it whole streams up to its limit, and returns the least that it was leased. */
  private double run(double forS, DoubleUnaryOperator carriedOf) {
    double least = LISTED;
    for (double endS = nowS + forS; nowS < endS; nowS += 0.25) {
      leased = STREAM * Math.clamp(Math.floor(host.limitBytesPerS() / STREAM), 1, 10);
      least = Math.min(least, leased);
      host.note(leased, leased - carriedOf.applyAsDouble(leased), nowS);
      host.review(true, standsOut, nowS + 0.2);
    }
    return least;
  }

  @ParameterizedTest
  @ValueSource(doubles = {130, 450})
  void staysNearWhatTheHostCarriesAndRecovers(double most) {
    run(1, offered -> Math.min(offered, most));
    assertThat(host.limitBytesPerS()).isCloseTo(most, withinPercentage(1));
    assertThat(run(60, offered -> Math.min(offered, most))).isGreaterThan(most - STREAM);
    run(10, offered -> offered);
    assertThat(leased).isEqualTo(10 * STREAM);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 0.85, 0.93})
  void aPathThatLosesAShareOfAnyLeaseDoesNotWearTheLimitDown(double share) {
    var random = new Random(1);
    double sum = 0;
    for (int second = 0; second < 300; second++) {
      sum += run(1, offered -> offered * (share + random.nextDouble(-0.07, 0.07)));
      assertThat(host.isSlow()).isFalse();
    }
    assertThat(sum / 300).isGreaterThan(7 * STREAM);
  }

  @Test
  void aCutThatLeavesTheHostLosingTheSameShareIsUndone() {
    run(0.5, offered -> 0.75 * offered);
    assertThat(host.limitBytesPerS()).isEqualTo(750);
    run(0.5, offered -> 0.75 * offered);
    assertThat(run(9, offered -> 0.75 * offered)).isEqualTo(10 * STREAM);
  }

  @Test
  void aHostThatLosesAShareOfAnyLeaseIsStillLimitedToWhatItCanTake() {
    run(3, offered -> 0.75 * Math.min(offered, 400));
    assertThat(host.limitBytesPerS()).isBetween(300.0, 500.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 3})
  void aBadSpellNamesNoHostAndLeavesNoLimit(double spellS) {
    run(spellS, offered -> Math.min(offered, 450));
    assertThat(host.isSlow()).isFalse();
    run(10, offered -> offered);
    assertThat(host.limitBytesPerS()).isInfinite();
  }

  @Test
  void aHostIsSlowOnceItsStepsUpFailAndUntilItCarriesMore() {
    run(20, offered -> Math.min(offered, 450));
    assertThat(host.isSlow()).isTrue();
    run(10, offered -> Math.min(offered, 850));
    assertThat(host.isSlow()).isFalse();
  }

  @Test
  void aShortfallThatMostHostsShareNamesNone() {
    standsOut = false;
    run(60, offered -> Math.min(offered, 450));
    assertThat(host.limitBytesPerS()).isLessThan(700);
    assertThat(host.isSlow()).isFalse();
  }

  @Test
  void aSlowHostOnAnIdleMachineIsNamed() {
    assertThat(isNamedWhileLosing(0)).isTrue();
  }

  @Test
  void soIsOneThatAlsoLosesALittleOfAnyLease() {
    assertThat(isNamedWhileLosing(0.06)).as("it is named").isTrue();
  }

  private boolean isNamedWhileLosing(double share) {
    for (int report = 0; report < 400 && !host.isSlow(); report++) {
      leased = Math.min(STREAM, host.limitBytesPerS());
      host.note(leased, leased - Math.min((1 - share) * leased, 0.3 * STREAM), report / 4.0);
      var _ = host.review(true, true, report / 4.0 + 0.2);
    }
    return host.isSlow();
  }
}
