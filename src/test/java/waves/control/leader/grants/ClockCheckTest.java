package waves.control.leader.grants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import waves.control.leader.leases.Session;

class ClockCheckTest {
  private final ClockCheck clock = new ClockCheck();
  private final Session session = new Session("host", 1);
  private double sentAtS;
  private double arrivedAtS;

  private void report(int times, double pace) {
    for (int i = 0; i < times; i++) {
      sentAtS += 0.25;
      arrivedAtS += 0.25 * pace;
      session.latest = new Session.Ask(sentAtS, arrivedAtS);
      clock.hear(session);
    }
  }

  @Test
  void aFastClockIsSeenAtOnceAndStaysSeenThroughHeldUpReports() {
    report(20, 1);
    assertThat(clock.pace()).isEqualTo(1);
    report(2, 1.08);
    assertThat(clock.pace()).isCloseTo(1.08, within(1e-6));
    report(8, 1.08);
    report(2, 0.95);
    assertThat(clock.pace()).isCloseTo(1.08, within(1e-6));
    report(8, 1);
    assertThat(clock.pace()).isEqualTo(1);
  }

  @Test
  void aLeapIsNotTakenForSpeed() {
    report(20, 1);
    report(3, 40);
    assertThat(clock.pace()).isEqualTo(1);
  }
}
