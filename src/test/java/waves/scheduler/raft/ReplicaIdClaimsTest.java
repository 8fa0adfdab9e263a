package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicaIdClaimsTest {
  private static final long HOUR_MS = 3_600_000;

  private final ReplicaIdClaims claims = new ReplicaIdClaims();

  @Test
  void anIdIsLeftToALiveMachineThatHalfThePeersReach() {
    claims.answered("s0", true, 0);
    claims.answered("s1", false, 0);
    assertThat(claims.claim(HOUR_MS)).isFalse();
    assertThat(claims.isLost(3, HOUR_MS)).isFalse();

    claims.answered("s0", false, HOUR_MS);

    assertThat(claims.claim(HOUR_MS)).isTrue();
    assertThat(claims.claim(HOUR_MS + 1_000)).isFalse();
  }

  @Test
  void itIsTakenBackOnceThePeerThatReachedTheOtherIsDown() {
    claims.answered("s0", true, 0);
    claims.answered("s1", false, 0);

    claims.silent("s0");

    assertThat(claims.claim(0)).isTrue();
  }

  @Test
  void itIsTakenBackFromAMachineThatFewPeersReach() {
    claims.answered("s0", true, 0);
    claims.answered("s1", false, 0);
    claims.answered("s3", false, 0);

    assertThat(claims.claim(0)).isTrue();
  }
}
