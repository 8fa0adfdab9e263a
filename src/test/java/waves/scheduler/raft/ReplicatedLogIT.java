package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.scheduler.raft.Cluster.await;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Revocations;
import waves.scheduler.raft.wire.Lineage;
import waves.scheduler.raft.wire.Poll;

class ReplicatedLogIT {
  @TempDir Path root;

  @Test
  void followersWhoseAppendOnceFailedStillElectALeader() throws IOException {
    Set<Object> tripped = ConcurrentHashMap.newKeySet();
    String inAppend = "RaftServerImpl.appendEntries.logComplete";
    try (Cluster cluster = Cluster.started(root, 3)) {
      CodeInjectionForTesting.put(
          inAppend,
          (follower, _, _) -> {
            Preconditions.checkState(!tripped.add(follower), "injected");
            return true;
          });
      await().until(() -> tripped.size() >= 2);
      cluster.write(10);

      cluster.stop(cluster.leader());

      cluster.write(10);
      cluster.awaitAgreement();
    } finally {
      CodeInjectionForTesting.remove(inAppend);
    }
  }

  @Test
  void aDataFolderMayHaveACommaInItsPath() throws IOException {
    try (Cluster cluster = Cluster.started(Files.createDirectory(root.resolve("a, b")), 1)) {
      cluster.write(1);
      assertThat(cluster.network.files("s0", "log_.*")).hasSize(1);
    }
    assertThat(root.resolve("a")).doesNotExist();
  }

  @Test
  void aNewLeaderHasAppliedEverythingBeforeItIsTold() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(100);
      cluster.stop(cluster.leader());

      Journal next = cluster.journal(cluster.leader());

