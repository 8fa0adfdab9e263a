package waves.control.leader.grants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import waves.control.LoopClock;

/** The leader's own work must not pass for a slow log. */
class OwnWorkTest implements LoopClock {
  private static final double LIMIT_S = 0.3;
  private static final double QUICK_S = 0.005;
  private static final double SLOW_S = 0.25;

  private final LogSpeed speed = new LogSpeed(this);
  private double presentS = 1;
  private double committedAtS;

  @Override
  public double presentS(double eventS) {
    return presentS;
  }

  @Override
  public double committedAtS(double eventS) {
    return committedAtS;
  }

  private void submit(double logS, double eventS) {
    speed.submitted(eventS);
    committedAtS = presentS + logS;
  }

  private void chore(double spanS) {
    double eventS = presentS;
    presentS += spanS;
    speed.choreTook(spanS, eventS);
  }

  private double apply() {
    presentS = Math.max(presentS, committedAtS);
    return speed.committed(presentS);
  }

  @Test
  void aChoreEarlierInTheRoundThatSubmitsTheEntry() {
    double roundS = presentS;
    chore(SLOW_S);
    submit(QUICK_S, roundS);

    assertThat(apply()).isCloseTo(QUICK_S, within(1e-9));
    assertThat(speed.isQuickEnoughFor(LIMIT_S, true, presentS)).isTrue();
  }

  @Test
  void aChoreThatTheCommittedEntryWaitsBehind() {
    submit(QUICK_S, presentS);
    chore(SLOW_S);

    assertThat(apply()).isCloseTo(QUICK_S, within(1e-9));
    assertThat(speed.isQuickEnoughFor(LIMIT_S, true, presentS)).isTrue();
  }

  @Test
  void butAChoreHidesNoSlowLog() {
    submit(SLOW_S, presentS);
    chore(SLOW_S);

    assertThat(apply()).isCloseTo(SLOW_S, within(1e-9));
    assertThat(speed.isQuickEnoughFor(LIMIT_S, false, presentS)).isFalse();
    assertThat(speed.isLeaderToBlame(presentS)).isFalse();
  }

  @Test
  void workThatAlsoRunsInPausesCountsAndIsBlamedOnTheLeader() {
    submit(QUICK_S, presentS);
    presentS += SLOW_S;

    assertThat(apply()).isCloseTo(SLOW_S, within(1e-9));
    assertThat(speed.isQuickEnoughFor(LIMIT_S, false, presentS)).isFalse();
    assertThat(speed.isLeaderToBlame(presentS)).isTrue();
  }
}
