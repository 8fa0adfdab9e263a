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
  @ValueSource(longs = {3, 67, 89, 107, 148, 160, 184, 301})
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
  @KnownBug(value = "crowded-window-leaves-other-vms", failsWith = "blocks")
  void whereAWindowHasTooManyVmsBothLeaveTheSameOnes() {
    assertThat(Trial.of(634).disagreements()).isEmpty();
  }
}
