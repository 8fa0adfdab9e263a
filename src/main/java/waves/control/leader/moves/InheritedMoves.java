package waves.control.leader.moves;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Reports;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * The undecided attempts that a leader found in the log. Should that log be a backup which nothing
 * gives away, they may have been committed since, and only their destinations can tell.
 */
public final class InheritedMoves {
  private final List<LeaderAttempt> flights = new ArrayList<>();

  public void addAll(Collection<LeaderAttempt> inherited) {
    flights.addAll(inherited);
  }

  /** Those for which neither host has yet ruled out a commit. */
  public List<Long> unconfirmed() {
    if (flights.isEmpty()) {
      return List.of();
    }
    flights.removeIf(flight -> !flight.undecided() || isRuledOut(flight.reports));
    return flights.stream().map(LeaderAttempt::attempt).toList();
  }

  private static boolean isRuledOut(Reports reports) {
    return (reports.destinationHeard() && reports.destination().getOutcome() == Outcome.UNDECIDED)
        || (reports.sourceHeard()
            && reports.source().getOutcome() == Outcome.UNDECIDED
            && reports.sourceStep() != Step.READY);
  }
}
