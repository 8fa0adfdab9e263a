package waves.scheduler.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.raft.Cluster.await;
import static waves.scheduler.raft.Positions.EMPTY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One follower with a slow disk or an ill-timed kill. Ratis alone fails each of these. */
class FollowerIT {
  /** A message that is rightly held back gives no sign. One that is not is answered by then. */
  private static final long HEAD_START_MS = 500;

  private final SlowDisk disk = new SlowDisk();
  private final Cluster cluster;
  private final Puppets others;

  FollowerIT(@TempDir Path root) throws IOException {
    cluster = new Cluster(root, 3);
    others = new Puppets(cluster.network, "s0");
    cluster.start("s0");
    cluster.log("s0").vouch();
    assertThat(answer(others.append("s1", 1, EMPTY, -1))).isTrue();
  }

  @AfterEach
  void stop() throws IOException {
    disk.close();
    others.close();
    cluster.close();
  }

  @Test
  void aNewLeadersEntryIsNotTakenForTheOldOneThatIsBeingWritten() throws IOException {
    headStart(others.append("s1", 1, EMPTY, -1, "old"));
    var second = headStart(others.append("s2", 2, EMPTY, 0, "new"));

    disk.resume();

    assertThat(answer(second)).isTrue();
    assertThat(applied(1)).containsExactly("new");
  }

  @Test
  void anEntryIsNeverAcknowledgedAfterAVoteForALogThatLacksIt() throws IOException {
    headStart(others.append("s1", 1, EMPTY, -1, "a"));
    var acknowledged = headStart(others.append("s1", 1, at(1, 0), -1, "b"));
    var voted = headStart(others.askVote("s2", 2, at(1, 0)));

    disk.resume();

    assertThat(answer(acknowledged)).isNotEqualTo(answer(voted));
  }

  @Test
  void aReplicaWithMuchToReplayLetsOthersStandFirst() throws IOException {
    disk.resume();
    int count = Elections.MOST_UNAPPLIED + 10;
    String[] entries = Collections.nCopies(count, "a").toArray(String[]::new);
    assertThat(answer(others.append("s1", 1, EMPTY, -1, entries))).isTrue();
    Cluster.await().ignoreExceptions().until(() -> others.poll("s1").getEager());

    synchronized (cluster.journal("s0")) {
      assertThat(answer(others.append("s1", 1, at(1, count - 1), count - 1))).isTrue();
      Cluster.await().ignoreExceptions().until(() -> !others.poll("s1").getEager());
    }

    Cluster.await().ignoreExceptions().until(() -> others.poll("s1").getEager());
  }

  @Test
  void aVoterGivesUpOnACandidateThatIsNotHeardOfAgain() throws IOException {
    disk.resume();

    assertThat(answer(others.askVote("s2", 2, at(1, 0)))).isTrue();

    Cluster.await().ignoreExceptions().until(() -> others.poll("s1").getLeaderless());
  }

  @Test
  void aMemberThatItHasNotHeardOfGetsItsOneVoteIfItsLogIsBetter() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s1", 1, EMPTY, -1, "a"))).isTrue();
    assertThat(answer(others.askVote(Cluster.SPARE, 2, at(1, 0)))).isFalse();

    assertThat(answer(others.askVote(Cluster.SPARE, 2, at(1, 5)))).isTrue();

