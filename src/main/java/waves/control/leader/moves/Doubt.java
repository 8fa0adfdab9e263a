package waves.control.leader.moves;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Ruling;
import waves.control.proto.Step;

/**
 * What the two hosts of a doubted attempt hold, and what follows from that. The lost part of the
 * log may have had any outcome, so a stopped copy is resumed or dropped only on the other host's
 * word.
 */
public record Doubt(LeaderAttempt flight, Held source, Held destination) {
  /** What one host holds of the VM. */
  public enum Held {
    UNKNOWN,
    RUNNING_GUEST,
    /** The attempt's own copy, whole and stopped. */
    STOPPED_COPY,
    /** Nothing that the attempt could resume, or the host is off. */
    NOTHING
  }

  public static Doubt of(LeaderAttempt flight, Ledger ledger) {
    return new Doubt(
        flight,
        held(flight.sender, flight.reports.source(), flight.attempt, ledger),
        held(flight.receiver, flight.reports.destination(), flight.attempt, ledger));
  }

  private static Held held(Session host, AttemptReport report, Attempt attempt, Ledger ledger) {
    if (ledger.agent(host.host).getOff()) {
      return Held.NOTHING;
    } else if (host.connected && report.getStep() == Step.READY && attempt.getUnconfirmed()) {
      return Held.STOPPED_COPY;
    } else if (!host.connected
        || report.getStep() != Step.WITNESS
        || report.getCopy() == GuestState.UNKNOWN) {
      return Held.UNKNOWN;
    } else if (report.getGuestRuns()) {
      return Held.RUNNING_GUEST;
    }
    return report.getCopy() == GuestState.PAUSED ? Held.STOPPED_COPY : Held.NOTHING;
  }

  /** Null while a host has yet to answer, or only the operator can tell. */
  @Nullable Ruling ruling() {
    boolean committed = flight.attempt.getOutcome() == Outcome.COMMITTED;
    if ((source == Held.RUNNING_GUEST && !committed) || isAbortConfirmed()) {
      return at(false);
    } else if (!isHeard()) {
      return null;
    } else if (destination == Held.RUNNING_GUEST || source == Held.RUNNING_GUEST) {
      return at(destination == Held.RUNNING_GUEST);
    } else if (source == Held.STOPPED_COPY) {
      // A revert would have resumed that copy, and a commit needs a copy that has been told to run.
      return committed || flight.reports.destination().getNeverResumed() ? at(committed) : null;
    }
    boolean mayHaveNewerDisks =
        !committed && flight.movesStoredData() && !flight.reports.destination().getNeverResumed();
    return destination == Held.NOTHING && !mayHaveNewerDisks ? at(committed) : null;
  }

  /**
   * With no sign of a restore, an abort stands once either host has taken it in, or the destination
   * has nothing that may have run.
   */
  private boolean isAbortConfirmed() {
    AttemptReport arrival = flight.reports.destination();
    boolean wasBootedThere =
        source == Held.NOTHING
            && destination == Held.RUNNING_GUEST
            && arrival.getCopy() == GuestState.ABSENT
            && !flight.movesStoredData();
    return flight.attempt.getUnconfirmed()
        && (flight.reports.source().getOutcome() == Outcome.ABORTED
            || arrival.getOutcome() == Outcome.ABORTED
            || destination == Held.NOTHING
            || wasBootedThere
            || (destination == Held.STOPPED_COPY && arrival.getNeverResumed()));
  }

  private Ruling at(boolean atDestination) {
    return Ruling.newBuilder().setAttempt(flight.attempt()).setAtDestination(atDestination).build();
  }

  private boolean isHeard() {
    return source != Held.UNKNOWN && destination != Held.UNKNOWN;
  }

  boolean needsOperator() {
    return isHeard() && ruling() == null;
  }

  /** Whether either host says that it runs the guest. */
  public boolean guestRuns() {
    return source == Held.RUNNING_GUEST || destination == Held.RUNNING_GUEST;
  }

  /** Whether both hosts say that they have no copy to resume or to drop. */
  boolean isWithoutCopies() {
    return source == Held.NOTHING && destination == Held.NOTHING;
  }

  /** Whether the source has the VM shut off, and the destination's copy has never run. */
  boolean isShutOffAtSource() {
    return source == Held.NOTHING
        && flight.attempt.getOutcome() != Outcome.COMMITTED
        && flight.reports.destination().getNeverResumed()
        && flight.sender.definesShutOff(flight.vm.name());
  }

  /** For status: what the doubt waits for, given any third host that runs the guest. */
  public String words(Optional<String> thirdHost) {
    String from = flight.sender.host;
    String to = flight.receiver.host;
    if (!needsOperator()) {
      return "No copy is resumed or dropped until %s has said what it holds; if that host is off, resolve the host"
          .formatted(source == Held.UNKNOWN ? from : to);
    } else if (thirdHost.isPresent()) {
      return "The guest runs on %s, so start it nowhere else. %s"
          .formatted(
              thirdHost.get(),
              isWithoutCopies()
                  ? "Resolve it, which resumes nothing"
                  : "End the stopped copy on " + (source == Held.STOPPED_COPY ? from : to));
    } else if (isWithoutCopies()) {
      return "Neither host runs the guest. First make sure that it has not moved on to another host, where it may be shut off. If it ran on %2$s, its newest disks are there, so boot it there. If not, resolve it, which sets those aside, and boot it on %1$s"
          .formatted(from, to);
    } else if (isShutOffAtSource()) {
      return "%1$s has the VM shut off, and %2$s keeps a stopped copy. If the guest has run on %1$s since that copy was made, resolve it, which ends the copy. Resume the copy by hand only if it has not"
          .formatted(from, to);
    }
    return source == Held.STOPPED_COPY
        ? "%s keeps a stopped copy, and the guest may have run on %s since. If its disks may have changed, end that copy and boot it; to resolve it resumes that copy"
            .formatted(from, to)
        : "%s keeps a stopped copy, which may be older than its disks. If it is not, resume it by hand. Otherwise end that copy and boot it"
            .formatted(to);
  }
}
