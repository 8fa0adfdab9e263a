package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.leader.moves.HypervisorTimes;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Progress;
import waves.control.proto.Step;
import waves.planner.api.AttemptView.Stage;
import waves.planner.api.Pace;
import waves.planner.model.PauseBudget;
import waves.site.Host;
import waves.site.Vm;

public class LeaderAttemptTest {
  public static LeaderAttempt flight() {
    return new LeaderAttempt(
        Attempt.getDefaultInstance(),
        new Vm("vm", "a0", 1, 1, "", "", "", 1, 0.99, null, null, List.of()),
        new Host("a0", "a", "rack", 1, 1, 1000),
        new Host("b0", "b", "rack", 1, 1, 1000),
        new Session("a0", 1),
        new Session("b0", 1),
        0);
  }

  @ParameterizedTest
  @CsvSource({"0, 15, 10.1", "1, 15, 10.25", "1, 7, 10.1"})
  void aStopWaitsForASweepToReachItsMarkButNotForLong(double sweepS, double left, double dueAtS) {
    LeaderAttempt flight = flight();
    flight.pace = new Pace(1000, 0, 20, false);
    flight.hearSource(copying(sweepS, 20), 10);
    assertThat(flight.stopDueAtS(10)).isEqualTo(10 + sweepS * PauseBudget.MOST_SWEEP_WAIT_S);
    flight.hearSource(copying(sweepS, left), 10.1);
    assertThat(flight.stopDueAtS(10.1)).isEqualTo(dueAtS);
  }

  @ParameterizedTest
  @CsvSource({"0.99, true", "0.005, false", "0, false"})
  void aCopyAfterAThrottledOneIsReadyForAThrottleIfItsLimitAllowsOne(double limit, boolean ready) {
    LeaderAttempt flight = flight();
    flight.vm = new Vm("vm", "a0", 1, 1, "", "", "", 1, limit, null, null, List.of());
    assertThat(flight.expectsThrottle()).isFalse();
    flight.followsThrottled = true;
    assertThat(flight.expectsThrottle()).isEqualTo(ready);
  }

  @Test
  void aMemberOfAGroupKeepsTheDispatchersMark() {
    LeaderAttempt flight = flight();
    flight.vm = new Vm("vm", "a0", 1, 1, "", "pair", "", 1, 0, null, null, List.of());
    flight.pace = new Pace(1000, 0, 20, false);
    flight.hearSource(copying(1, 20), 10);
    assertThat(flight.markBytes()).isEqualTo(20);
    assertThat(flight.stopDueAtS(10)).isEqualTo(10);
  }

  @Test
  void habitsAreTheMedianStartAndTheLatestUnthrottledSweep() {
    var hypervisorTimes = new HypervisorTimes();
    for (double readyAtS : new double[] {0.1, 5, 0.2}) {
      LeaderAttempt flight = flight();
      flight.hearSource(AttemptReport.newBuilder().setAttempt(1).setStep(Step.ASSIGNED).build(), 0);
      flight.reports.hearDestination(AttemptReport.newBuilder().setStep(Step.PREPARED).build());
      hypervisorTimes.note(flight, Stage.PREPARING, readyAtS);
      boolean throttled = readyAtS == 0.2;
      flight.pace = new Pace(1000, 0, 20, throttled);
      flight.hearSource(copying(throttled ? 0 : 1, 20), 9);
      hypervisorTimes.note(flight, Stage.STANDBY, 9);
    }
    assertThat(hypervisorTimes.startS()).isEqualTo(0.2);
    assertThat(hypervisorTimes.sweepS()).isEqualTo(1);
  }

  private static AttemptReport copying(double sweepS, double leftBytes) {
    var progress = Progress.newBuilder().setRound(2).setSweepS(sweepS).setRemainingBytes(leftBytes);
    return AttemptReport.newBuilder()
        .setAttempt(1)
        .setStep(Step.COPYING)
        .setProgress(progress)
        .build();
  }

  @ParameterizedTest
  @CsvSource({"2.4, 2.4", "2.7, 2.7", "1868, 2.5"})
  void aLeapOfItsSourcesClockIsNoPartOfAPause(double reportedS, double pauseS) {
    LeaderAttempt flight = flight();
    flight.switchover.order(0.02, 0.25, 0, 10);
    var report = AttemptReport.newBuilder().setStep(Step.READY).setStoppedForS(reportedS);
    flight.hearSource(report.build(), 12.5);
    assertThat(flight.stoppedForS(12.5)).isEqualTo(pauseS);
    assertThat(flight.switchover.stoppedAtS()).isEqualTo(12.5 - pauseS);
  }
}
