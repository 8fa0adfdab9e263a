package waves.control.ledger;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import waves.control.guests.PausedGuests;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Listing;
import waves.control.proto.Reconcile;

/**
 * Keeps the outcome of a shut-off VM's attempt for a host that is off, when the attempt itself must
 * leave the ledger because files have dropped one of its hosts. A running guest's copy dies with
 * its host, but a barred definition does not, and only the outcome says whether to lift or remove
 * it.
 */
record ForgottenAttempts(Ledger ledger) {
  void keep(Attempt attempt) {
    if (!attempt.getShutOff()) {
      return;
    }
    for (String host : List.of(attempt.getSource(), attempt.getDestination())) {
      if (Attempts.awaits(attempt, host)) {
        AgentState agent = ledger.agent(host);
        replace(
            agent,
            Stream.concat(agent.getForgottenList().stream(), Stream.of(attempt))
                .sorted(Comparator.comparingLong(Attempt::getId))
                .toList());
      }
    }
  }

  /** Adds those to the record of which the host's listing shows no barred definition. */
  void compare(String host, Listing listing, Reconcile.Builder record) {
    for (Attempt attempt : ledger.agent(host).getForgottenList()) {
      if (listing.getGuestsList().stream()
          .noneMatch(
              guest -> guest.getVm().equals(attempt.getVm()) && !PausedGuests.isInService(guest))) {
        record.addCleared(attempt.getId());
      }
    }
  }

  void clear(String host, List<Long> attempts) {
    AgentState agent = ledger.agent(host);
    replace(
        agent,
        Iterables.filter(agent.getForgottenList(), attempt -> !attempts.contains(attempt.getId())));
  }

  private void replace(AgentState agent, Iterable<Attempt> forgotten) {
    ledger.putAgent(agent.toBuilder().clearForgotten().addAllForgotten(forgotten).build());
  }
}