      assertThat(next.events()).last().isEqualTo("leads after " + next.entries().size());
      cluster.awaitAgreement();
    }
  }

  @Test
  void aLongReplayOfTheLongestLogDoesNotLeaveTheClusterWithoutALeader() throws Exception {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      String replaying = cluster.followers().getFirst();
      String ready = cluster.followers().getLast();
      cluster.stop(ready);
      synchronized (cluster.journal(replaying)) {
        cluster.write(1);
        cluster.stop(leader);
        cluster.start(ready);
        Thread.sleep(Duration.ofSeconds(3));

        assertThat(cluster.journal(ready).leadingTerm())
            .as("the other leads meanwhile")
            .isPositive();
      }
    }
  }

  @Test
  void aThirtyMegabyteEntryKeepsItsPlaceAndItsLeader() throws IOException {
    byte[] large = new byte[30 << 20];
    new Random(1).nextBytes(large);
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      long term = cluster.journal(leader).leadingTerm();

      for (byte[] entry : List.of("before".getBytes(UTF_8), large, new byte[0])) {
        assertThat(cluster.log(leader).submit(term, entry)).isTrue();
      }

      await().until(() -> cluster.journal(leader).entries().size() == 3);
      assertThat(cluster.journal(leader).entries())
          .containsExactly("before", Journal.describe(large), "");
      assertThat(cluster.journal(leader).leadingTerm()).isEqualTo(term);
      cluster.awaitAgreement();
    }
  }

  /** The case of {@link PlainRatisIT#aBusyLeaderThatIsCutOffServesStaleReads}. */
  @Test
  void aBusyLeaderThatIsCutOffProvesNoReadAndStepsDown() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String old = cluster.leader();
      Journal journal = cluster.journal(old);
      long term = journal.leadingTerm();
      cluster.network.cut(old, true);

      await().until(() -> !cluster.log(old).submit(term, "read".getBytes(UTF_8)));
      await().until(() -> journal.leadingTerm() == 0);
      cluster.write(10);
      assertThat(journal.entries()).isEmpty();

      cluster.network.cut(old, false);
      cluster.awaitAgreement();
      assertThat(journal.entries()).doesNotContain("read");
    }
  }

  @Test
  void anEntryIsRefusedByAFollowerAndInALaterTerm() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      long term = cluster.journal(leader).leadingTerm();
      String follower = cluster.followers().getFirst();
      assertThat(cluster.log(follower).leaderHint()).contains(leader);
      assertThat(cluster.log(follower).submit(term, new byte[1])).isFalse();

      // Only this replica has the entry, so it alone can lead the two when the other is back.
      cluster.stop(cluster.followers().toArray(String[]::new));
      cluster.log(leader).submit(term, new byte[1]);
      await().until(() -> cluster.journal(leader).leadingTerm() == 0);
      cluster.start(follower);
      cluster.awaitAgreement();

      assertThat(cluster.journal(cluster.leader()).leadingTerm()).isGreaterThan(term);
      assertThat(cluster.log(cluster.leader()).submit(term, new byte[1])).isFalse();
      assertThat(cluster.log(leader).submit(term, new byte[1])).isFalse();
    }
  }

  @Test
  void aLeadershipOutlastsTheElectionThatRepairsAReplica() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      Journal journal = cluster.journal(leader);
      long term = journal.leadingTerm();
      long raftTerm = cluster.log(leader).health().term();
      List<String> events = journal.events();
      String follower = cluster.followers().getFirst();
      cluster.stop(follower);
      cluster.network.wipe(follower);
      cluster.start(follower);

      List<String> inLine = new ArrayList<>();
      List<String> aside = new ArrayList<>();
      await()
          .until(() -> {
            inLine.add("entry " + inLine.size());
            assertThat(cluster.log(leader).submit(term, inLine.getLast().getBytes(UTF_8))).isTrue();
            if (journal.entries().containsAll(aside)) {
              byte[] large = Arrays.copyOf(inLine.getLast().getBytes(UTF_8), 2 << 20);
              aside.add(Journal.describe(large));
              assertThat(cluster.log(leader).submitAside(term, large)).isTrue();
            }
            return cluster.log(leader).health().term() > raftTerm && !journal.leadsIn(raftTerm);
          });
      await().until(() -> journal.entries().size() == inLine.size() + aside.size());
      cluster.awaitAgreement();

      assertThat(journal.woundDownTerm()).isEqualTo(term);
      assertThat(journal.events()).isEqualTo(events);
      assertThat(journal.entries()).containsSubsequence(inLine).containsSubsequence(aside);
    }
  }

  @Test
  void aLeadershipEndsIfTheElectionThatItCallsIsNotWon() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      Journal journal = cluster.journal(leader);
      long term = journal.leadingTerm();
      String follower = cluster.followers().getFirst();
      cluster.stop(follower);
      cluster.network.wipe(follower);
      journal.beforeStanding(() -> cluster.network.cut(leader, true));
      cluster.start(follower);

      await().until(() -> journal.leadingTerm() == 0);
      assertThat(journal.woundDownTerm()).isEqualTo(term);
      assertThat(cluster.log(leader).submit(term, new byte[1])).isFalse();

      journal.beforeStanding(() -> {});
      cluster.network.cut(leader, false);
      cluster.awaitAgreement();
      assertThat(cluster.journal(cluster.leader()).leadingTerm()).isGreaterThan(term);
    }
  }

  @Test
  void entriesOvertakeALongOneThatIsSetAside() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      Journal journal = cluster.journal(leader);
      byte[] large = new byte[8 << 20];
      new Random(1).nextBytes(large);
      cluster.log(leader).submitAside(journal.leadingTerm(), large);
      cluster.write(Cluster.SNAPSHOT_EVERY + 1);
      await().until(() -> journal.entries().contains(Journal.describe(large)));
      assertThat(journal.entries().getFirst()).isEqualTo(cluster.acknowledged.getFirst());
      cluster.awaitAgreement();

      // A snapshot fell due among its pieces.
      cluster.stop(leader);
      cluster.start(leader);
      cluster.awaitAgreement();
      assertThat(cluster.journal(leader).entries()).containsOnlyOnce(Journal.describe(large));
    }
  }

  @Test
  void aLoneReplicaRestartsFromItsSnapshot() throws IOException {
    try (Cluster cluster = Cluster.started(root, 1)) {
      cluster.write(Cluster.SNAPSHOT_EVERY + 50);
      await().until(() -> !cluster.network.files("s0", "snapshot\\.\\d+_\\d+").isEmpty());
      cluster.stop("s0");

      cluster.start("s0");

      cluster.awaitAgreement();
      assertThat(cluster.journal("s0").events()).startsWith("restored");
    }
  }

  @Test
  void aLeaderWhoseDiskHangsStepsDown() throws IOException {
    CompletableFuture<Boolean> freed = new CompletableFuture<>();
    String logWriter = "SegmentedRaftLogWorker.runWorker";
    CodeInjectionForTesting.put(logWriter, (_, _, _) -> freed.join());
    try (Cluster cluster = new Cluster(root, 1)) {
      cluster.start("s0");

      await().until(() -> cluster.log("s0").health().term() > 1);

      freed.complete(true);
      cluster.write(1);
    } finally {
      CodeInjectionForTesting.remove(logWriter);
    }
  }

  @Test
  void theRaftPortTakesOnlySchedulersAndOnlyInTheirOwnName() throws Exception {
    try (Cluster cluster = Cluster.started(root, 1)) {
      Path folder = cluster.network.credentials();
      Identity agent = Identity.agent(Cluster.SPARE);
      CertificateAuthority.open(folder).issue(List.of(agent));
      Credentials spare = Credentials.load(folder, Identity.scheduler(Cluster.SPARE));
      Address port = cluster.network.address(Cluster.SPARE, "s0");
      Poll poll = Poll.getDefaultInstance();
      try (PeerLink honest = new PeerLink("s0", port, spare);
          PeerLink misdialled = new PeerLink("s1", port, spare);
          PeerLink ofAgent = new PeerLink("s0", port, Credentials.load(folder, agent))) {
        await().ignoreExceptions().until(() -> honest.poll(poll).getCaughtUp());

        assertThatThrownBy(() -> ofAgent.poll(poll)).hasMessageContaining("UNAVAILABLE");
        assertThatThrownBy(() -> misdialled.poll(poll))
            .hasStackTraceContaining("scheduler:s0 is not expected");
        Lineage own = honest.poll(poll).getLineage();
        assertThat(honest.requestVote(preVoteOf(Cluster.SPARE, own)).get().getTerm()).isPositive();
        assertThatThrownBy(() ->
                honest.requestVote(preVoteOf(Cluster.SPARE, Lineage.getDefaultInstance())).get())
            .hasMessageContaining("s0 does not take this from spare");
        assertThatThrownBy(() -> honest.requestVote(preVoteOf("s1", own)).get())
            .hasMessageContaining("s0 does not take this from spare");
      }
    }
  }

  @Test
  void aRevokedSchedulerLosesTheRaftPortEvenOnAnOpenConnection() throws Exception {
    try (Cluster cluster = Cluster.started(root, 1)) {
      Identity spare = Identity.scheduler(Cluster.SPARE);
      Credentials stolen = Credentials.load(cluster.network.credentials(), spare);
      Poll poll = Poll.getDefaultInstance();
      try (var link = new PeerLink("s0", cluster.network.address(Cluster.SPARE, "s0"), stolen)) {
        await().ignoreExceptions().until(() -> link.poll(poll).getCaughtUp());

        cluster.journal("s0").revoked(new Revocations(Map.of(spare.toString(), Long.MAX_VALUE)));

        assertThatThrownBy(() -> link.poll(poll)).hasMessageContaining("does not take this");
      }
    }
  }

  @Test
  void aReportCarriesMoreRevocationsThanThisReleaseWouldLog() throws Exception {
    try (Cluster cluster = Cluster.started(root, 1)) {
      Map<String, Long> revoked = new HashMap<>();
      for (long i = 0; i < 4_300; i++) {
        revoked.put("agent:%04d".formatted(i) + Character.toString(0x1F30A).repeat(251), i);
      }
      cluster.journal("s0").revoked(new Revocations(revoked));
      var own = Credentials.load(cluster.network.credentials(), Identity.scheduler(Cluster.SPARE));
      try (var link = new PeerLink("s0", cluster.network.address(Cluster.SPARE, "s0"), own)) {
        await()
            .ignoreExceptions()
            .until(() ->
                link.poll(Poll.getDefaultInstance()).getRevoked().getEpochMsMap().equals(revoked));
      }
    }
  }

  @Test
  void aPortInUseIsAnErrorThatNamesIt() throws IOException {
    try (Network network = new Network(root, List.of("s0"));
        ServerSocket taken = new ServerSocket()) {
      ReplicaConfig config = network.plugIn("s0", List.of("s0"));
      taken.bind(config.listen().resolve());

      assertThatThrownBy(() -> RatisLog.start(config, new Journal()))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll(config.listen().toString(), "in use");
    }
  }

  private static RequestVoteRequestProto preVoteOf(String candidate, Lineage lineage) {
    return RequestVoteRequestProto.newBuilder()
        .setPreVote(true)
        .setServerRequest(
            Lineages.stamp(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(candidate))
                    .setReplyId(ByteString.copyFromUtf8("s0"))
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP))
                    .build(),
                lineage))
        .build();
  }
}
