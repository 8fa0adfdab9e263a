package waves.simulation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.control.ledger.Attempts;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.Outcome;

/**
 * Plays the operator who clears bars away by hand. The log forgets an attempt that waits only for
 * hosts that were declared off once files drop either of its hosts. A barred definition outlasts
 * that, and no agent lifts it. Only such attempts are tended, so that any other bar fails the
 * trial.
 */
final class ForgottenBars {
  private final Simulation simulation;

  /** The attempts of shut-off VMs that were last seen to wait only for hosts that were off. */
  private final Map<Long, Attempt> dormant = new TreeMap<>();

  ForgottenBars(Simulation simulation) {
    this.simulation = simulation;
    simulation.halls.entryWatcher =
        simulation.halls.entryWatcher.andThen((_, ledger) -> note(ledger));
  }

  private void note(Ledger ledger) {
    for (Attempt attempt : ledger.attempts().all()) {
      boolean waitsForOffHosts =
          attempt.getShutOff()
              && Stream.of(attempt.getSource(), attempt.getDestination())
                  .allMatch(host -> !Attempts.awaits(attempt, host) || ledger.agent(host).getOff());
      dormant.compute(attempt.getId(), (_, _) -> waitsForOffHosts ? attempt : null);
    }
  }

  /**
   * Lifts the bar on the host that the attempt's outcome gave the VM to, and undefines the other.
   */
  void tend() {
    Ledger ledger = simulation.ledger();
    for (Attempt attempt : List.copyOf(dormant.values())) {
      if (ledger != null && ledger.attempts().find(attempt.getId()) == null) {
        boolean landed = attempt.getOutcome() == Outcome.LANDED;
        hypervisor(landed ? attempt.getSource() : attempt.getDestination()).destroy(attempt);
        hypervisor(landed ? attempt.getDestination() : attempt.getSource()).resume(attempt);
      }
    }
  }

  private Hypervisor hypervisor(String host) {
    return simulation.halls.host(host).hypervisor;
  }
}
