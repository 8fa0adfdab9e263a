package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.raft.Cluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.ledger.Eras;
import waves.net.Credentials;
import waves.net.Identity;
import waves.scheduler.raft.ReplicaHealth.State;
import waves.scheduler.raft.wire.ColdStart;
import waves.scheduler.raft.wire.Lineage;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.TermStarts;

/** Disks that look sound from inside, and are not this member's. */
class IdentityIT {
  @TempDir Path root;

  @Test
  void aDiskOfAnEarlierClusterIsRefusedEvenWithItsMark() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(30);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      cluster.network.changeMachine("s0");
      cluster.network.wipe("s1");
      cluster.network.wipe("s2");
      cluster.acknowledged.clear();
      cluster.start(cluster.ids);
      cluster.write(10);
      cluster.awaitAgreement();

      cluster.stop("s0");
      cluster.network.changeMachine("s0");
      cluster.start("s0");

      await().until(cluster.journal("s0").failure::isDone);
      assertThat(cluster.journal("s0").failure.join()).hasMessageContaining("another cluster");
      cluster.stop("s0");
      cluster.write(10);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aDiskWithEntriesThatARestoreUndidIsRefusedEvenWithItsMark() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(5);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      for (String id : cluster.ids) {
        cluster.network.backUp(id);
      }
      List<String> backedUp = List.copyOf(cluster.acknowledged);
      cluster.start(cluster.ids);
      cluster.write(5);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      cluster.network.changeMachine("s0");
      for (String id : cluster.ids) {
        cluster.network.rewind(id);
      }
      cluster.acknowledged.retainAll(backedUp);
      cluster.start(cluster.ids);
      cluster.write(20);
      cluster.awaitAgreement();

      cluster.stop("s0");
      cluster.network.changeMachine("s0");
      cluster.start("s0");

