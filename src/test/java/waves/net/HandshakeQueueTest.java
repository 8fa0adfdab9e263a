package waves.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HandshakeQueueTest {
  /** When each of a crowd that came together has its turn. */
  private static List<Duration> turns(int crowd) {
    List<Duration> turns = new ArrayList<>();
    Duration waited = Duration.ZERO;
    for (int behind = crowd - 1; behind >= 0; behind--) {
      waited = waited.plus(HandshakeQueue.gap(waited, behind));
      turns.add(waited);
    }
    return turns;
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void aCrowdComesInEvenlyAndBeforeAnyGivesUp(int crowd) {
    List<Duration> turns = turns(crowd);
    assertThat(turns.getLast()).isLessThanOrEqualTo(HandshakeQueue.SPREAD);
    assertThat(turns.get(crowd / 2))
        .isCloseTo(HandshakeQueue.SPREAD.dividedBy(2), Duration.ofMillis(50));
  }

  @Test
  void aFewPeersHardlyWait() {
    assertThat(turns(1)).containsExactly(Duration.ZERO);
    assertThat(turns(6).getLast()).isEqualTo(Duration.ofMillis(50));
  }

  @Test
  void aLineThatIsLateIsNotHeldBack() {
    assertThat(HandshakeQueue.gap(Duration.ofSeconds(8), 500)).isZero();
  }
}
