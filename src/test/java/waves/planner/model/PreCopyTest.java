package waves.planner.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.Hall;
import waves.planner.cost.CostModel;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.JointConvergence.Verdict;
import waves.site.Host;

class PreCopyTest {
  private static final double WINDOW_S = 0.2;

  /** Measured on QEMU 10.0.2, in MiB: memory in use, hot set, writes, rate, sent. */
  @ParameterizedTest
  @CsvSource({
    "508, 256, 6.4, 64, 557",
    "508, 256, 31.6, 64, 780",
    "508, 256, 50.8, 64, 1044",
    "508, 16, 95.2, 64, 526",
    "1020, 512, 63.4, 128, 1518"
  })
  void predictsWhatQemuSent(double memory, double hot, double writes, double rate, double sent) {
    var prediction = PreCopy.predict(memory, new Writes(writes, hot), rate, 0.3 * rate);
    assertThat(prediction.converges()).isTrue();
    assertThat(prediction.bytes()).isCloseTo(sent, withinPercentage(5));
  }

  /** Against a sweep played in small steps. All figures are in MB. */
  @ParameterizedTest
  @CsvSource({"0, 0", "3, 128", "25, 128", "33, 16"})
  void aSweepSendsWhatIsDirtyAndWhatIsDirtiedMeanwhile(double mbPerS, double hot) {
    Writes writes = new Writes(mbPerS, hot);
    double stepS = 1e-4;
    double left = 15;
    double timeS = 0;
    for (; left > 4; timeS += stepS) {
      left = writes.dirtyAfter(left, stepS) - 32 * stepS;
    }
    assertThat(writes.sweptAfter(15, 32, timeS)).isCloseTo(4, within(0.01));
    assertThat(PreCopy.swept(15, writes, 32, 4, 1).bytes()).isCloseTo(32 * timeS + 4, within(0.02));
  }

  @Test
  void withNoSweepOrOneThatCannotEndAMoveGoesByRounds() {
    Writes writes = new Writes(40, 16);
    for (double finalBytes : new double[] {0.5, 10}) {
      assertThat(PreCopy.swept(256, writes, 32, finalBytes, finalBytes < 1 ? 1 : 0).bytes())
          .isEqualTo(PreCopy.predict(256, writes, 32, finalBytes).bytes());
    }
  }

  @Test
  void aGuestThatOutrunsItsStreamDoesNotConverge() {
    assertThat(PreCopy.predict(508, new Writes(76.5, 256), 64, 0.3 * 64).converges()).isFalse();
    assertThat(PreCopy.predict(508, Writes.IDLE, 0, 1).converges()).isFalse();
  }

  @Test
  void aPredictionFromMidRoundAgreesWithOneFromTheStart() {
    Writes writes = new Writes(300 * MB, 8 * GIB);
    double rate = 1000 * MB;
    double whole = PreCopy.predict(16 * GIB, writes, rate, 50 * MB).bytes();
    double dirty = writes.dirtyAfter(6 * GIB / rate);
    assertThat(6 * GIB + PreCopy.predict(10 * GIB, dirty, writes, rate, 50 * MB).bytes())
        .isCloseTo(whole, withinPercentage(1e-6));
  }

  @ParameterizedTest
  @CsvSource({"50, 16", "1500, 16", "1500, 0.4", "3000, 2"})
  void theLeastRateAndThrottleConvergeAndLittleLessDoes(double mbPerS, double hotGib) {
    Writes writes = new Writes(mbPerS * MB, hotGib * GIB);
    double least = PreCopy.leastRate(writes, WINDOW_S);
    assertThat(converges(writes, least)).isTrue();
    assertThat(converges(writes, 0.9 * least)).isFalse();
    double throttle = PreCopy.leastThrottle(writes, least / 2, WINDOW_S);
    assertThat(converges(writes.throttled(throttle), least / 2)).isTrue();
    assertThat(converges(writes.throttled(throttle - 0.05), least / 2)).isFalse();
    assertThat(PreCopy.leastThrottle(writes, least, WINDOW_S)).isZero();
  }

  @Test
  void aGroupIsThrottledOnlyAsFarAsItsJointWritesRequire() {
    assertThat(judge(members(10, 10, 0.99)).needsThrottle()).isFalse();
    Verdict verdict = judge(members(14, 14, 0.99));
    assertThat(verdict.converges()).isTrue();
    assertThat(verdict.throttles())
        .allSatisfy(throttle -> assertThat(throttle).isCloseTo(0.207, within(0.005)));
  }

  @Test
  void aGroupThatMayNotBeThrottledNamesWhatCannotCarryIt() {
    assertThat(judge(members(14, 14, 0)).shortfall()).extracting("what").isEqualTo("the links");
    assertThat(judge(members(11, 1, 0)).shortfall()).extracting("what").isEqualTo("host a0");
  }

  private static boolean converges(Writes writes, double rate) {
    return PreCopy.predict(16 * GIB, writes, rate, rate * WINDOW_S).converges();
  }

  private static Verdict judge(List<Member> members) {
    return new CostModel(Hall.LIMITS, new Encoding(1), 0).judge(members, new WireRate(28 * GBPS));
  }

  private static List<Member> members(int count, int hosts, double maxThrottle) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            new Member(
                Hall.vm("vm" + i, "a" + i % hosts, 16, 2, "g", "").withLimits(0.3, maxThrottle),
                new Writes(300 * MB, 16 * GIB),
                Compression.RAW,
                new Host("a" + i % hosts, "a", "rack", 1L << 40, 96, 25 * GBPS),
                null))
        .toList();
  }
}
