package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DiskLagTest {
  private static final int NEVER = -1;
  private static final int DEAD = 1_000_000;

  @Test
  void aLeaderWhoseSyncsAloneAreSlowGivesUpWithinTwoSeconds() {
    assertThat(givesUpAfterMs(400, 1, 1)).isBetween(1_000, 2_000);
    assertThat(givesUpAfterMs(400, 1, 1, 1, DEAD)).isBetween(1_000, 2_000);
    assertThat(givesUpAfterMs(DEAD, 1, 1)).isBetween(1_000, 1_200);
  }

  @Test
  void itStaysWhereAnotherLeaderWouldCommitNoSooner() {
    assertThat(givesUpAfterMs(400, 400, 400)).isEqualTo(NEVER);
    assertThat(givesUpAfterMs(400, 1, DEAD)).isEqualTo(NEVER);
    assertThat(givesUpAfterMs(400, 1, 1, 400, 400)).isEqualTo(NEVER);
    assertThat(givesUpAfterMs(400)).isEqualTo(NEVER);
  }

  @Test
  void itStaysThroughSlowFollowersAndSyncsShorterThanATick() {
    assertThat(givesUpAfterMs(1, 400, 400)).isEqualTo(NEVER);
    assertThat(givesUpAfterMs(30, 1, 1)).isEqualTo(NEVER);
  }

  /** An entry comes each millisecond, and each disk syncs so often. */
  private static int givesUpAfterMs(int ownMs, int... followersMs) {
    var lag = new DiskLag();
    for (int ms = 0; ms < 60_000; ms += (int) Tenure.TICK_MS) {
      long index = ms;
      long[] followers = Arrays.stream(followersMs).mapToLong(n -> index - index % n).toArray();
      if (lag.isTooMuch(index - index % ownMs, followers)) {
        return ms;
      }
    }
    return NEVER;
  }
}
