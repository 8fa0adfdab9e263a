package waves.control.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LandingsTest {
  private final LogSpeed log = new LogSpeed();
  private final Landings landings = new Landings(log);

  @Test
  void aSlowCommitMakesRoomBeforeAnyLanding() {
    log.submitted(5);
    log.committed(5.06);
    assertThat(landings.giveUpS(0.3, 5.06)).isCloseTo(0.21, within(1e-9));
  }

  @Test
  void quickLandingsLeaveTheBudgetAlone() {
    landings.took(0.01, 5);
    assertThat(landings.giveUpS(0.3, 5)).isEqualTo(0.25);
    assertThat(landings.copyS(0.3, 5)).isEqualTo(0.1875);
  }

  @Test
  void aSlowLandingMakesRoomForTheNextAndIsThenForgotten() {
    landings.took(0.08, 5);
    landings.took(0.01, 5);
    assertThat(landings.giveUpS(0.3, 5)).isCloseTo(0.18, within(1e-9));
    landings.took(60, 6);
    assertThat(landings.giveUpS(0.3, 6)).isEqualTo(0.15);
    assertThat(landings.giveUpS(0.3, 30)).isEqualTo(0.25);
  }
}
