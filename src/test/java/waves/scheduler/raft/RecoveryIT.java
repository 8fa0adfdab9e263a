package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.scheduler.raft.Cluster.SPARE;
import static waves.scheduler.raft.Cluster.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.scheduler.raft.ReplicaHealth.State;

class RecoveryIT {
  private static final Duration THREE_ELECTION_TIMEOUTS =
      Duration.ofMillis(3 * PeerHealth.LEAST_PATIENCE_MS);

  @TempDir Path root;

  /** Ratis's election thread does this without the server's lock, for as long as a sync takes. */
  @Test
  void aTermThatAnElectionHasRaisedAndNotYetWrittenStopsNoReplica() throws Exception {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String follower = cluster.followers().getFirst();
      var raft = (LocalRaft) member(cluster.log(follower), "raft");
      var term = (AtomicLong) member(member(member(raft, "division"), "state"), "currentTerm");

      long raised = term.incrementAndGet();

      await()
          .until(() ->
              cluster.journal(follower).failure.isDone() || raft.stored().getTerm() >= raised);
      assertThat(cluster.journal(follower).failure).isNotDone();
      cluster.write(5);
      cluster.awaitAgreement();
    }
  }

  private static Object member(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  @Test
  void aReplicaThatCannotWriteItsTermStopsAndRejoinsOnceItCan() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String follower = cluster.followers().getFirst();
      cluster.network.cut(follower, true);
      String leader = cluster.leader();
      cluster.stop(leader);
      cluster.start(leader);
      cluster.write(5);
      Path termFile = cluster.network.files(follower, "raft-meta").getFirst();
      Path obstacle = Files.createDirectory(termFile.resolveSibling("raft-meta.tmp"));
      Files.createFile(obstacle.resolve("content"));

      cluster.network.cut(follower, false);

      await().until(cluster.journal(follower).failure::isDone);
      assertThat(cluster.journal(follower).failure.join())
          .hasMessageContaining("could not be written");
      cluster.stop(follower);
      Files.delete(obstacle.resolve("content"));
      Files.delete(obstacle);
      cluster.start(follower);
      cluster.write(5);
      cluster.awaitAgreement();
    }
  }

  /** The case of {@link PlainRatisIT#anOldDiskVotesAtOnceAndAcknowledgedWritesAreLost}. */
  @Test
  void anOldDiskWaitsForTheOnlyReplicaThatHasTheWrites() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String behind = cluster.followers().get(0);
      String rewound = cluster.followers().get(1);
      String intact = cluster.leader();
      cluster.stop(behind);
      cluster.network.backUp(rewound);
      cluster.write(100);
      cluster.stop(intact, rewound);
      cluster.network.rewind(rewound);

      cluster.start(List.of(behind, rewound));

      await().until(() -> cluster.log(rewound).health().waitingFor().equals(List.of(intact)));
      await()
          .during(THREE_ELECTION_TIMEOUTS)
          .until(() -> cluster.log(behind).leaderHint().isEmpty());
      assertThat(cluster.log(rewound).health().detail()).startsWith("waiting for " + intact);
      cluster.start(intact);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aFallenLeaderWithEntriesOfItsOwnCatchesUpWhileWritesGoOn() throws IOException {
    int ownEntries = 2_000;
    // No snapshot comes to the rescue.
    try (Cluster cluster = new Cluster(root, 3, Integer.MAX_VALUE)) {
      cluster.start(cluster.ids);
      cluster.awaitAgreement();
      String fallen = cluster.leader();
      long term = cluster.journal(fallen).leadingTerm();
      cluster.network.cut(fallen, true);
      for (int i = 0; i < ownEntries; i++) {
        assertThat(cluster.log(fallen).submit(term, new byte[1])).isTrue();
      }
      await().until(() -> cluster.journal(fallen).leadingTerm() == 0);
      cluster.stop(fallen);
      cluster.network.cut(fallen, false);
      cluster.write(ownEntries);
      // Whoever leads next begins its search beyond the end of the fallen leader's log.
      String next = cluster.leader();
      cluster.stop(next);
      cluster.start(next);
      cluster.write(1);

      cluster.start(fallen);

      await()
          .until(() -> {
            String leader = cluster.leader();
            cluster.log(leader).submit(cluster.journal(leader).leadingTerm(), new byte[1]);
            return cluster.journal(fallen).entries().contains(cluster.acknowledged.getLast());
          });
      cluster.awaitAgreement();
    }
  }

  @Test
  void aTermFileThatAFullDiskEmptiedMakesAnOldDisk() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String victim = cluster.followers().get(0);
      String other = cluster.followers().get(1);
      cluster.write(20);
      cluster.awaitAgreement();
      cluster.stop(victim, other);
      Files.writeString(cluster.network.files(victim, "raft-meta").getFirst(), "");

      cluster.start(victim);

      await().until(() -> cluster.log(victim).health().waitingFor().equals(List.of(other)));
      cluster.start(other);
      cluster.write(20);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aWipedAndARewoundDiskAreRepairedUnderASittingLeader() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String victim = cluster.followers().getFirst();
      cluster.network.backUp(victim);
      cluster.write(2 * Cluster.SNAPSHOT_EVERY);
      cluster.awaitAgreement();
      cluster.stop(victim);
      cluster.network.rewind(victim);
      cluster.start(victim);
      cluster.awaitAgreement();

      cluster.write(2 * Cluster.SNAPSHOT_EVERY);
      String leader = cluster.leader();
      await().until(() -> cluster.network.files(leader, "log_0-.*").isEmpty());
      cluster.stop(victim);
      cluster.network.wipe(victim);
      cluster.start(victim);
      cluster.awaitAgreement();
      assertThat(cluster.journal(victim).events()).contains("restored");

      // The repaired disk is now half of the only majority, and passes its own mark.
      cluster.stop(leader, victim);
      cluster.start(victim);
      cluster.write(10);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aRestartWhileAnotherIsDownNeedsNobodyAndNorDoesARebootOfAll() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String down = cluster.followers().getFirst();
      cluster.stop(down);
      cluster.write(20);
      String restarted = cluster.leader();
      cluster.stop(restarted);
      cluster.start(restarted);
      cluster.write(20);

      cluster.start(down);
      cluster.stop("s0", "s1", "s2");
      for (String id : cluster.ids) {
        cluster.network.reboot(id);
      }
      cluster.start(cluster.ids);

      cluster.write(20);
      cluster.awaitAgreement();
    }
  }

  @Test
  void anOperatorMayVouchWhenANeededReplicaIsGone() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(20);
      cluster.awaitAgreement();
      cluster.stop("s1", "s2");
      cluster.network.wipe("s1");
      cluster.start("s1");
      await().until(() -> cluster.log("s1").health().waitingFor().equals(List.of("s2")));

      cluster.log("s1").vouch();
      cluster.awaitAgreement();

      assertThatThrownBy(() -> replace(cluster, "s1")).hasMessageContaining("s1 is running");
      assertThatThrownBy(() -> replace(cluster, "s9")).hasMessageContaining("must be a member");
    }
  }

  @Test
  void aDeadReplicaIsReplacedByANewOne() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.stop("s2");
      cluster.write(2 * Cluster.SNAPSHOT_EVERY);
      cluster.start(SPARE, List.of("s0", "s1", SPARE));
      await().until(() -> cluster.log(SPARE).health().state() == State.CATCHING_UP);

      await().ignoreExceptions().until(() -> replace(cluster, "s2").contains(SPARE));

      cluster.awaitAgreement();
      cluster.stop("s0");
      cluster.write(10);
      cluster.awaitAgreement();
      assertThat(cluster.log(SPARE).health().members()).containsExactly("s0", "s1", SPARE);
    }
  }

  @Test
  void aReplacedReplicaWhoseMachineBootsAgainStopsAndCausesNoElection() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(1);
      cluster.awaitAgreement();
      cluster.stop("s2");
      cluster.start(SPARE, List.of("s0", "s1", SPARE));
      await().ignoreExceptions().until(() -> replace(cluster, "s2").contains(SPARE));
      cluster.awaitAgreement();
      long term = cluster.log("s0").health().term();

      cluster.network.reboot("s2");
      cluster.start("s2");

      await().until(cluster.journal("s2").failure::isDone);
      assertThat(cluster.journal("s2").failure.join()).hasMessageContaining("no longer a member");
      assertThat(cluster.log("s0").health().term()).isEqualTo(term);
    }
  }

  @Test
  void aRebootedReplicaCountsAMemberThatJoinedWhileItWasDown() throws IOException {
    try (Cluster cluster = Cluster.started(root, 5)) {
      cluster.write(1);
      cluster.awaitAgreement();
      cluster.stop("s1", "s4");
      cluster.network.reboot("s1");
      List<String> members = List.of("s0", "s1", "s2", "s3", SPARE);
      cluster.start(SPARE, members);
      await().ignoreExceptions().until(() -> replace(cluster, "s4").contains(SPARE));
      cluster.awaitAgreement();
      cluster.stop("s0", "s2");

      cluster.start("s1", members);

      await().until(cluster.log("s1")::knowsRevocations);
      assertThat(cluster.log("s1").learnRevocations(Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void oneOfFiveIsRepairedWhileAnotherIsDown() throws IOException {
    try (Cluster cluster = Cluster.started(root, 5)) {
      cluster.write(20);
      cluster.stop("s3", "s4");
      cluster.network.wipe("s3");

      cluster.start("s3");

      cluster.awaitAgreement();
      cluster.stop(cluster.leader());
      cluster.write(20);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aTornLogIsCutAndRepaired() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(50);
      cluster.awaitAgreement();
      cluster.stop("s0");
      Path open = cluster.network.files("s0", "log_inprogress_.*").getFirst();
      try (RandomAccessFile file = new RandomAccessFile(open.toFile(), "rw")) {
        file.seek(Files.size(open) - 500);
        file.write(new byte[] {1, 2, 3, 4, 5, 6, 7, 8});
      }

      cluster.start("s0");

      cluster.awaitAgreement();
    }
  }

  private static List<String> replace(Cluster cluster, String dead) {
    String leader = cluster.leader();
    return cluster.log(leader).replace(dead, SPARE, cluster.network.address(leader, SPARE)).join();
  }
}
