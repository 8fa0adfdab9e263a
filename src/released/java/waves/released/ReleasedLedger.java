package waves.released;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.released.format3.Format3Ledger;
import waves.released.format5.Archive;
import waves.released.format5.Format4;
import waves.released.format5.Ledger;
import waves.released.format5.Snapshots;
import waves.released.format5.Upgrade;
import waves.released.format5.proto.Attempt;
import waves.released.format5.proto.Entry;
import waves.released.format5.proto.EventRecord;
import waves.released.format5.proto.PastEvacuation;
import waves.released.format5.proto.Snapshot;

/**
 * Replays a log of formats 1 to 5, each entry by the rules of the release that wrote it, and hands
 * the result over as a snapshot of format 5. It is the only class here that the product calls.
 */
public final class ReleasedLedger {
  private static final int LARGE_BYTES = 2 << 20;

  /** The state while the log ends in an entry of formats 1 to 3. */
  private @Nullable Format3Ledger format3;

  /** The state once the log has reached format 4 or 5. */
  private @Nullable Ledger ledger;

  /**
   * What an entry did.
   *
   * @param attempts those that began or changed, as they are now
   * @param faults bugs that the entry brought out, and that the ledger has outlived
   */
  public record Applied(List<Attempt> attempts, List<RuntimeException> faults) {}

  /** The state before the first entry. */
  public ReleasedLedger() {}

  /** The state in a stored snapshot, of a format that this class {@link #reads}. */
  public ReleasedLedger(ByteString stored) {
    Snapshot snapshot = parse(stored, Snapshot.parser());
    if (Format3Ledger.reads(snapshot.getVersion())) {
      format3 = new Format3Ledger(snapshot);
    } else {
      ledger = Snapshots.restore(snapshot);
    }
  }

  /** Whether entries and snapshots of this format are for this class to read. */
  public static boolean reads(int format) {
    return format > 0 && format <= Ledger.FORMAT_VERSION;
  }

  /** A stored entry as its release parsed it, which left out the repeated names of a large one. */
  public static ByteString withoutRepeatedNames(byte[] stored) throws IOException {
    return stored.length > LARGE_BYTES
        ? RepeatedNames.dropFrom(stored)
        : ByteString.copyFrom(stored);
  }

  /** An entry of an earlier format than the one before it changes nothing, and is a fault. */
  public Applied apply(ByteString stored) {
    Entry entry = parse(stored, Entry.parser());
    if (ledger != null
        && entry.getVersion() < (ledger.isFormat4() ? Format4.VERSION : Ledger.FORMAT_VERSION)) {
      var fault = new IllegalStateException("an entry of an earlier format follows one of a later");
      return new Applied(List.of(), List.of(fault));
    }
    if (Format3Ledger.reads(entry.getVersion())) {
      Format3Ledger.Applied applied = format3().apply(entry);
      return new Applied(applied.attempts(), applied.faults());
    }
    ledger = entry.getVersion() == Format4.VERSION ? atLeastFormat4(true) : inFormat5(true);
    format3 = null;
    Ledger.Applied applied = ledger.apply(entry);
    return new Applied(applied.attempts(), applied.faults());
  }

  /**
   * The state now, in the format of the last entry, so that the release which wrote that entry can
   * read it. Any thread may gather it later.
   */
  public Supplier<Snapshot> snapshot() {
    if (ledger != null) {
      return Snapshots.begin(ledger);
    }
    Snapshot taken = format3().snapshot();
    return () -> taken;
  }

  /**
   * The whole state in format 5, the records of past evacuations included. It leaves this ledger as
   * it is, so that further entries of any released format may follow.
   *
   * @param last no entry of format 1 follows, so a log that has no events yet may begin them
   */
  public Snapshot handOver(boolean last) {
    Snapshot.Builder whole = Snapshots.take(inFormat5(last)).toBuilder();
    for (PastEvacuation.Builder record : whole.getPastBuilderList()) {
      if (parse(record.getLedger(), Snapshot.parser()).getVersion() == Format4.VERSION) {
        record.setLedger(Snapshots.take(Archive.open(record.build())).toByteString());
      }
    }
    return whole.build();
  }

  /**
   * As {@link #handOver}, but with the open attempts alone, which is quick at any size of fleet.
   */
  public Snapshot handOverAttempts() {
    Snapshot.Builder part =
        ledger == null
            ? format3().attempts().toBuilder()
            : Snapshot.newBuilder()
                .addAllAttempts(ledger.attempts().all())
                .setLastAttempt(ledger.attempts().lastId());
    return part.setVersion(Ledger.FORMAT_VERSION).build();
  }

  /** Formats 1 to 3 have one era. */
  public long era() {
    return ledger == null ? 0 : ledger.era().getNumber();
  }

  /** The index of the latest event. */
  public long lastEvent() {
    return ledger == null ? format3().lastEvent() : ledger.events().lastIndex();
  }

  /** Up to so many events that follow this index, or null if they are no longer kept. */
  public @Nullable List<EventRecord> eventsAfter(long index, int most) {
    return atLeastFormat4(false).events().after(index, most);
  }

  private Format3Ledger format3() {
    if (format3 == null) {
      format3 = new Format3Ledger();
    }
    return format3;
  }

  private Ledger atLeastFormat4(boolean last) {
    if (ledger != null) {
      return ledger;
    }
    return format3 == null
        ? new Ledger(Format4.VERSION)
        : Snapshots.restore(format3.converted(last));
  }

  private Ledger inFormat5(boolean last) {
    return ledger == null && format3 == null ? new Ledger() : Upgrade.of(atLeastFormat4(last));
  }

  private static <T> T parse(ByteString stored, Parser<T> parser) {
    try {
      return parser.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an entry or snapshot of an earlier release is damaged", e);
    }
  }
}
