package waves.control.leader.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;
import waves.control.proto.Entry;

/** The entries that this leader has submitted, and what to do when each is applied in its term. */
public final class Outbox {
  /** Runs once its entry has been applied. */
  public interface Then {
    Then NOTHING = (_, _) -> {};

    void run(Ledger.Applied applied, double nowS);
  }

  private final long term;
  private final UnaryOperator<Entry> draft;
  private final SchedulerEffects effects;
  private final Supplier<List<Long>> unconfirmed;
  private final Map<Long, Then> waiting = new HashMap<>();
  private long seq;

  /**
   * @param draft decides an entry, and returns what must be logged
   * @param unconfirmed gives each entry its field of that name
   */
  public Outbox(
      long term,
      UnaryOperator<Entry> draft,
      SchedulerEffects effects,
      Supplier<List<Long>> unconfirmed) {
    this.unconfirmed = unconfirmed;
    this.term = term;
    this.draft = draft;
    this.effects = effects;
  }

  public void submit(Entry.Builder entry, Then then) {
    waiting.put(++seq, then);
    entry
        .setVersion(Ledger.FORMAT_VERSION)
        .setLeadership(term)
        .setSeq(seq)
        .setEpochMs(effects.epochMs());
    effects.submit(term, draft.apply(entry.addAllUnconfirmed(unconfirmed.get()).build()));
  }

  public @Nullable Then take(long entryTerm, Entry entry) {
    return entryTerm == term ? waiting.remove(entry.getSeq()) : null;
  }
}
