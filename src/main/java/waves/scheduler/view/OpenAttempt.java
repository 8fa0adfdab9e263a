package waves.scheduler.view;

import waves.control.leader.LeaderView;
import waves.control.leader.LeaderView.Hindrance;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.scheduler.api.VmStatus;

/**
 * An attempt that a host has yet to settle, as the leader last heard of it.
 *
 * @param ordered the source may have been told to stop the guest
 */
record OpenAttempt(
    Attempt attempt,
    Step source,
    Step destination,
    boolean ordered,
    boolean stalled,
    boolean deferred,
    VmStatus.Copy copy,
    Hindrance hindrance) {

  boolean undecided() {
    return attempt.getOutcome() == Outcome.UNDECIDED;
  }

  boolean committed() {
    return attempt.getOutcome() == Outcome.COMMITTED;
  }

  /** Whether the guest is not known to run anywhere. */
  boolean stopped() {
    boolean held = source == Step.STOPPED || source == Step.READY || hindrance.keepsStopped();
    boolean released = attempt.getSourceSettled() || hindrance.sourceCopy() == GuestState.RUNNING;
    return attempt.getDoubted()
        || switch (attempt.getOutcome()) {
          case UNDECIDED -> held || (ordered && stalled);
          case COMMITTED -> destination != Step.DONE;
          case ABORTED -> (held || LeaderView.wasLeftStopped(attempt, source)) && !released;
          case REVERTED -> source != Step.DONE && !released;
          case LANDED, UNRECOGNIZED -> false;
        };
  }
}
