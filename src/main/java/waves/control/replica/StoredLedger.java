package waves.control.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Attempts;
import waves.control.ledger.Format4;
import waves.control.ledger.Ledger;
import waves.control.ledger.Snapshots;
import waves.control.ledger.Upgrade;
import waves.control.ledger.inventory.Intake;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;
import waves.control.upgrade.ReleasedLedger;

/**
 * One replica's ledger, whichever releases wrote its log. Entries of earlier formats are replayed
 * by their own rules, and the first entry of today's format takes over what they built. No earlier
 * one can follow it, since a scheduler stops at a format that it does not know.
 *
 * <p>Until then today's ledger is made on demand, at the cost of a snapshot. What a follower needs
 * after each entry can be had without it.
 */
final class StoredLedger {
  private @Nullable ReleasedLedger released;

  /** Both are null while they are behind the released ledger. */
  private @Nullable Ledger ledger = new Ledger();

  private @Nullable Attempts attempts;

  /** What the log has built, while its last entry is of format 4. */
  private @Nullable Ledger format4;

  /** Whether {@link #ledger} is the one that today's entries are to change. */
  private boolean takenOver = true;

  /** Whether the log has reached today's format. */
  private boolean current;

  Ledger get() {
    if (ledger == null) {
      ledger = Snapshots.restore(requireNonNull(released).converted(false));
    }
    return ledger;
  }

  /** The ledger that today's entries change, which a leader may hold on to. */
  Ledger takeOver() {
    if (!takenOver) {
      ledger = Upgrade.of(inFormat4());
      takenOver = true;
    }
    return get();
  }

  private Ledger inFormat4() {
    if (format4 != null) {
      return format4;
    }
    return released == null
        ? new Ledger(Format4.VERSION)
        : Snapshots.restore(released.converted(true));
  }

  Attempts attempts() {
    if (ledger != null) {
      return ledger.attempts();
    }
    if (attempts == null) {
      attempts = Snapshots.restore(requireNonNull(released).attempts()).attempts();
    }
    return attempts;
  }

  /** Earlier formats have one era. */
  long era() {
    return released != null ? 0 : get().era().getNumber();
  }

  long lastEvent() {
    return released != null ? released.lastEvent() : get().events().lastIndex();
  }

  Ledger.Applied apply(Entry entry, @Nullable Intake intake) {
    boolean frozen = ReleasedLedger.reads(entry.getVersion());
    if (!frozen && entry.getVersion() != Format4.VERSION) {
      Ledger.Applied applied = takeOver().apply(entry, intake);
      released = null;
      format4 = null;
      current = true;
      return applied;
    }
    if (current || (frozen && format4 != null)) {
      var fault = new IllegalStateException("an entry of an earlier format follows one of a later");
      return new Ledger.Applied(List.of(), null, List.of(fault));
    }
    if (!frozen) {
      follow(inFormat4());
      return get().apply(entry, intake);
    }
    ReleasedLedger older = released != null ? released : new ReleasedLedger();
    ReleasedLedger.Applied applied = older.apply(entry);
    follow(older);
    return new Ledger.Applied(applied.attempts(), null, applied.faults());
  }

  Supplier<Snapshot> snapshot() {
    return released != null
        ? Suppliers.ofInstance(released.snapshot())
        : Snapshots.begin(format4 != null ? format4 : get());
  }

  void restore(Snapshot snapshot) {
    if (ReleasedLedger.reads(snapshot.getVersion())) {
      follow(new ReleasedLedger(snapshot));
    } else {
      follow(Snapshots.restore(snapshot));
    }
  }

  private void follow(Ledger next) {
    ledger = next;
    released = null;
    format4 = next.isFormat4() ? next : null;
    current = !next.isFormat4();
    takenOver = current;
  }

  private void follow(ReleasedLedger older) {
    released = older;
    format4 = null;
    ledger = null;
    attempts = null;
    takenOver = false;
    current = false;
  }
}
