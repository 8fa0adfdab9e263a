package waves.released.format3;

import java.util.ArrayList;
import java.util.List;
import waves.released.format3.proto.Entry;
import waves.released.format3.proto.Snapshot;

/**
 * A recent snapshot and the entries since, from which an entry that fails midway is undone. A copy
 * before each entry would cost as much as the hall is large.
 */
final class Checkpoint {
  private static final int MOST_ENTRIES = 4_096;
  private static final int MOST_BYTES = 1 << 20;

  private final Snapshot snapshot;
  private final List<Entry> since = new ArrayList<>();
  private long bytes;

  Checkpoint(Ledger ledger) {
    snapshot = Snapshots.take(ledger);
  }

  /** Notes an entry that was applied, or returns false if it is time for a new checkpoint. */
  boolean extend(Entry entry) {
    since.add(entry);
    bytes += entry.getSerializedSize();
    return since.size() < MOST_ENTRIES && bytes < MOST_BYTES;
  }

  Ledger replay() {
    Ledger ledger = Snapshots.restore(snapshot);
    since.forEach(ledger::apply);
    return ledger;
  }
}
