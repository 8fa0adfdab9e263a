package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;

/** Holds format 4 to what its own release recorded. Never record it again. */
class Format4Test {
  @Test
  void everyEntryAndSnapshotMeansWhatItDidWhenItWasRecorded() throws IOException {
    RecordedLogs recording = RecordedLogs.of(4);
    for (RecordedLogs.Log log : recording.logs()) {
      replay(recording, log.steps(), new Ledger(4));
      replay(
          recording,
          log.steps().subList(RecordedLogs.ENTRIES / 2, RecordedLogs.ENTRIES / 2 + 20),
          Snapshots.restore(log.halfWay()));
    }
  }

  @Test
  void theRecordingHasEveryKindOfEntryAndOfMove() throws IOException {
    Set<Entry.BodyCase> kinds = new HashSet<>();
    List<Attempt> attempts = new ArrayList<>();
    for (RecordedLogs.Log log : RecordedLogs.of(4).logs()) {
      var ledger = new Ledger(4);
      for (RecordedLogs.Step step : log.steps()) {
        kinds.add(step.entry().getBodyCase());
        attempts.addAll(ledger.apply(step.entry()).attempts());
      }
    }
    assertThat(kinds).hasSize(18);
    assertThat(attempts)
        .anyMatch(Attempt::getDoubted)
        .filteredOn(attempt -> attempt.getOutcome() == Outcome.LANDED)
        .anyMatch(Attempt::hasDisks)
        .anyMatch(Attempt::getDrainsOnly)
        .anyMatch(Attempt::getStaged)
        .anyMatch(attempt -> attempt.getBooking() != 0);
  }

  private static void replay(
      RecordedLogs recording, Iterable<RecordedLogs.Step> steps, Ledger ledger) {
    for (RecordedLogs.Step step : steps) {
      assertThat(ledger.apply(step.entry()).faults()).isEmpty();
      assertThat(recording.digest(ledger))
          .withFailMessage(() -> "The meaning of this released entry has changed.\n" + step.entry())
          .isEqualTo(step.digest());
    }
  }

  @Test
  void everyRecordedSnapshotIsUpgradedWholeAndGoesOn() throws IOException {
    for (RecordedLogs.Log log : RecordedLogs.of(4).logs()) {
      Ledger old = Snapshots.restore(log.halfWay());
      Ledger ledger = Upgrade.of(old);
      assertThat(ledger.attempts().all()).containsExactlyElementsOf(old.attempts().all());
      assertThat(ledger.transfers().all()).containsExactlyElementsOf(old.transfers().all());
      assertThat(ledger.controls()).isEqualTo(old.controls());
      for (VmState vm : old.fleet().all()) {
        assertThat(ledger.fleet().get(vm.name()))
            .returns(vm.host(), VmState::host)
            .returns(vm.askedHall(), VmState::askedHall);
      }
      var entries = new RandomEntries(log.halfWay().getSerializedSize(), ledger).withEverything();
      for (int i = 0; i < 50; i++) {
        assertThat(Invariants.ofAll(ledger)).isEmpty();
        assertThat(ledger.apply(entries.next()).faults()).isEmpty();
      }
    }
  }

  @Test
  void noHostThatIsOutCountsAsFoundEmptyAfterTheUpgrade() throws IOException {
    assertThat(RecordedLogs.of(4).logs())
        .flatMap(log -> Upgrade.of(Snapshots.restore(log.halfWay())).fleet().hostDrains().all())
        .anyMatch(drain -> drain.getVacantAtUpgradeCount() > 0)
        .allMatch(drain -> Collections.disjoint(drain.getEmptiedList(), drain.getOutList()));
  }
}
