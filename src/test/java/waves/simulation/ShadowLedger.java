package waves.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerContents;
import waves.control.ledger.LedgerReplica;
import waves.control.proto.Entry;
import waves.control.replica.Replicas;

/**
 * Runs the rules on each entry of a simulation's log as it commits, and throws unless every
 * scheduler then holds the same: the leader that decided it on its draft, and those that stored it.
 */
final class ShadowLedger {
  private record Step(Entry entry, @Nullable LedgerContents after) {}

  private final Log log;
  private final Halls halls;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Long, Entry> held = new HashMap<>();
  private Ledger ledger = new Ledger();

  ShadowLedger(Simulation simulation) {
    log = simulation.log;
    halls = simulation.halls;
  }

  void watch() {
    halls.entryWatcher = halls.entryWatcher.andThen(this::compare);
  }

  /** Most entries are proofs that change no row. The shadow runs them, and the next shows them. */
  private void compare(Entry entry, Ledger stored) {
    if (entry.getDecision().getTablesCount() == 0) {
      return;
    }
    for (SimulatedScheduler replica : log.replicas) {
      if (replica.core() != null && replica.core().ledger().equals(stored)) {
        Step step = stepTo(replica.applied);
        Supplier<String> where = () -> replica.node.name + " after " + step.entry();
        LedgerContents.of(stored).requireSameAs(requireNonNull(step.after()), where);
        if (LedgerContents.ofDraft(Replicas.of(replica.core())) instanceof LedgerContents draft) {
          draft.requireSameAs(requireNonNull(step.after()), () -> "the draft of " + where.get());
        }
      }
    }
  }

  /** Starts over if a restore has rewritten the log. */
  @SuppressWarnings("ReferenceEquality")
  private Step stepTo(int entries) {
    int known = Math.min(entries, steps.size());
    if (known > 0 && steps.get(known - 1).entry() != log.entry(known - 1).entry()) {
      steps.clear();
      ledger = new Ledger();
    }
    while (steps.size() < entries) {
      Entry entry = log.entry(steps.size()).entry();
      if (LedgerReplica.isToHold(entry)) {
        held.put(entry.getSeq(), entry);
      } else {
        ledger.apply(
            entry.getDecision().getOfHeld() ? requireNonNull(held.remove(entry.getSeq())) : entry);
      }
      boolean changes = entry.getDecision().getTablesCount() > 0;
      steps.add(new Step(entry, changes ? LedgerContents.of(ledger) : null));
    }
    return steps.get(entries - 1);
  }
}
