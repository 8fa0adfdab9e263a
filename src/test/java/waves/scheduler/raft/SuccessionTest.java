package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.raft.PeerHealth.LEAST_PATIENCE_MS;
import static waves.scheduler.raft.PeerHealth.MOST_PATIENCE_MS;
import static waves.scheduler.raft.Tenure.TICK_MS;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import waves.scheduler.raft.wire.LogEnd;
import waves.scheduler.raft.wire.Report;

/** Follower b of three, whose leader a has just fallen silent. */
class SuccessionTest {
  private static final long NEVER = 60_000;
  private static final Report LEADING =
      Report.newBuilder().setLeadsOrStands(true).setTerm(1).build();

  private final PeerHealth peerHealth = new PeerHealth();
  private final Succession b = new Succession("b", peerHealth, others -> !others.isEmpty());
  private long nowMs = PeerHealth.nowMs();

  @Test
  void aDeadLeaderIsReplacedAfterTwoHeartbeats() {
    long silence =
        standsAfter(() -> {
          peerHealth.refused("a", nowMs);
          hear("c", leaderless(7), 1);
        });
    assertThat(silence).isEqualTo(Succession.DOUBT_MS);
  }

  @Test
  void aSilentLeaderIsWaitedFor() {
    assertThat(standsAfter(() -> hear("c", leaderless(7), 1))).isEqualTo(LEAST_PATIENCE_MS);
  }

  @Test
  void aLeaderThatAnswersPollsIsOnlySlow() {
    long silence =
        standsAfter(() -> {
          hear("a", LEADING, 1);
          hear("c", leaderless(7), 1);
        });
    assertThat(silence).isBetween(MOST_PATIENCE_MS, MOST_PATIENCE_MS + LEAST_PATIENCE_MS);
  }

  @Test
  void patienceGrowsWithSlowAnswersButNotWithOne() {
    hear("c", LEADING, 1_500);
    assertThat(peerHealth.patienceMs(nowMs)).isEqualTo(LEAST_PATIENCE_MS);

    assertThat(standsAfter(() -> hear("c", leaderless(7), 500))).isEqualTo(2_000);
  }

  @Test
  void twoThawsAmongQuickAnswersAreNoSlowMachine() {
    for (long roundTripMs : new long[] {1, 1, 900, 1, 900, 1}) {
      hear("c", LEADING, roundTripMs);
    }
    assertThat(peerHealth.patienceMs(nowMs)).isEqualTo(LEAST_PATIENCE_MS);
  }

  @Test
  void aLeaderThatTheOthersStillHearIsLeftAlone() {
    Report following = leaderless(7).toBuilder().setLeaderless(false).build();
    assertThat(standsAfter(() -> hear("c", following, 1))).isEqualTo(NEVER);
  }

  @Test
  void aLongerLogIsNotStoodAgainst() {
    assertThat(standsAfter(() -> hear("c", leaderless(8), 1))).isEqualTo(NEVER);
  }

  @Test
  void aLowerIdGoesFirstButIsNotWaitedForForEver() {
    assertThat(standsAfter(() -> hear("a", leaderless(7), 1)))
        .isEqualTo(Succession.DOUBT_MS + LEAST_PATIENCE_MS / 2);
  }

  @Test
  void itsOwnFreezeIsNoSilenceOfTheLeaders() {
    nowMs += NEVER;
    hear("c", leaderless(7), 1);
    assertThat(b.stands(follower(NEVER), nowMs)).isFalse();
  }

  private long standsAfter(Runnable polls) {
    b.stands(follower(0), nowMs);
    long silentMs = 0;
    do {
      silentMs += TICK_MS;
      nowMs += TICK_MS;
      polls.run();
    } while (silentMs < NEVER && !b.stands(follower(silentMs), nowMs));
    return silentMs;
  }

  private void hear(String id, Report report, long roundTripMs) {
    peerHealth.answered(id, report, nowMs - roundTripMs, nowMs);
  }

  private static Succession.Follower follower(long silentMs) {
    return new Succession.Follower(Optional.of("a"), true, silentMs, true, leaderless(7));
  }

  private static Report leaderless(long index) {
    return Report.newBuilder()
        .setTerm(1)
        .setLeaderless(true)
        .setEager(true)
        .setLogEnd(LogEnd.newBuilder().setTerm(1).setIndex(index))
        .build();
  }
}
