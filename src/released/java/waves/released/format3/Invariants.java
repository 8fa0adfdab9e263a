package waves.released.format3;

import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Outcome;
import waves.released.site.Constraint;

/**
 * What is true of every ledger, and what leaders and views rely on. These checks change nothing.
 */
final class Invariants {
  private Invariants() {}

  /** What is wrong with an attempt that the ledger holds, or null. */
  static @Nullable String of(Ledger ledger, Attempt attempt) {
    String wrong = wrongWith(ledger, attempt);
    return wrong == null
        ? null
        : "attempt %d of %s %s".formatted(attempt.getId(), attempt.getVm(), wrong);
  }

  static boolean hasItsHosts(Ledger ledger, Attempt attempt) {
    return ledger.hasInventory()
        && ledger.fleet().findHost(attempt.getSource()) != null
        && ledger.fleet().findHost(attempt.getDestination()) != null;
  }

  private static @Nullable String wrongWith(Ledger ledger, Attempt attempt) {
    if (!hasItsHosts(ledger, attempt)) {
      return "names a host that the inventory lacks";
    }
    Tracked vm = ledger.fleet().find(attempt.getVm());
    if (vm == null) {
      return "names a VM that the ledger lacks";
    }
    if (!isLive(attempt)) {
      return null;
    }
    boolean undecided = MoveRecords.undecided(attempt);
    String owner = undecided ? attempt.getSource() : attempt.getDestination();
    if (!vm.host().name().equals(owner)) {
      return "has it on %s, and the ledger on %s".formatted(owner, vm.host().name());
    } else if (ledger.attempts().ofVm(vm.name()).stream().filter(Invariants::isLive).count() > 1) {
      return "is not its only move under way";
    } else if (undecided && (attempt.getSourceSettled() || attempt.getDestinationSettled())) {
      return "was settled before it was decided";
    } else if (undecided && !hasItsAgents(ledger, attempt)) {
      return "has outlived an agent";
    } else if (undecided
        && ledger.format().atLeast(Format.V2)
        && Admissions.broken(ledger, vm, ledger.fleet().host(attempt.getDestination()))
            instanceof Constraint rule) {
      return "breaks " + rule.words(vm.vm());
    }
    return null;
  }

  private static boolean isLive(Attempt attempt) {
    return MoveRecords.undecided(attempt) || attempt.getOutcome() == Outcome.COMMITTED;
  }

  private static boolean hasItsAgents(Ledger ledger, Attempt attempt) {
    return ledger.agent(attempt.getSource()).getIncarnation() == attempt.getSourceIncarnation()
        && ledger.agent(attempt.getDestination()).getIncarnation()
            == attempt.getDestinationIncarnation();
  }
}
