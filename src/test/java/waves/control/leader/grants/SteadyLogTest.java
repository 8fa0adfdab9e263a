package waves.control.leader.grants;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteadyLogTest {
  private final SteadyLog log = new SteadyLog();

  @Test
  void aSlowLogWithFewLoneCommitsNeedsALullUntilOneIsQuick() {
    log.committed(0.12, true, 1);
    assertThat(log.queuesTooLongFor(0.3, 1)).isFalse();
    log.committed(0.23, false, 2);
    assertThat(log.queuesTooLongFor(0.3, 2)).isTrue();
    assertThat(log.queuesTooLongFor(1, 2)).isFalse();
    log.committed(0.01, true, 3);
    assertThat(log.queuesTooLongFor(0.3, 3)).isFalse();
  }

  @Test
  void aLogThatIsSlowOnlyByDistanceNeedsNone() {
    log.committed(0.16, true, 1);
    log.committed(0.17, false, 2);
    assertThat(log.queuesTooLongFor(0.3, 2)).isFalse();
  }
}
