package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.scheduler.raft.wire.Report;

/** A leader and a follower on made-up machines, each measured by its own {@link Vitals}. */
class HandoverTest {
  private static final long NEVER = -1;
  private static final LongPredicate ALWAYS = _ -> true;

  private static final OwnWork IDLE = new OwnWork(0, 0, 2);

  /** When a machine has a CPU, when its disk syncs, how many agents it hears, and what it does. */
  private record Host(
      LongPredicate runs,
      LongPredicate syncs,
      LongToIntFunction agents,
      LongFunction<OwnWork> work) {
    Host(LongPredicate runs, LongPredicate syncs, LongToIntFunction agents) {
      this(runs, syncs, agents, _ -> IDLE);
    }

    Host doing(LongFunction<OwnWork> given) {
      return new Host(runs, syncs, agents, given);
    }

    Host(LongPredicate runs, LongPredicate syncs, int agents) {
      this(runs, syncs, _ -> agents);
    }
  }

  private record Outcome(long atMs, String reason) {}

  private static final Host SOUND = new Host(ALWAYS, ALWAYS, 100);
  private static final Host HICCUPING = new Host(ALWAYS, ms -> ms % 8_000 >= 300, 100);
  private static final Host STARVED = new Host(ms -> ms % 100 < 10, ALWAYS, 100);

  @Test
  void aLeaderWhoseDiskKeepsStallingMakesWayAfterTheThirdStall() {
    Outcome outcome = play(HICCUPING, SOUND, true);

    assertThat(outcome.atMs).isBetween(16_000L, 18_000L);
    assertThat(outcome.reason)
        .isEqualTo("its disk has stalled 3 times in 17 s, and that of s2 0 times");
  }

  @Test
  void aLeaderWithATenthOfACpuMakesWayWithinSeconds() {
    Outcome outcome = play(STARVED, SOUND, true);

    assertThat(outcome.atMs).isBetween(1_000L, 4_000L);
    assertThat(outcome.reason).startsWith("it waits for a CPU");
  }

  @Test
  void aLeaderStaysThroughItsOwnCollectorsPauses() {
    Host collecting = STARVED.doing(ms -> new OwnWork(ms, ms / 100 * 90, 32));

    assertThat(play(collecting, SOUND.doing(_ -> new OwnWork(0, 0, 32)), true).atMs)
        .isEqualTo(NEVER);
  }

  @Test
  void aLeaderWhoseOwnWorkFillsItsCoresMakesWayOnlyForALargerMachine() {
    Host busy = STARVED.doing(ms -> new OwnWork(ms * 18 / 10, 0, 2));

    assertThat(play(busy, SOUND, true).atMs).isEqualTo(NEVER);
    assertThat(play(busy, SOUND.doing(_ -> new OwnWork(0, 0, 8)), true).reason)
        .startsWith("it waits for a CPU");
  }

  @Test
  void onCrowdedMachinesALeaderStaysThoughAFollowerWithLessToDoWaitsLess() {
    Host leading = STARVED.doing(ms -> new OwnWork(ms * 3 / 2, 0, 32));
    Host crowded =
        new Host(ms -> ms % 300 < 210, ALWAYS, 100).doing(ms -> new OwnWork(ms / 2, 0, 32));

    assertThat(play(leading, crowded, true).atMs).isEqualTo(NEVER);
    assertThat(play(leading, SOUND.doing(crowded.work), true).reason)
        .startsWith("it waits for a CPU");
    assertThat(play(STARVED, crowded, true).reason).startsWith("it waits for a CPU");
  }

  @Test
  void aLeaderStaysForAsLongAsItIsCatchingUpWithItsAgents() {
    assertThat(play(dialledOver(70_000, 18_000), dialledOver(7_000, 18_000), true).atMs)
        .isEqualTo(NEVER);
  }

  @Test
  void manyMissingAgentsCountSoonerThanOne() {
    assertThat(play(new Host(ALWAYS, ALWAYS, 50), SOUND, true))
        .isEqualTo(new Outcome(1_000, "it hears 50 agents, and s2 hears 100"));
    assertThat(play(new Host(ALWAYS, ALWAYS, 99), SOUND, true).atMs).isEqualTo(30_000);
  }

  @Test
  void aLeaderStaysWhileAgentsAreStillArrivingAfterARestart() {
    assertThat(play(dialledOver(20_000, 990), dialledOver(7_000, 990), true).atMs).isEqualTo(NEVER);
  }

  @Test
  void aLeaderThatHalfTheAgentsNeverReachMakesWayOnceArrivalsEnd() {
    Outcome outcome = play(dialledOver(4_000, 495), dialledOver(7_000, 990), true);

    assertThat(outcome).isEqualTo(new Outcome(12_000, "it hears 495 agents, and s2 hears 990"));
  }

  @Test
  void anAgentThatKeepsReconnectingDelaysTheHandoverByHalfAMinuteAtMost() {
    var flapping = new Host(ALWAYS, ALWAYS, ms -> ms % 1_000 < 500 ? 50 : 51);

    assertThat(play(flapping, SOUND, true).atMs).isEqualTo(30_000);
  }

