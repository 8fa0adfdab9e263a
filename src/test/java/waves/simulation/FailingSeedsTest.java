package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.KnownBug;

/**
 * Trials of {@code bench/faults} that have no scripted test yet. Any change can shift a seed, so
 * one that stops failing must be traced at the commit that added it.
 */
class FailingSeedsTest {
  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "outside its window")
  void aGroupSwitchesOverOnlyInItsWindow() {
    passes(Ordeal.Kind.DRAINS, 8_501_552);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "had its destination out")
  void noMoveGoesToAHostThatADrainHasOut() {
    passes(Ordeal.Kind.DRAINS, 8_400_821);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "where it was not")
  void statusPutsARebootedGuestWhereItRuns() {
    passes(Ordeal.Kind.DISKS, 8_501_656);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "a figure is off")
  void aDrainsReportHasEachPause() {
    passes(Ordeal.Kind.CACHED, 8_500_935);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "takes down")
  void aRollingDrainBlocksNoDiskByItsStore() {
    passes(Ordeal.Kind.MIXED, 8_500_160);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "keep undoing its copy")
  void aGroupThatCanMoveIsNotBlockedByDips() {
    passes(Ordeal.Kind.MIXED, 500);
  }

  private static void passes(Ordeal.Kind kind, long seed) {
    assertThat(new Ordeal(kind, seed, Policies.waves(Order.GRAPH)).run().failures()).isEmpty();
  }
}
