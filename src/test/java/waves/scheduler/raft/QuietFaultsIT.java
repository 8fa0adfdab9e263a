package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.scheduler.raft.Cluster.SPARE;
import static waves.scheduler.raft.Cluster.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.net.Address;

/** Faults of one connection or one disk, with no writer to shake the log loose afterwards. */
class QuietFaultsIT {
  @TempDir Path root;

  @Test
  void anEntryWhoseAcknowledgementsAreLostCommitsWithNoOtherAfterIt() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String leader = cluster.leader();
      cluster.stop(cluster.followers().getFirst());
      String follower = cluster.followers().getFirst();
      cluster.write(1);
      Relay path = cluster.network.relay(leader, follower);
      Path file = cluster.network.files(follower, "log_inprogress_.*").getFirst();

      path.loseAnswers();
      cluster.log(leader).submit(cluster.journal(leader).leadingTerm(), "quiet".getBytes(UTF_8));
      await().until(() -> new String(Files.readAllBytes(file), UTF_8).contains("quiet"));
      path.breakConnections();

      await().until(() -> cluster.journal(leader).entries().contains("quiet"));
    }
  }

  @Test
  void theLeadPassesToTheOnlyReplicaThatHearsAllTheAgents() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(5);
      cluster.awaitAgreement();
      // Of two equal followers the lower id would stand first.
      String fittest = cluster.followers().getLast();

      cluster.journal(fittest).agents = 10;

      await().until(() -> cluster.leader().equals(fittest));
      cluster.write(5);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aFollowerWhoseAppendsAloneAreSwallowedIsDialledAgain() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      Relay path = cluster.network.relay(cluster.leader(), cluster.followers().getFirst());
      path.forgetConnectionThatCarries(100_000);

      String leader = cluster.leader();
      byte[] large = new byte[200_000];
      cluster.log(leader).submit(cluster.journal(leader).leadingTerm(), large);

      await().until(() -> cluster.journal(leader).entries().contains(Journal.describe(large)));
      cluster.awaitAgreement();
    }
  }

  @Test
  void aReplicaThatHasLostAnOlderLogFileDoesNotStart() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(10);
      String first = cluster.leader();
      cluster.stop(first);
      cluster.write(10);
      cluster.awaitAgreement();
      String victim = cluster.followers().getFirst();
      cluster.stop(victim);
      try (var file = open(cluster.network.files(victim, "log_0-.*").getFirst())) {
        file.seek(20);
        file.writeLong(-1);
      }

      for (int start = 0; start < 2; start++) {
        assertThatThrownBy(() -> cluster.start(victim)).hasMessageContaining("damaged or missing");
      }
    }
  }

  @Test
  void aLogThatIsTornBackPastItsSnapshotIsRepaired() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      String victim = cluster.followers().getFirst();
      cluster.write(Cluster.SNAPSHOT_EVERY + 20);
      await().until(() -> !cluster.network.files(victim, "snapshot\\.\\d+_\\d+").isEmpty());
      cluster.stop(victim);
      try (var file = open(cluster.network.files(victim, "log_inprogress_.*").getFirst())) {
        file.setLength(1_000);
      }

      cluster.start(victim);

      cluster.awaitAgreement();
    }
  }

  @Test
  void aReplacementIsRepeatedWithItsAddressMended() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3);
        Relay nowhere = new Relay()) {
      String dead = cluster.followers().getFirst();
      cluster.stop(dead);
      String leader = cluster.leader();
      cluster.start(SPARE, List.of(leader, cluster.followers().getFirst(), SPARE));
      await().until(() -> cluster.log(SPARE).health().state() == ReplicaHealth.State.CATCHING_UP);
      await()
          .untilAsserted(() ->
              assertThatThrownBy(
                      () -> cluster.log(leader).replace(dead, SPARE, nowhere.address()).join())
                  .hasMessageContaining("NOPROGRESS"));

      Address right = cluster.network.address(leader, SPARE);
      await()
          .ignoreExceptions()
          .until(() ->
              cluster.log(cluster.leader()).replace(dead, SPARE, right).join().contains(SPARE));

      cluster.awaitAgreement();
      assertThat(cluster.log(SPARE).health().members()).contains(SPARE).doesNotContain(dead);
    }
  }

  private static RandomAccessFile open(Path file) throws IOException {
    return new RandomAccessFile(file.toFile(), "rw");
  }
}
