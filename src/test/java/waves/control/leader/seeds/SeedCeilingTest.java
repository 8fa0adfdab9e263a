package waves.control.leader.seeds;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SeedCeilingTest {
  private static final double STREAM = 1e9;

  private final SeedCeiling ceiling = new SeedCeiling();

  @Test
  void aStreamThatWasOnlyOpeningGetsItsWholeLeaseOnceItsDataFlows() {
    ceiling.measure(2, 2 * STREAM, 5e3, STREAM, false);
    assertThat(ceiling.liftIfFlowing(5e3, STREAM)).isFalse();
    assertThat(ceiling.bytesPerS()).isEqualTo(0.02 * STREAM);

    assertThat(ceiling.liftIfFlowing(0.015 * STREAM, STREAM)).isTrue();
    assertThat(ceiling.bytesPerS()).isInfinite();
  }

  @Test
  void aSlowDiskStaysLeasedLittleMoreThanItCarries() {
    ceiling.measure(2, 2 * STREAM, 0.2 * STREAM, STREAM, false);

    assertThat(ceiling.liftIfFlowing(0.1 * STREAM, STREAM)).isFalse();
    assertThat(ceiling.bytesPerS()).isEqualTo(0.125 * STREAM);
  }
}
