package waves.control.leader.log;

import java.util.ArrayList;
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

  private record Held(Entry.Builder entry, Then then) {}

  private final long term;
  private final Log log;
  private final SchedulerEffects effects;
  private final Supplier<List<Long>> unconfirmed;
  private final Map<Long, Then> waiting = new HashMap<>();
  private final List<Held> held = new ArrayList<>();
  private boolean holding;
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

  /** Appends the entry to the log, or has it wait its turn while entries are held back. */
  public void submit(Entry.Builder entry, Then then) {
    if (holding) {
      held.add(new Held(entry.clone(), then));
    } else {
      propose(entry, then);
    }
  }

  /** Appends the entry ahead of any that are held back, and then releases those. */
  public void submitFirst(Entry.Builder entry, Then then) {
    propose(entry, then);
    release();
  }

  /**
   * Keeps the entries that are submitted from now on out of the log, until {@link #release} or
   * {@link #submitFirst}. They have not been decided yet, so to overtake them is safe: it is as if
   * their causes had come later.
   */
  public void holdBack() {
    holding = true;
  }

  public boolean isHolding() {
    return holding;
  }

  /** Appends the entries that were held back, in their order. */
  public void release() {
    while (!held.isEmpty()) {
      Held next = held.removeFirst();
      propose(next.entry(), next.then());
    }
    holding = false;
  }

  private void propose(Entry.Builder entry, Then then) {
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

  /** Whether no entry is on its way through the log. One that is held back does not count. */
  public boolean isIdle() {
    return waiting.isEmpty();
  }
}
