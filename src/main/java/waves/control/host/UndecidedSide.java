package waves.control.host;

import waves.control.Timing;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * Either side of an attempt whose outcome a restore may have lost. It resumes and destroys nothing,
 * and reports what the hypervisor holds. Once the log has a ruling, a source or a destination takes
 * its place.
 */
final class UndecidedSide extends Side {
  private boolean guestRuns;
  private boolean neverResumed;

  /** The proof comes just before the answer to an inspection, and holds only for that one. */
  private boolean proved;

  UndecidedSide(Attempt attempt, HostEffects effects) {
    super(attempt, true, effects);
    step = Step.WITNESS;
    // A scheduler repeats an attempt to any host that reports another outcome than the log's.
    outcome = Outcome.UNDECIDED;
  }

  @Override
  void act(double nowS) {
    ask(Task.INSPECT);
  }

  @Override
  void neverResumed() {
    proved = true;
  }

  @Override
  void inspected(Holding holding, double nowS) {
    guestRuns = holding.state() == GuestState.RUNNING;
    neverResumed = proved || copy == GuestState.INCOMING;
    proved = false;
    retryAt(nowS + WATCH_S);
  }

  @Override
  void failed(String why, double nowS) {}

  @Override
  void carriedOut(Task task, HypervisorAnswer answer, double nowS) {}

  @Override
  boolean holdsStoppedGuest() {
    return copy == GuestState.PAUSED;
  }

  @Override
  AttemptReport.Builder report(double nowS) {
    return super.report(nowS).setGuestRuns(guestRuns).setNeverResumed(neverResumed);
  }

  @Override
  double reportWithinS(double nowS) {
    return Timing.REPORT_S;
  }
}
