package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StallTest {
  private static final long TICKS = Stall.LONGEST_MS / Tenure.TICK_MS;

  @Test
  void onlyAReplicaThatIsBehindAndAppliesNothingIsStopped() throws IOException {
    var stall = new Stall();
    for (long tick = 0; tick < 3 * TICKS; tick++) {
      stall.check(tick / (TICKS - 1), 1_000);
    }
    for (long tick = 0; tick < 3 * TICKS; tick++) {
      stall.check(1_000, 1_000);
    }

    assertThatThrownBy(
            () -> {
              for (long tick = 0; tick < TICKS; tick++) {
                stall.check(1_000, 1_001);
              }
            })
        .hasMessageContaining("entry 1001 has committed");
  }
}
