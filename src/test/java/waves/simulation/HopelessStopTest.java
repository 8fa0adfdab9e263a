package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A night with a guest whose pause limit is too short for its round trip. */
class HopelessStopTest {
  @Test
  void aGuestWithNoTimeForAFinalCopyIsNotStoppedPastItsLimit() {
    assertThat(new Ordeal(70079, Policies.waves(Order.GRAPH)).run().failures()).isEmpty();
  }
}
