package waves.agent.reference;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PatienceTest {
  private final Patience patience = new Patience();

  @Test
  void oneStallHalvesTheOffersOnceAndIsSoonPaidFor() {
    for (int i = 0; i < 11; i++) {
      patience.idled(1);
    }
    assertThat(patience.mayWait()).isFalse();
    for (int chunk = 0; chunk < 16; chunk++) {
      patience.gaveUp(chunk, chunk + 16);
    }
    assertThat(patience.mayOffer(31)).isTrue();
    patience.found(0.05);
    assertThat(patience.mayWait()).isTrue();
  }

  @Test
  void storageThatNeverAnswersIsOfferedOneChunkAtATime() {
    for (int chunk = 0; chunk < 200; chunk++) {
      patience.gaveUp(chunk, chunk + 16);
    }
    assertThat(patience.mayOffer(0)).isTrue();
    assertThat(patience.mayOffer(1)).isFalse();
  }
}
