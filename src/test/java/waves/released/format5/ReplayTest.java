package waves.released.format5;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.released.format5.proto.Attempt;
import waves.released.format5.proto.Command;
import waves.released.format5.proto.Entry;
import waves.released.format5.proto.Outcome;

/** Holds formats 4 and 5 to what their own releases recorded. Never record one again. */
class ReplayTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void everyEntryAndSnapshotMeansWhatItDidWhenItWasRecorded(int format) throws IOException {
    RecordedLogs recording = RecordedLogs.of(format);
    for (RecordedLogs.Log log : recording.logs()) {
      replay(recording, log.steps(), new Ledger(format));
      replay(
          recording,
          log.steps().subList(RecordedLogs.ENTRIES / 2, RecordedLogs.ENTRIES / 2 + 20),
          Snapshots.restore(log.halfWay()));
    }
  }

  @Test
  void theRecordingOfFormat5HasEveryKindOfCommand() throws IOException {
    assertThat(RecordedLogs.of(5).logs())
        .flatMap(RecordedLogs.Log::steps)
        .map(step -> step.entry().getCommand().getBodyCase())
        .contains(Command.BodyCase.values());
  }

  @ParameterizedTest
  @CsvSource({"4, 18", "5, 19"})
  void theRecordingHasEveryKindOfEntryAndOfMove(int format, int kindsOfEntry) throws IOException {
    Set<Entry.BodyCase> kinds = new HashSet<>();
    List<Attempt> attempts = new ArrayList<>();
    for (RecordedLogs.Log log : RecordedLogs.of(format).logs()) {
      var ledger = new Ledger(format);
      for (RecordedLogs.Step step : log.steps()) {
        kinds.add(step.entry().getBodyCase());
        attempts.addAll(ledger.apply(step.entry()).attempts());
      }
    }
    assertThat(kinds).hasSize(kindsOfEntry);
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
  void everyRecordedSnapshotIsUpgradedWhole() throws IOException {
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
      assertThat(Invariants.ofAll(ledger)).isEmpty();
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
