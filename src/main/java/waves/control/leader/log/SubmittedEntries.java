package waves.control.leader.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;
import waves.control.proto.Entry;

/** The entries that this leader has submitted, and what to do when each is applied in its term. */
public final class SubmittedEntries {
  /** Runs once its entry has been applied. */
  public interface Then {
    Then NOTHING = (_, _) -> {};

    void run(Ledger.Applied applied, double nowS);
  }

  /** Decides the leader's entries, and appends them to the log. */
  public interface Log {
    void propose(Entry entry);

    /**
     * Whether a heavy command is being decided. Other entries then wait for it, but for a proof
     * that holds nothing, which overtakes them all.
     */
    default boolean isBusy() {
      return false;
    }
  }

  private final long term;
  private final Log log;
  private final SchedulerEffects effects;
  private final Supplier<List<Long>> unconfirmed;
  private final Map<Long, Then> waiting = new HashMap<>();
  private long seq;

  /**
   * @param unconfirmed gives each entry its field of that name
   */
  public SubmittedEntries(
      long term, Log log, SchedulerEffects effects, Supplier<List<Long>> unconfirmed) {
    this.unconfirmed = unconfirmed;
    this.term = term;
    this.log = log;
    this.effects = effects;
  }

  public void submit(Entry.Builder entry, Then then) {
    waiting.put(++seq, then);
    entry
        .setVersion(Ledger.FORMAT_VERSION)
        .setLeadership(term)
        .setSeq(seq)
        .setEpochMs(effects.epochMs());
    log.propose(entry.addAllUnconfirmed(unconfirmed.get()).build());
  }

  /** See {@link Log#isBusy}. */
  public boolean isBusy() {
    return log.isBusy();
  }

  public @Nullable Then take(long entryTerm, Entry entry) {
    return entryTerm == term ? waiting.remove(entry.getSeq()) : null;
  }

  /** Whether every entry that was submitted has been applied. */
  public boolean isIdle() {
    return waiting.isEmpty();
  }
}
