package waves.planner.dispatch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import waves.planner.dispatch.Retries.Cause;
import waves.site.Vm;

class RetriesTest {
  private static final List<Vm> UNIT =
      List.of(new Vm("vm", "a0", 1L << 30, 2, "", "", "", 0.3, 0, null, null, List.of()));

  /** Each attempt fails as soon as it may begin, for so long. */
  private static Retries failingFor(double spanS, Cause cause) {
    Retries retries = Retries.NONE;
    for (double nowS = 0; nowS < spanS; nowS = retries.untilS()) {
      retries = retries.failed(UNIT, "the disk was full", cause, nowS);
    }
    return retries;
  }

  @Test
  void theFirstFailuresAreRetriedWithinSeconds() {
    Retries retries = failingFor(5, Cause.PASSING);
    assertThat(retries.failures()).isEqualTo(4);
    assertThat(retries.blocked()).isNull();
  }

  @Test
  void fiveLateSwitchoversCostAMinuteWhereNoConvergenceCostsHalfAnHour() {
    assertThat(failingFor(60, Cause.LATE_SWITCHOVER).failures()).isEqualTo(5);
    assertThat(failingFor(60, Cause.LATE_SWITCHOVER).untilS()).isBetween(60.0, 120.0);
    assertThat(failingFor(60, Cause.NO_CONVERGENCE).untilS()).isGreaterThan(1800);
  }

  @ParameterizedTest
  @EnumSource
  void aUnitThatAlwaysFailsIsBlockedWithItsReasonAndTriedAFewTimesInAWeek(Cause cause) {
    assertThat(requireNonNull(failingFor(300, cause).blocked()).reason())
        .contains("the disk was full");
    assertThat(failingFor(7 * 86_400, cause).failures()).isLessThan(30);
  }

  @ParameterizedTest
  @EnumSource
  void aCommandGivesABlockedUnitTwoMoreTries(Cause cause) {
    Retries retries = failingFor(300, cause).reprieved();
    assertThat(retries.untilS()).isNegative();
    retries = retries.failed(UNIT, "again", cause, 300);
    assertThat(retries.blocked()).isNull();
    assertThat(retries.failed(UNIT, "again", cause, 330).blocked()).isNotNull();
  }
}
