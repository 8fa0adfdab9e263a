package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.leader.leases.Session.Ask;

class AgentClockTest {
  private static final double EVERY_S = 0.25;

  /** On a busy host the delays vary, so some reports show more than the gain and some none. */
  @Test
  void noLateReportMakesAFastClockPassForATrueOne() {
    double[] delaysS = {0.008, 0, 0.002, 0.002, 0.002, 0.02, 0.002, 0.002};
    var clock = new AgentClock();
    for (int i = 0; i < 40; i++) {
      clock.hear(new Ask(1.05 * i * EVERY_S, i * EVERY_S + delaysS[i % delaysS.length]));
      assertThat(clock.pace()).as("at report %d", i).isGreaterThan(i == 0 ? 0 : 1.049);
    }
  }

  @Test
  void aClockThatStopsGainingIsSoonBelievedAgain() {
    var clock = new AgentClock();
    for (int i = 0; i <= 16; i++) {
      clock.hear(new Ask((i + 0.05 * Math.min(i, 10)) * EVERY_S, i * EVERY_S));
    }
    assertThat(clock.pace()).isEqualTo(1);
  }
}
