package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import waves.control.proto.Entry;
import waves.control.proto.Proof;
import waves.control.proto.Reply;
import waves.control.proto.Snapshot;

/** What replay does, for logs of every kind of entry in any order. */
class ReplayTest {
  private static final int LOGS = 40;
  private static final int ENTRIES = 300;

  private static Path file(Format format) {
    return Path.of("src/test/replay/format-" + format.version() + ".gz");
  }

  /** {@code -Dreplay.record} records the current format. Never do that once it is released. */
  @BeforeAll
  static void recordIfAsked() throws IOException {
    if (System.getProperty("replay.record") == null) {
      return;
    }
    var recording = new Recording(Recording.presentFields(), new ArrayList<>());
    for (int seed = 0; seed < LOGS; seed++) {
      var ledger = new Ledger();
      var entries = new RandomEntries(seed, ledger, Ledger.FORMAT_VERSION);
      List<Recording.Step> log = new ArrayList<>();
      while (log.size() < ENTRIES) {
        Entry entry = entries.next();
        ledger.apply(entry);
        log.add(new Recording.Step(entry, recording.digest(ledger)));
      }
      recording.logs().add(log);
    }
    recording.write(file(Format.CURRENT));
  }

  @ParameterizedTest
  @EnumSource
  void everyEntryMeansWhatItDidWhenItsFormatWasRecorded(Format format) throws IOException {
    Recording recording = Recording.read(file(format));
    assertThat(recording.logs()).hasSize(LOGS);
    for (List<Recording.Step> log : recording.logs()) {
      var ledger = new Ledger();
      for (Recording.Step step : log) {
        assertThat(ledger.apply(step.entry()).faults()).isEmpty();
        assertThat(recording.digest(ledger))
            .withFailMessage(() ->
                "The meaning of this entry has changed. Add a Format, and change it only there.\n"
                    + step.entry())
            .isEqualTo(step.digest());
      }
    }
  }

  /** The recording's digests show that the snapshots are those that its release took. */
  @ParameterizedTest
  @EnumSource(names = "V2")
  void aSnapshotOfAnEarlierReleaseGoesOnAsItsLogDoes(Format format) throws IOException {
    for (List<Recording.Step> log : Recording.read(file(format)).logs()) {
      var ledger = new Ledger();
      log.forEach(step -> ledger.apply(step.entry()));
      Snapshot.Builder stored = Snapshots.take(ledger).toBuilder().clearBeforeFormat3();
      Ledger restored = Snapshots.restore(stored.setVersion(format.version()).build());
      var entries = new RandomEntries(log.getLast().digest(), ledger, Ledger.FORMAT_VERSION);
      for (int i = 0; i < ENTRIES / 3; i++) {
        Entry entry = entries.next();
        assertThat(ledger.apply(entry).faults()).isEmpty();
        restored.apply(entry);
        assertThat(Snapshots.take(restored)).isEqualTo(Snapshots.take(ledger));
      }
    }
  }

  /** {@code -Dreplay.seeds=N} runs more. */
  @Test
  void theLedgerStaysWholeAndASnapshotLosesNothing() {
    LongStream.range(0, Long.getLong("replay.seeds", 100)).forEach(ReplayTest::replayTwice);
  }

  /**
   * Half of the logs begin in an older format, and go on in the current one as after an upgrade.
   */
  private static void replayTwice(long seed) {
    var ledger = new Ledger();
    var restored = new Ledger();
    int upgradeAt = seed % 2 == 0 ? 0 : ENTRIES / 2;
    Format older = seed % 4 == 1 ? Format.V1 : Format.V2;
    var entries = new RandomEntries(seed, ledger, older.version());
    for (int i = 0; i < ENTRIES; i++) {
      if (i == upgradeAt) {
        entries.upgrade();
      }
      Entry entry = entries.next();
      if (i == upgradeAt) {
        // A leader's first entry, which completes what the older format left out.
        entry = entry.toBuilder().setProof(Proof.getDefaultInstance()).build();
      }
      Intake intake = Intake.of(entry.getCommand());
      if (intake != null && ledger.hasInventory()) {
        intake.reuse(ledger.fleet().copy());
      }
      Snapshot before = Snapshots.take(ledger);
      Ledger.Applied applied = ledger.apply(entry, intake);
      assertThat(applied.faults()).as("seed %d", seed).isEmpty();
      assertThat(Invariants.ofAll(ledger)).as("seed %d, %s", seed, entry).isEmpty();
      restored = i % 3 == 0 ? Snapshots.restore(before) : restored;
      assertThat(restored.apply(entry)).as("seed %d", seed).isEqualTo(applied);
      Snapshot after = Snapshots.take(ledger);
      assertThat(Snapshots.take(restored)).as("seed %d", seed).isEqualTo(after);
      if (applied.reply() != null && applied.reply().getResult() == Reply.Result.REFUSED) {
        assertThat(after.toBuilder().clearActions().build())
            .as("seed %d: a refusal changes nothing", seed)
            .isEqualTo(before.toBuilder().clearActions().build());
      }
    }
  }
}