      await().until(cluster.journal("s0").failure::isDone);
      assertThat(cluster.journal("s0").failure.join()).hasMessageContaining("gone on without");
      cluster.stop("s0");
      cluster.network.wipe("s0");
      cluster.start("s0");
      cluster.write(5);
      cluster.awaitAgreement();
    }
  }

  /** The record of a cold start is ordered by a clock, so one that was far ahead defeats it. */
  @Test
  void soIsABackupWhoseOwnColdStartHadAClockThatWasAhead() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(5);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      for (String id : cluster.ids) {
        cluster.network.backUp(id);
        cluster.network.reboot(id);
      }
      List<String> backedUp = List.copyOf(cluster.acknowledged);
      cluster.start(cluster.ids);
      cluster.write(30);
      cluster.awaitAgreement();
      awaitTermRecords(cluster);
      cluster.stop("s0", "s1", "s2");
      setClockAhead(cluster.network.disk("s0").resolve("s0/identity"));
      cluster.network.changeMachine("s0");
      for (String id : cluster.ids) {
        cluster.network.rewind(id);
      }
      cluster.acknowledged.retainAll(backedUp);
      cluster.start(cluster.ids);
      cluster.write(20);
      cluster.awaitAgreement();

      awaitTermRecords(cluster);
      cluster.stop("s0");
      cluster.network.changeMachine("s0");
      cluster.network.reboot("s0");
      cluster.start("s0");

      await().until(cluster.journal("s0").failure::isDone);
      assertThat(cluster.journal("s0").failure.join()).hasMessageContaining("gone on without");
      cluster.stop("s0");
      cluster.write(5);
      cluster.network.wipe("s0");
      cluster.start("s0");
      cluster.awaitAgreement();
    }
  }

  /** A follower learns where the leader's term began from its next poll, within a second. */
  private static void awaitTermRecords(Cluster cluster) {
    long term = cluster.log(cluster.leader()).health().term();
    for (String id : cluster.ids) {
      var file =
          new StoredMessage<>(cluster.network.disk(id).resolve(id + "/terms"), TermStarts.parser());
      await()
          .until(() ->
              file.read().getStartsList().stream().anyMatch(start -> start.getTerm() == term));
    }
  }

  /** Rewrites a disk's identity as if its last cold start had been dated a day ahead. */
  private static void setClockAhead(Path file) throws IOException {
    long day = Duration.ofDays(1).toMillis() << Eras.GENERATION_RANDOM_BITS;
    Lineage.Builder lineage = Lineage.parseFrom(Files.readAllBytes(file)).toBuilder();
    ColdStart.Builder start = lineage.getColdStartsBuilderList().getLast();
    start.setNumber(start.getNumber() + day);
    long generation = lineage.getGenerationsOrThrow("s0") + day;
    start.putGenerations("s0", generation);
    lineage.putGenerations("s0", generation).setTookPart(generation);
    Files.write(file, lineage.build().toByteArray());
  }

  @Test
  void soIsOneThatWasAwayWhileARestoredDiskWasVouchedFor() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(5);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      cluster.network.backUp("s1");
      List<String> backedUp = List.copyOf(cluster.acknowledged);
      cluster.start(List.of("s1", "s2"));
      cluster.write(5);
      cluster.awaitAgreement();
      cluster.stop("s1", "s2");
      cluster.network.rewind("s1");
      cluster.acknowledged.retainAll(backedUp);
      cluster.start(List.of("s0", "s1"));
      await().until(() -> cluster.log("s1").health().waitingFor().equals(List.of("s2")));
      cluster.log("s1").vouch();
      cluster.write(20);
      cluster.awaitAgreement();

      cluster.start("s2");

      await().until(cluster.journal("s2").failure::isDone);
      assertThat(cluster.journal("s2").failure.join()).hasMessageContaining("gone on without");
    }
  }

  @Test
  void aBackupFromBeforeARebootOfEveryMachineIsRepaired() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      for (int reboot = 0; reboot < 3; reboot++) {
        cluster.write(5);
        cluster.awaitAgreement();
        cluster.stop("s0", "s1", "s2");
        if (reboot == 1) {
          cluster.network.backUp("s0");
        }
        for (String id : cluster.ids) {
          cluster.network.reboot(id);
        }
        cluster.start(cluster.ids);
      }
      cluster.write(5);
      cluster.awaitAgreement();

      cluster.stop("s0");
      cluster.network.rewind("s0");
      cluster.start("s0");

      cluster.awaitAgreement();
    }
  }

  @Test
  void disksThatAreEmptiedOneByOneFormAnotherCluster() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(10);
      cluster.awaitAgreement();
      await().until(() -> lineage(cluster, "s2").getSealed());
      List<Long> old = lineage(cluster, "s2").getFoundersList();
      cluster.stop("s0", "s1");
      cluster.network.wipe("s0");
      cluster.network.wipe("s1");
      cluster.start("s0");
      await().until(() -> lineage(cluster, "s0").getFoundersList().equals(old));
      cluster.stop("s2");
      cluster.network.wipe("s2");
      cluster.acknowledged.clear();

      cluster.start(List.of("s1", "s2"));
      cluster.write(10);
      cluster.awaitAgreement();

      for (String id : cluster.ids) {
        assertThat(lineage(cluster, id).getFoundersList()).doesNotContainAnyElementsOf(old);
      }
    }
  }

  private static Lineage lineage(Cluster cluster, String id) throws IOException {
    return Lineage.parseFrom(Files.readAllBytes(cluster.network.files(id, "identity").getFirst()));
  }

  @Test
  void foldersWithNoIdentityGainOneAndThenOneWithoutIsRefused() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(10);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      for (String id : cluster.ids) {
        Files.delete(cluster.network.files(id, "identity").getFirst());
      }
      cluster.network.backUp("s0");

      cluster.start(cluster.ids);
      cluster.write(10);
      cluster.awaitAgreement();
      for (String id : cluster.ids) {
        await().until(() -> lineage(cluster, id).getSealed());
      }
      cluster.stop("s0");
      cluster.network.rewind("s0");
      cluster.start("s0");

      await().until(cluster.journal("s0").failure::isDone);
      assertThat(cluster.journal("s0").failure.join()).hasMessageContaining("is from before");
    }
  }

  @Test
  void aMachineThatIsNotAtItsIdsAddressDoesNotTakeTheIdWhileItsOwnerRestarts() throws Exception {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(10);
      cluster.awaitAgreement();
      cluster.stop("s0", "s1", "s2");
      cluster.start("s1");
      Lineage real = lineage(cluster, "s2");
      long later = Lineages.generation(real, "s2") + 1;
      var claim =
          Poll.newBuilder()
              .setSender("s2")
              .setLineage(real.toBuilder().putGenerations("s2", later));
      var own = Credentials.load(cluster.network.credentials(), Identity.scheduler("s2"));
      try (var old = new PeerLink("s1", cluster.network.address("s2", "s1"), own)) {
        await().ignoreExceptions().until(() -> old.poll(claim.build()).getCaughtUp());
      }

      cluster.start("s2");

      cluster.write(10);
    }
  }

  @Test
  void aSecondMachineWithAnIdThatIsInUseStops() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(1);
      cluster.awaitAgreement();
      var journal = new Journal();

      try (var _ = RatisLog.start(cluster.network.beside("s2", cluster.ids), journal)) {
        await().until(journal.failure::isDone);
      }

      assertThat(journal.failure.join()).hasMessageContaining("reach another machine as s2");
      assertThat(cluster.journal("s2").failure).isNotDone();
    }
  }

  @Test
  void twoMachinesThatOnePeerEachReachesDoNotKeepTakingTheirIdFromEachOther() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(1);
      cluster.awaitAgreement();
      ReplicaConfig second = cluster.network.beside("s2", cluster.ids);
      cluster.network.relay("s0", "s2").leadTo(second.listen());
      cluster.stop("s0");
      cluster.start("s0");
      Set<Long> disks = new HashSet<>();

      try (var _ = RatisLog.start(second, new Journal())) {
        long endMs = PeerHealth.nowMs() + 6_000;
        await()
            .until(() -> {
              disks.add(Lineages.generation(lineage(cluster, "s1"), "s2"));
              return PeerHealth.nowMs() > endMs;
            });
      }

      // Each machine's first disk, and one claim of each.
      assertThat(disks).hasSizeLessThanOrEqualTo(4);
    }
  }

  @Test
  void aMachineWhoseIdHasMovedOnWaitsThoughItsMarkFitsItsDisk() throws IOException {
    try (Cluster cluster = Cluster.started(root, 3)) {
      cluster.write(10);
      cluster.awaitAgreement();
      cluster.stop("s2");
      cluster.network.changeMachine("s2");
      cluster.start("s2");
      cluster.awaitAgreement();
      cluster.stop("s1");
      cluster.write(10);
      cluster.stop("s0", "s2");

      cluster.network.changeMachine("s2");
      cluster.start(List.of("s2", "s1"));

      await().until(() -> cluster.log("s2").health().waitingFor().equals(List.of("s0")));
      assertThat(cluster.log("s1").health().state()).isEqualTo(State.ELECTING);
      cluster.start("s0");
      cluster.awaitAgreement();
    }
  }
}
