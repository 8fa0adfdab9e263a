package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.KnownBug;

/** Seeds that fail for reasons not yet traced. A seed stands in until its case is scripted. */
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
  @KnownBug(value = "untraced-seeds", failsWith = "long pause")
  void keepsAShortPause() {
    assertPasses(70079);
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

  private static void assertPasses(long seed) {
    assertThat(new Ordeal(seed, Policies.waves(Order.GRAPH)).run().failures()).isEmpty();
  }
}
