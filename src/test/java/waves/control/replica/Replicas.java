package waves.control.replica;

import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import waves.control.ledger.Drafts;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerReplica;
import waves.control.proto.Entry;

/** Lets tests in other packages see a scheduler's draft, and break its leader on purpose. */
public final class Replicas {
  private Replicas() {}

  public static LedgerReplica of(SchedulerCore core) {
    return core.stored.takeOver();
  }

  /** What the leader would be submitting in place of this entry, had it proposed another body. */
  public static Entry rewritten(SchedulerCore core, Entry entry, Consumer<Entry.Builder> change) {
    if (entry.getDecision().getOfHeld()) {
      return entry;
    } else if (entry.hasDecision()) {
      Drafts.undoLatest(of(core));
    }
    Entry.Builder changed = entry.toBuilder().clearDecision();
    change.accept(changed);
    return of(core).propose(changed.build());
  }

  /** Drops the entry that the leader is submitting. Returns what tells it that it has committed. */
  public static DoubleConsumer dropped(SchedulerCore core, long term, Entry entry) {
    Ledger.Applied applied = Drafts.undoLatest(of(core));
    return nowS -> {
      if (core.leader != null) {
        core.leader.applied(term, entry, applied, nowS);
      }
    };
  }
}