    assertThat(answer(others.askVote(Cluster.SPARE, 2, at(1, 5)))).isTrue();
    assertThat(answer(others.askVote("s2", 2, at(1, 9)))).isFalse();
    assertThat(answer(others.askVote("s2", 3, at(1, 9)))).isTrue();
    assertThat(answer(others.askVote(Cluster.SPARE, 3, at(1, 9)))).isFalse();
  }

  @Test
  void theMarkIsLoweredBeforeAnUncommittedTailIsCutOff() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s1", 1, EMPTY, -1, "a", "b", "c"))).isTrue();
    disk.stall();

    var taken = others.append("s2", 2, at(1, 0), -1, "new");

    try (var mark = new MarkFile(cluster.network.runtime("s0"), "s0")) {
      Cluster.await()
          .until(() ->
              mark.read()
                  .filter(now -> Positions.of(now.getLogEnd()).equals(at(1, 0)))
                  .isPresent());
    }
    assertThat(headStart(taken)).as("the cut waits for the disk").isNotDone();
    disk.resume();
    assertThat(answer(taken)).isTrue();
  }

  @Test
  void aSnapshotWaitsForTheWritesThatAreQueued() throws IOException {
    headStart(others.append("s1", 1, EMPTY, -1, "a"));
    var installed = headStart(others.install("s2", 2, at(2, 2), "a", "b", "c"));

    disk.resume();

    assertThat(answer(installed)).isTrue();
    assertThat(answer(others.append("s2", 2, at(2, 2), 3, "d"))).isTrue();
    assertThat(applied(4)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aSnapshotReplacesALongerLogThatNeverCommitted() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s1", 1, EMPTY, 0, "a", "x", "y", "z"))).isTrue();

    assertThat(answer(others.install("s2", 2, at(2, 2), "a", "b", "c"))).isTrue();

    assertThat(applied(3)).containsExactly("a", "b", "c");
    assertThat(answer(others.askVote("s1", 3, at(1, 3)))).as("a vote for x, y, z").isFalse();
    // As leader it would hand these on as committed.
    await().until(() -> cluster.network.files("s0", "log_.*").isEmpty());
  }

  @Test
  void aSnapshotOfWhatTheLogHoldsKeepsTheEntriesAfterIt() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s1", 1, EMPTY, -1, "a", "b", "c"))).isTrue();

    assertThat(answer(others.install("s1", 1, at(1, 1), "a", "b"))).isTrue();

    assertThat(answer(others.append("s1", 1, at(1, 2), 3, "d"))).isTrue();
    assertThat(applied(4)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aDeposedLeadersSnapshotDoesNotBringBackItsMembers() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s2", 2, EMPTY, 0, "a"))).isTrue();

    assertThat(answer(others.installAmong(List.of("s0", "s1", "old"), "s1", 1, at(1, 5))))
        .isFalse();

    assertThat(cluster.log("s0").health().members()).containsExactly("s0", "s1", "s2");
  }

  @Test
  void aLateSnapshotOfWhatTheLogHoldsDoesNotEither() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s1", 1, EMPTY, 1, "a", "b"))).isTrue();

    assertThat(answer(others.installAmong(List.of("s0", "s1", "old"), "s1", 1, at(1, 0)))).isTrue();

    assertThat(cluster.log("s0").health().members()).containsExactly("s0", "s1", "s2");
  }

  @Test
  void aSnapshotThatIsTakenBringsItsMembers() throws IOException {
    disk.resume();

    assertThat(answer(others.installAmong(List.of("s0", "s1", "s3"), "s1", 1, at(1, 0)))).isTrue();

    assertThat(cluster.log("s0").health().members()).containsExactly("s0", "s1", "s3");
  }

  @Test
  void aKillBeforeTheOldLogIsDroppedLeavesNoOldLog() throws IOException {
    disk.resume();
    assertThat(answer(others.append("s1", 1, EMPTY, 0, "a"))).isTrue();
    Path oldLog = cluster.network.files("s0", "log_inprogress_0").getFirst();
    byte[] oldBytes = Files.readAllBytes(oldLog);
    assertThat(answer(others.install("s1", 1, at(1, 2), "a", "b", "c"))).isTrue();
    await().until(() -> cluster.network.files("s0", "log_.*").isEmpty());
    applied(3);
    cluster.stop("s0");
    Files.write(oldLog, oldBytes);

    cluster.start("s0");

    assertThat(answer(others.askVote("s2", 2, at(1, 0)))).as("a vote that loses b, c").isFalse();
    assertThat(answer(others.append("s1", 3, at(1, 2), 3, "d"))).isTrue();
    assertThat(applied(4)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aKillBetweenTheOldSnapshotAndTheNewKeepsTheOld() throws IOException {
    disk.resume();
    assertThat(answer(others.install("s1", 1, at(1, 1), "a", "b"))).isTrue();
    assertThat(answer(others.append("s1", 1, at(1, 1), 2, "c"))).isTrue();
    applied(3);
    cluster.stop("s0");
    Path snapshots = cluster.network.files("s0", "sm").getFirst();
    Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270105-120000_000"));

    cluster.start("s0");

    assertThat(answer(others.append("s1", 1, at(1, 2), 3, "d"))).isTrue();
    assertThat(applied(4)).containsExactly("a", "b", "c", "d");
  }

  private List<String> applied(int count) {
    return await().until(cluster.journal("s0")::entries, entries -> entries.size() >= count);
  }

  private static CompletableFuture<Boolean> headStart(CompletableFuture<Boolean> call) {
    call.copy().completeOnTimeout(false, HEAD_START_MS, MILLISECONDS).join();
    return call;
  }

  private static boolean answer(CompletableFuture<Boolean> call) {
    return call.orTimeout(30, SECONDS).join();
  }

  private static TermIndex at(long term, long index) {
    return TermIndex.valueOf(term, index);
  }
}
