package waves.released.format3;

import java.util.List;
import waves.released.format3.proto.Entry;
import waves.released.format3.proto.Snapshot;

/** Replays a log of formats 1 to 3, and gives what it has built in the messages of format 5. */
public final class Format3Ledger {
  private final Ledger ledger;

  /** What an entry did, as in the ledger of format 5. */
  public record Applied(
      List<waves.released.format5.proto.Attempt> attempts, List<RuntimeException> faults) {}

  public Format3Ledger() {
    ledger = new Ledger();
  }

  /**
   * From a snapshot that {@link #reads}. The message of format 5 keeps the fields that it does not
   * know.
   */
  public Format3Ledger(waves.released.format5.proto.Snapshot stored) {
    ledger = Snapshots.restore(Recast.as(stored, Snapshot.parser()));
  }

  /** Whether entries and snapshots of this version are for these rules. */
  public static boolean reads(int version) {
    return version > 0 && version <= Ledger.FORMAT_VERSION;
  }

  public Applied apply(waves.released.format5.proto.Entry entry) {
    Ledger.Applied applied = ledger.apply(Recast.as(entry, Entry.parser()));
    return new Applied(
        Recast.all(applied.attempts(), waves.released.format5.proto.Attempt.parser()),
        applied.faults());
  }

  /** In format 3, from which these rules can go on. */
  public waves.released.format5.proto.Snapshot snapshot() {
    return Recast.as(Snapshots.take(ledger), waves.released.format5.proto.Snapshot.parser());
  }

  public long lastEvent() {
    return ledger.events().lastIndex();
  }

  /** A snapshot of format 4 with the open attempts alone, which is quick to make. */
  public waves.released.format5.proto.Snapshot attempts() {
    return Conversion.ofAttempts(ledger).build();
  }

  /**
   * The whole state as a snapshot of format 4.
   *
   * @param last no older entry follows, so a log that has no events yet may begin them
   */
  public waves.released.format5.proto.Snapshot converted(boolean last) {
    return Conversion.of(Snapshots.take(ledger), last);
  }
}
