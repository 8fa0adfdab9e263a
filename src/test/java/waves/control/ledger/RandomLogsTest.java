package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import waves.control.proto.Entry;
import waves.control.proto.Reply;
import waves.control.proto.Snapshot;

/** What replay does, for logs of every kind of entry in any order. */
class RandomLogsTest {
  private static final int ENTRIES = 300;

  /** {@code -Dreplay.seeds=N} runs more. */
  @Test
  void theLedgerStaysWholeAndASnapshotLosesNothing() {
    LongStream.range(0, Long.getLong("replay.seeds", 100)).forEach(RandomLogsTest::replayTwice);
  }

  private static void replayTwice(long seed) {
    var ledger = new Ledger();
    var restored = new Ledger();
    var entries = new RandomEntries(seed, ledger);
    for (int i = 0; i < ENTRIES; i++) {
      Entry entry = entries.next();
      Intake intake = Intake.of(entry.getCommand());
      if (intake != null && ledger.hasInventory()) {
        intake.compareWith(ledger.fleet().files());
      }
      Snapshot before = Snapshots.take(ledger);
      boolean endsAWait = ledger.hasInventory() && ledger.fleet().hasSpentWait(entry.getEpochMs());
      Ledger.Applied applied = ledger.apply(entry, intake);
      assertThat(applied.faults()).as("seed %d", seed).isEmpty();
      assertThat(Invariants.ofAll(ledger)).as("seed %d, %s", seed, entry).isEmpty();
      restored = i % 3 == 0 ? Snapshots.restore(before) : restored;
      assertThat(restored.apply(entry)).as("seed %d", seed).isEqualTo(applied);
      Snapshot after = Snapshots.take(ledger);
      assertThat(Snapshots.take(restored)).as("seed %d", seed).isEqualTo(after);
      if (!endsAWait
          && applied.reply() != null
          && applied.reply().getResult() == Reply.Result.REFUSED) {
        assertThat(after.toBuilder().clearActions().build())
            .as("seed %d: a refusal changes nothing", seed)
            .isEqualTo(before.toBuilder().clearActions().build());
      }
    }
  }
}
