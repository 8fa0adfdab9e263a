package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.planner.AgreementBench.Trial;
import waves.planner.assessment.Slack;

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

  @ParameterizedTest
  @ValueSource(longs = {830, 100174, 100367, 103603})
  void aWindowThatAStagedGroupOrEarlierWindowsMayStarveGetsNoPlainFits(long seed) {
    Plan plan = ForecastBench.plan(AgreementBench.hall(seed));
    assertThat(new Slack(plan).unknowns(Double.POSITIVE_INFINITY))
        .singleElement()
        .matches(unknown -> unknown.reason().contains("put not_after"));
  }

  @ParameterizedTest
  @ValueSource(longs = {285, 100637, 101323, 104054})
  void aHallThatOutlastsItsDoubtEndsByTheLeastDeadlineThatPlainlyFits(long seed) {
    Trial trial = Trial.of(seed);
    assertThat(trial.fitsPlainly(trial.plan().forecast().neededS())).isFalse();
    assertThat(trial.fitsPlainly(new Slack(trial.plan()).safeDeadlineS())).isTrue();
    assertThat(trial.breaksPlainFits()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {100074, 103150})
  void aGroupThatThePlanStagesIsNotFirstTriedInOneCommit(long seed) {
    assertThat(Trial.of(seed).disagreements()).isEmpty();
  }

  /** Its members write 96% of their host's port. It was parked and resumed for 100 s. */
  @Test
  void aGroupThatOnlyJustFailsToCommitAtOnceIsStagedInTime() {
    assertThat(Trial.of(700790).disagreements()).isEmpty();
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

  @ParameterizedTest
  @ValueSource(longs = {492, 622, 634})
  void whereAWindowHasTooManyVmsBothLeaveTheSameOnes(long seed) {
    assertThat(Trial.of(seed).disagreements()).isEmpty();
  }

  @Test
  void whereTheyDifferThePlanHasNamedEveryVmThatMayBeLeft() {
    Trial trial = Trial.of(2452);
    assertThat(trial.night().blocked())
        .extracting(Summary.Blocked::vm)
        .isNotEmpty()
        .isSubsetOf(Sets.union(trial.plan().missedWindows(), Set.copyOf(trial.plan().contested())));
    assertThat(trial.advice().binds())
        .anyMatch(bind -> bind.matches("windows: about \\d+ of the \\d+ VMs .*"));
  }

  @Test
  void noGroupIsStagedWhileItsSplitWouldStarveAWindowThatPresses() {
    assertThat(Trial.of(502).disagreements()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {421, 1064})
  void bothSplitAStagedGroupByItsSmallestMember(long seed) {
    assertThat(Trial.of(seed).disagreements()).isEmpty();
  }

  @Test
  @KnownBug("crowded-window-leaves-other-vms")
  void planAndNightLeaveTheSameVmsOfAHallThatDoesNotFit() {
    for (long seed : List.of(808, 230, 534, 31, 820)) {
      assertThat(Trial.of(seed).disagreements()).isEmpty();
    }
  }
}
