package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpeningTest {
  private boolean serves;
  private double nowS;
  private final Opening opening = new Opening(() -> serves, () -> nowS);

  @Test
  void lastsUntilADecisionAfterItFirstServesAndNeverComesAgain() {
    nowS = 600;
    assertThat(opening.lasts()).isTrue();

    serves = true;
    assertThat(opening.lasts()).isTrue();
    nowS += Opening.DECISION_S;
    assertThat(opening.lasts()).isFalse();

    serves = false;
    assertThat(opening.lasts()).isFalse();
  }
}
