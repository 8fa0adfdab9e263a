package waves.control.leader.moves;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.SchedulerEffects;
import waves.control.leader.grants.LogSpeed;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.LeaderAttemptTest;
import waves.control.leader.log.SubmittedEntries;

class StopGateTest {
  private final LogSpeed log = new LogSpeed();
  private final SchedulerEffects unused =
      Reflection.newProxy(SchedulerEffects.class, (_, _, _) -> 0L);
  private final StopGate gate =
      new StopGate(List.of(), log, new SubmittedEntries(1, _ -> {}, unused, List::of));

  private void landed(double spanS, double nowS) {
    gate.landed(LeaderAttemptTest.flight(), nowS - spanS, nowS, nowS);
  }

  /** Orders as many guests as the gate lets through. */
  private List<LeaderAttempt> stopAll(double nowS) {
    List<LeaderAttempt> stopped = new ArrayList<>();
    for (LeaderAttempt next = LeaderAttemptTest.flight();
        gate.admit(List.of(next), 0.3, 0.02, nowS);
        next = LeaderAttemptTest.flight()) {
      next.switchover.order(0.02, 0.25, 0, nowS);
      stopped.add(next);
    }
    return stopped;
  }

  /** How many stop together in each of some rounds, whose switchovers take these times. */
  private List<Integer> windows(double... spansS) {
    List<Integer> windows = new ArrayList<>();
    for (double spanS : spansS) {
      double atS = windows.size();
      List<LeaderAttempt> stopped = stopAll(atS);
      stopped.forEach(flight -> gate.landed(flight, atS + spanS, atS + spanS, atS + spanS));
      windows.add(stopped.size());
    }
    return windows;
  }

  @Test
  void theWindowGrowsWithQuickSwitchoversAndFallsWithSlowOnes() {
    assertThat(windows(0.2, 0.05, 0.05, 0.05, 0.2, 0.25, 0.05))
        .containsExactly(1, 1, 2, 3, 4, 4, 1);
  }

  @Test
  void aShortCopyIsGivenUpSoonerThanALongOne() {
    assertThat(StopGate.withSlackS(0.3, 0.02, false)).isCloseTo(0.16, within(1e-9));
    assertThat(StopGate.withSlackS(0.3, 0.02, true)).isCloseTo(0.216, within(1e-9));
    assertThat(StopGate.withSlackS(0.3, 0.17, true)).isGreaterThan(gate.giveUpS(0.3, 0));
  }

  private void commit(double spanS, double atS) {
    log.submitted(atS - spanS);
    log.committed(atS);
  }

  @Test
  void anUnevenLogHoldsBackOnlyAGateThatHasSeenNoSwitchoverGoWell() {
    commit(0.01, -2);
    commit(0.06, -1);
    assertThat(gate.isLogSlow(0.3, -1)).isTrue();
    commit(0.01, 0);
    assertThat(windows(0.05)).containsExactly(1);
    commit(0.06, 2);
    assertThat(gate.isLogSlow(0.3, 2)).isFalse();
  }

  @Test
  void aLogIsTakenAsUsualOnlyAfterTwoSpansAtItsSpeed() {
    for (int atS = 0; atS <= 16; atS++) {
      commit(0.12, atS);
      assertThat(gate.isLogSlow(0.3, atS)).isEqualTo(atS < 16);
    }
  }

  @Test
  void timeAloneWidensNothing() {
    assertThat(stopAll(0)).hasSize(1);
    assertThat(stopAll(3600)).hasSize(1);
  }

  @Test
  void aHoldShutsTheGateUntilItIsReleased() {
    StopGate.Hold hold = gate.hold((_, _) -> {}, 1, 0);
    assertThat(stopAll(60)).isEmpty();
    hold.release();
    assertThat(stopAll(60)).hasSize(1);
  }

  @Test
  void aSlowCommitMakesRoomBeforeAnyLanding() {
    log.submitted(5);
    log.committed(5.06);
    assertThat(gate.giveUpS(0.3, 5.06)).isCloseTo(0.21, within(1e-9));
  }

  @Test
  void quickLandingsLeaveTheBudgetAlone() {
    landed(0.01, 5);
    assertThat(gate.giveUpS(0.3, 5)).isEqualTo(0.25);
    assertThat(gate.copyS(0.3, 5)).isEqualTo(0.1875);
  }

  @Test
  void aSlowLandingMakesRoomForTheNextAndIsThenForgotten() {
    landed(0.08, 5);
    landed(0.01, 5);
    assertThat(gate.giveUpS(0.3, 5)).isCloseTo(0.18, within(1e-9));
    landed(60, 6);
    assertThat(gate.giveUpS(0.3, 6)).isEqualTo(0.15);
    assertThat(gate.giveUpS(0.3, 30)).isEqualTo(0.25);
  }
}