  @Test
  void arrivalsDoNotKeepAStarvedLeader() {
    Host dialled = dialledOver(20_000, 990);

    assertThat(play(new Host(STARVED.runs, ALWAYS, dialled.agents), dialled, true).atMs)
        .isBetween(1_000L, 4_000L);
  }

  private static Host dialledOver(long spanMs, int agents) {
    return new Host(ALWAYS, ALWAYS, ms -> (int) (agents * Math.min(ms, spanMs) / spanMs));
  }

  @Test
  void aLeaderStaysWhereTheFollowerIsNoBetter() {
    assertThat(play(SOUND, SOUND, true).atMs).isEqualTo(NEVER);
    assertThat(play(HICCUPING, HICCUPING, true).atMs).isEqualTo(NEVER);
    assertThat(play(STARVED, STARVED, true).atMs).isEqualTo(NEVER);
    assertThat(play(HICCUPING, STARVED, true).atMs).isEqualTo(NEVER);
    assertThat(play(HICCUPING, new Host(ALWAYS, ALWAYS, 50), true).atMs).isEqualTo(NEVER);
  }

  @Test
  void aFollowerThatHasJustStartedIsJudgedOnlyByTheTimeThatItHasRun() {
    assertThat(play(HICCUPING, HICCUPING, true, 43_000).atMs).isEqualTo(NEVER);
    assertThat(play(HICCUPING, SOUND, true, 43_000).atMs).isBetween(64_000L, 66_000L);
  }

  /**
   * A leader's entries arrive during its syncs. A follower takes a batch between two of its own.
   */
  @ParameterizedTest
  @ValueSource(longs = {60, 80, 99, 110, 130, 400})
  void aLeaderStaysWhenEveryDiskIsEquallySlow(long syncMs) {
    var leader = new Vitals();
    var follower = new Vitals();
    var handover = new Handover();
    for (long nowMs = 0; nowMs < 120_000; nowMs += Tenure.TICK_MS) {
      long beingSynced = nowMs / syncMs * syncMs;
      leader.tick(nowMs, beingSynced - syncMs, 100, IDLE, nowMs);
      follower.tick(beingSynced, beingSynced - syncMs, 100, IDLE, nowMs);
      Report report = Report.newBuilder().setEager(true).setFitness(follower.latest()).build();

      assertThat(handover.reason(leader.latest(), Map.of("s2", report), nowMs)).isEmpty();
    }
  }

  @Test
  void whereAllLackACpuALeadersLateSyncsAreNotBlamedOnItsDisk() {
    var busier = new Host(STARVED.runs, ms -> ms % 2_000 >= 300, 100);

    assertThat(play(busier, STARVED, true).atMs).isEqualTo(NEVER);
  }

  @Test
  void aLeaderStaysThroughOneLongPauseOrOneLongSync() {
    LongPredicate butOnce = ms -> ms < 5_000 || ms > 7_000;

    assertThat(play(new Host(butOnce, butOnce, 100), SOUND, true).atMs).isEqualTo(NEVER);
    assertThat(play(new Host(ALWAYS, butOnce, 100), SOUND, true).atMs).isEqualTo(NEVER);
  }

  @Test
  void aLeaderNeverMakesWayForAFollowerThatIsNotReady() {
    assertThat(play(HICCUPING, SOUND, false).atMs).isEqualTo(NEVER);
  }

  /** One replica. The log gains an entry in each millisecond. */
  private static final class Replica {
    final Host host;
    final Vitals vitals = new Vitals();
    long syncedIndex;
    long dueMs;

    Replica(Host host) {
      this.host = host;
    }

    boolean ticks(long nowMs) {
      syncedIndex = host.syncs.test(nowMs) ? nowMs : syncedIndex;
      if (nowMs < dueMs || !host.runs.test(nowMs)) {
        return false;
      }
      dueMs = nowMs + Tenure.TICK_MS;
      vitals.tick(
          nowMs + 1, syncedIndex, host.agents.applyAsInt(nowMs), host.work.apply(nowMs), nowMs);
      return true;
    }
  }

  private static Outcome play(Host leading, Host following, boolean eager) {
    return play(leading, following, eager, 0);
  }

  private static Outcome play(Host leading, Host following, boolean eager, long followsFromMs) {
    var leader = new Replica(leading);
    var follower = new Replica(following);
    var handover = new Handover();
    for (long nowMs = 0; nowMs < 120_000; nowMs++) {
      if (nowMs >= followsFromMs) {
        follower.ticks(nowMs);
      }
      if (leader.ticks(nowMs) && nowMs >= followsFromMs) {
        Report report =
            Report.newBuilder().setEager(eager).setFitness(follower.vitals.latest()).build();
        Optional<String> reason =
            handover.reason(leader.vitals.latest(), Map.of("s2", report), nowMs);
        if (reason.isPresent()) {
          return new Outcome(nowMs, reason.get());
        }
      }
    }
    return new Outcome(NEVER, "");
  }
}
