package waves.control.ledger;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import waves.control.proto.Attempt;

/** Keeps the ledger fit to lead from when a rule has left an attempt that makes no sense. */
final class Repairs {
  private Repairs() {}

  /**
   * Checks these attempts, and reports each that breaks an invariant. One that is undecided is then
   * aborted, which is always safe. One whose VM or hosts are unknown is dropped, as no leader could
   * follow it.
   */
  static void check(
      Ledger ledger,
      AttemptEntries moves,
      Collection<Attempt> attempts,
      Consumer<String> breached) {
    for (Attempt earlier : List.copyOf(attempts)) {
      Attempt attempt = ledger.attempts().find(earlier.getId());
      String breach = attempt == null ? null : Invariants.of(ledger, attempt);
      if (attempt == null || breach == null) {
        continue;
      }
      breached.accept(breach);
      if (Invariants.unknownPart(ledger.fleet(), attempt) != null) {
        ledger.attempts().put(Attempts.settled(attempt));
      } else if (AttemptEntries.undecided(attempt)) {
        moves.abort(attempt, "the schedulers' record of the move was inconsistent");
      }
    }
  }
}
