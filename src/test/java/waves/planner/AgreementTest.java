package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.planner.AgreementBench.Trial;

/**
 * Generated halls on which plan and night once disagreed. {@code bench/planner agreement} runs
 * more.
 */
class AgreementTest {
  @ParameterizedTest
  @ValueSource(longs = {3, 67, 89, 107, 148, 160, 184, 301, 1199, 1498, 1630, 1741, 1770, 2506})
  void theNightKeepsThePlansWord(long seed) {
    assertThat(Trial.of(seed).disagreements()).isEmpty();
  }

  /** It took 13% longer when a longer move took the port from a busy one that had nearly ended. */
  @Test
  void aBusyMoveKeepsItsSlowPortWhileItCatchesUp() {
    Trial trial = Trial.of(119);
    assertThat(trial.night().timeS()).isLessThan(1.03 * trial.plan().forecast().timeS());
  }

  @Test
  void soDoesABusyMemberOfAGroup() {
    assertThat(Trial.of(5075).night().bytesRatio()).isLessThan(1.19);
  }

  @Test
  void aHallWhoseWindowHasTooLittleInHandDoesNotFit() {
    Trial trial = Trial.of(1223);
    assertThat(trial.plan().blocked()).isEmpty();
    assertThat(trial.canFit()).isFalse();
  }

  @Test
  void aLaterPlanKeepsHostsThatServeBetterThanItsOwn() {
    assertThat(Trial.of(5298).disagreements()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {3264, 5277})
  void aLaterPlanGivesUpNoWindowForASplitThatHasTimeInHand(long seed) {
    assertThat(Trial.of(seed).disagreements()).isEmpty();
  }

  @Test
  void noVmLosesTheHostThatItsWindowNeedsToOneThatCouldCrossWithoutIt() {
    assertThat(Trial.of(3251).disagreements()).isEmpty();
  }

  @Test
  void aBusyGroupGetsTheFastHostsThatThePlanHadForIt() {
    assertThat(Trial.of(1555).disagreements()).isEmpty();
  }

  @Test
  void aHallWithLateWindowsAndASlowHostEndsInTime() {
    assertThat(Trial.of(6590).disagreements()).isEmpty();
  }

  @Test
  @KnownBug(value = "crowded-window-leaves-other-vms", failsWith = "blocks")
  void whereAWindowHasTooManyVmsBothLeaveTheSameOnes() {
    assertThat(Trial.of(634).disagreements()).isEmpty();
  }
}
