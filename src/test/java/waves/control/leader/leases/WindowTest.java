package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.Tuning;

class WindowTest {
  private static final long RATE = 1_000_000_000;

  private final Window window = new Window(Tuning.forScale(1));
  private double nowS;

  /** The margin in milliseconds, after a minute on a path that needs so many. */
  private double settleOn(double lateMs) {
    for (int i = 0; i < 60; i++) {
      double widthMs = window.allowanceBytes(RATE, 0) / 1e6;
      window.watch(1, RATE, RATE * Math.min(1, widthMs / lateMs));
      window.review(++nowS);
    }
    return window.allowanceBytes(RATE, 0) / 1e6;
  }

  @Test
  void aShortfallThatNoMarginMendsIsNotPaidForTwice() {
    double sumMs = 0;
    for (int i = 0; i < 60; i++) {
      window.watch(1, RATE, 0.7 * RATE);
      window.review(++nowS);
      sumMs += 1000 * window.marginS();
    }
    assertThat(sumMs / 60).isLessThan(24);
    assertThat(window.isWidest()).isTrue();
  }

  @Test
  void theMarginFollowsLateAnswersWithinItsBounds() {
    assertThat(settleOn(1)).isEqualTo(5);
    assertThat(settleOn(10)).isBetween(9.0, 13.0);
    assertThat(settleOn(30)).isBetween(27.0, 39.0);
    assertThat(settleOn(500)).isEqualTo(50);
    assertThat(settleOn(1)).isEqualTo(5);
  }
}
