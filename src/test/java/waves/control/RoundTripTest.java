package waves.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripTest {
  private final RoundTrip roundTrip = new RoundTrip();

  private void measure(double tookS, double fromS, double toS) {
    for (double nowS = fromS; nowS < toS; nowS += 0.1) {
      roundTrip.measured(tookS, nowS);
    }
  }

  @Test
  void aLaneThatHasRestedDoesNotPassOffItsOldFigureAsFresh() {
    roundTrip.resumed(0.001, 0);
    roundTrip.resumed(0.05, 1);
    assertThat(roundTrip.seconds()).isEqualTo(0.001);
    roundTrip.resumed(0.05, 60);
    assertThat(roundTrip.seconds()).isEqualTo(0.05);
  }

  @Test
  void ignoresQueuesAndStallsAndFollowsAPathThatChanges() {
    measure(0.01, 0, 1);
    assertThat(roundTrip.settledS()).isZero();
    measure(0.08, 1, 2.5);
    measure(3, 2.5, 20);
    assertThat(roundTrip.settledS()).isEqualTo(0.01);
    measure(0.03, 20, 24.5);
    assertThat(roundTrip.seconds()).isEqualTo(0.03);
    assertThat(roundTrip.settledS()).isEqualTo(0.01);
    measure(0.002, 25, 25.05);
    assertThat(roundTrip.seconds()).isEqualTo(0.002);
  }
}
