package waves.control.replica;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Attempts;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerReplica;
import waves.control.ledger.LedgerReplica.Stored;
import waves.control.ledger.LedgerSnapshots;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.Entry;
import waves.control.proto.EventRecord;
import waves.control.proto.Snapshot;
import waves.released.ReleasedLedger;

/**
 * One replica's ledger, whichever releases wrote its log. The frozen {@link ReleasedLedger} replays
 * entries of earlier formats, and the first entry of today's format takes over what they built. No
 * earlier entry can follow that one, since a scheduler stops at a format that it does not know.
 *
 * <p>While the log still ends in an earlier format, today's ledger is converted on demand, which
 * costs as much as a snapshot. So what a follower needs after every entry, namely the open attempts
 * and the events, is served without a whole conversion.
 */
public final class StoredLedger {
  /** The state, while the log ends in an entry of an earlier format. */
  private @Nullable ReleasedLedger released;

  /** What today's entries change. It is null until that has been converted from the released. */
  private @Nullable LedgerReplica replica = new LedgerReplica();

  /** The released ledger converted for readers, or null if it has changed since. */
  private @Nullable Ledger converted;

  /** The open attempts alone, converted for use while neither of those is at hand. */
  private @Nullable Attempts attempts;

  /** Whether the log has reached today's format. */
  private boolean current;

  StoredLedger() {}

  /**
   * Parses a stored entry of any format. One of an earlier format is only carried by today's
   * message, whose unknown fields hold what has since been removed.
   */
  public static Entry parse(byte[] stored) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(stored);
    boolean earlier =
        WireFormat.getTagFieldNumber(in.readTag()) == Entry.VERSION_FIELD_NUMBER
            && ReleasedLedger.reads(in.readUInt32());
    return earlier
        ? Entry.parseFrom(ReleasedLedger.withoutRepeatedNames(stored))
        : Entry.parseFrom(stored);
  }

  Ledger get() {
    if (replica != null) {
      return replica.committed();
    } else if (converted == null) {
      converted = LedgerSnapshots.restore(handOver(false));
    }
    return converted;
  }

  /**
   * The ledger that today's entries change, which a leader may hold on to. The released state is
   * kept until such an entry commits, since a scheduler of an earlier release may still lead again.
   */
  LedgerReplica takeOver() {
    if (replica == null) {
      converted = null;
      replica = new LedgerReplica(handOver(true));
    }
    return replica;
  }

  private Snapshot handOver(boolean last) {
    return Format5Conversion.snapshot(requireNonNull(released).handOver(last));
  }

  void discardDraft() {
    if (replica != null) {
      replica.discardDraft();
    }
  }

  Attempts attempts() {
    if (replica != null || converted != null) {
      return get().attempts();
    }
    if (attempts == null) {
      Snapshot part = Format5Conversion.snapshot(requireNonNull(released).handOverAttempts());
      attempts = LedgerSnapshots.restore(part).attempts();
    }
    return attempts;
  }

  SiteSize siteSize() {
    if (replica == null || !get().hasInventory()) {
      return SiteSize.NONE;
    }
    Fleet fleet = get().fleet();
    return new SiteSize(fleet.all().size() + fleet.site().hosts().size(), fleet.vmsLeft());
  }

  long era() {
    return released != null ? released.era() : get().era().getNumber();
  }

  long lastEvent() {
    return released != null ? released.lastEvent() : get().events().lastIndex();
  }

  /** Up to so many events that follow this index, or null if they are no longer kept. */
  @Nullable List<EventRecord> eventsAfter(long index, int most) {
    if (released == null) {
      return get().events().after(index, most);
    }
    var events = released.eventsAfter(index, most);
    return events == null ? null : Format5Conversion.events(events);
  }

  /** Keeps a committed command that is yet to be decided. */
  void hold(Entry entry, @Nullable InventoryIntake intake) {
    if (entry.getLeadership() == 0) {
      // No decision will follow it, so to hold it would lose it in silence.
      throw new IllegalStateException(
          "a log entry was written by an unreleased build, whose format 6 held commands and no"
              + " rows; finish its work with that build, and start this one on empty data folders");
    }
    reachToday().hold(entry, intake);
  }

  Stored apply(Entry entry) {
    return ReleasedLedger.reads(entry.getVersion())
        ? new Stored(entry, applyReleased(entry))
        : reachToday().store(entry);
  }

  private LedgerReplica reachToday() {
    LedgerReplica today = takeOver();
    released = null;
    current = true;
    return today;
  }

  private Ledger.Applied applyReleased(Entry entry) {
    if (current) {
      var fault = new IllegalStateException("an entry of an earlier format follows one of a later");
      return Ledger.Applied.elsewhere(List.of(), List.of(fault));
    }
    ReleasedLedger older = released != null ? released : new ReleasedLedger();
    ReleasedLedger.Applied applied = older.apply(entry.toByteString());
    follow(older);
    return Ledger.Applied.elsewhere(
        Format5Conversion.attempts(applied.attempts()), applied.faults());
  }

  /** In the format of the log's last entry, so that a peer of that release can install it. */
  Supplier<Snapshot> snapshot() {
    if (released == null) {
      return takeOver().snapshot();
    }
    var begun = released.snapshot();
    return () -> Format5Conversion.recast(begun.get(), Snapshot.parser());
  }

  void restore(Snapshot snapshot) {
    if (ReleasedLedger.reads(snapshot.getVersion())) {
      follow(new ReleasedLedger(snapshot.toByteString()));
    } else {
      replica = new LedgerReplica(snapshot);
      converted = null;
      released = null;
      current = true;
    }
  }

  private void follow(ReleasedLedger older) {
    released = older;
    replica = null;
    converted = null;
    attempts = null;
    current = false;
  }
}
