package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import waves.KnownBug;

/**
 * Seeds that still fail, by the fault of the product or of a check. A seed stands in until its case
 * is scripted.
 */
class UntracedSeedsTest {
  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "durable BROKEN")
  void movesNoVmThatWasNotAskedFor() {
    assertPasses(72955);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "progress BROKEN")
  void dropsNoRequest() {
    assertPasses(73606);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "long pause")
  void keepsAGroupsPause() {
    assertPasses(72874);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "windows BROKEN")
  void keepsEveryWindow() {
    assertPasses(71504);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "placement BROKEN")
  void keepsEveryNeed() {
    assertPasses(71163);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "unsettled")
  void settlesEveryAttempt() {
    assertPasses(72921);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "app-0003 was split")
  void joinsAGroupInTime() {
    assertPasses(70609);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "app-0005 was split")
  void joinsAGroupInTimeAmongBlockedVms() {
    assertPasses(71381);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "app-0005 was split")
  void leavesNoGroupSplitForGood() {
    assertPasses(71495);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "app-0000 was split")
  void passesNoSplitLimitNarrowly() {
    assertPasses(72244);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "app-0006 was split")
  void leavesNoOtherGroupSplitForGood() {
    assertPasses(72635);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "app-0000 was split")
  void joinsAGroupThatTheFilesMade() {
    assertPasses(112);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "the events give the safe racks")
  void tellsOfEverySafeRack() {
    assertPasses(783);
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "inventory was refused: group app-0001 is split")
  void takesTheOperatorsLastFiles() {
    assertThatCode(() -> assertPasses(70319)).doesNotThrowAnyException();
  }

  @Test
  @KnownBug(value = "untraced-seeds", failsWith = "the start time had not come")
  void keepsAStartTimeThatALeaderWithAFastClockTook() {
    assertPasses(109516);
  }

  private static void assertPasses(long seed) {
    assertThat(new Ordeal(seed, Policies.waves(Order.GRAPH)).run().failures()).isEmpty();
  }
}
