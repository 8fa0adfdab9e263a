package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Entry;
import waves.control.proto.Proof;
import waves.control.proto.TableRows;

/**
 * Holds format 6 to what its own release, b41f9d86, recorded. Never record it again. The snapshots
 * must match to the byte, because schedulers of both releases install each other's in an upgrade.
 */
class RecordedRowsTest {
  @Test
  void everyEntryAndSnapshotMeansWhatItDidWhenItWasRecorded() throws IOException {
    for (RecordedRows log : RecordedRows.of(6)) {
      replay(log.steps(), new LedgerReplica());
      replay(
          log.steps().subList(RecordedRows.ENTRIES / 2, RecordedRows.ENTRIES),
          new LedgerReplica(log.halfWay()));
    }
  }

  private static void replay(List<RecordedRows.Step> steps, LedgerReplica replica) {
    for (RecordedRows.Step step : steps) {
      if (LedgerReplica.isToHold(step.entry())) {
        replica.hold(step.entry(), null);
      } else {
        assertThat(replica.store(step.entry()).applied().faults()).isEmpty();
      }
      assertThat(RecordedRows.digest(replica.snapshot().get()))
          .withFailMessage(() -> "The meaning of this released entry has changed.\n" + step.entry())
          .isEqualTo(step.digest());
    }
  }

  @Test
  void todaysRulesGoOnFromEveryRecordedSnapshot() throws IOException {
    long seed = 0;
    for (RecordedRows log : RecordedRows.of(6)) {
      Ledger ledger = LedgerSnapshots.restore(log.halfWay());
      var entries = new RandomEntries(seed++, ledger).withShutOffVms();
      for (int i = 0; i < 50; i++) {
        assertThat(Invariants.ofAll(ledger)).as("seed %d", seed).isEmpty();
        assertThat(ledger.apply(entries.next()).faults()).as("seed %d", seed).isEmpty();
      }
    }
  }

  @Test
  void aSnapshotHasTodaysFormatOnlyOnceAnEntryOfItHasCommitted() throws IOException {
    var replica = new LedgerReplica(RecordedRows.of(6).getFirst().halfWay());
    Entry first =
        replica.propose(
            Entry.newBuilder()
                .setVersion(Ledger.FORMAT_VERSION)
                .setProof(Proof.getDefaultInstance())
                .build());
    assertThat(replica.snapshot().get().getVersion()).isEqualTo(6);

    replica.store(first);

    assertThat(replica.snapshot().get().getVersion()).isEqualTo(Ledger.FORMAT_VERSION);
  }

  @Test
  void theRecordingChangesEveryTableButThatOfRetiredIds() throws IOException {
    assertThat(
            RecordedRows.of(6).stream()
                .flatMap(log -> log.steps().stream())
                .flatMap(step -> step.entry().getDecision().getTablesList().stream())
                .map(TableRows::getTable)
                .distinct())
        .hasSize(40);
  }
}
