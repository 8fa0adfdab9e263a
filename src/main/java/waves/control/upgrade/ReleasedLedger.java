package waves.control.upgrade;

import java.util.List;
import waves.control.upgrade.proto.Entry;
import waves.control.upgrade.proto.Snapshot;

/** Replays a log of formats 1 to 3, and gives what it has built in today's messages. */
public final class ReleasedLedger {
  private final Ledger ledger;

  /** What an entry did, as in today's ledger. */
  public record Applied(
      List<waves.control.proto.Attempt> attempts, List<RuntimeException> faults) {}

  public ReleasedLedger() {
    ledger = new Ledger();
  }

  /**
   * From a snapshot that {@link #reads}. Today's message keeps the fields that it does not know.
   */
  public ReleasedLedger(waves.control.proto.Snapshot stored) {
    ledger = Snapshots.restore(Recast.as(stored, Snapshot.parser()));
  }

  /** Whether entries and snapshots of this version are for these rules. */
  public static boolean reads(int version) {
    return version > 0 && version <= Ledger.FORMAT_VERSION;
  }

  public Applied apply(waves.control.proto.Entry entry) {
    Ledger.Applied applied = ledger.apply(Recast.as(entry, Entry.parser()));
    return new Applied(
        Recast.all(applied.attempts(), waves.control.proto.Attempt.parser()), applied.faults());
  }

  /** In format 3, from which these rules can go on. */
  public waves.control.proto.Snapshot snapshot() {
    return Recast.as(Snapshots.take(ledger), waves.control.proto.Snapshot.parser());
  }

  public long lastEvent() {
    return ledger.events().lastIndex();
  }

  /** A snapshot of today's format with the open attempts alone, which is quick to make. */
  public waves.control.proto.Snapshot attempts() {
    return Conversion.ofAttempts(ledger).build();
  }

  /**
   * The whole state as a snapshot of today's format.
   *
   * @param last no older entry follows, so a log that has no events yet may begin them
   */
  public waves.control.proto.Snapshot converted(boolean last) {
    return Conversion.of(Snapshots.take(ledger), last);
  }
}
