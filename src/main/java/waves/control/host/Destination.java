package waves.control.host;

import waves.control.Timing;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/** The receiving side. It runs the guest only on a commit, and never after saying it will not. */
final class Destination extends Side {
  private boolean receiving;

  /** The stopped guest of this name here was made for this attempt. */
  private boolean ours;

  private double arrivedAtS = NEVER;
  private boolean mayHaveRun;
  private boolean destroying;
  private double doneAtS = NEVER;

  Destination(Attempt attempt, boolean adopted, HostEffects effects) {
    super(attempt, adopted, effects);
    receiving = adopted;
    ours = adopted;
    mayHaveRun = adopted;
  }

  void prepared() {
    ours = true;
    if (step == Step.ASSIGNED) {
      step = Step.PREPARED;
    }
  }

  void neverResumed() {
    mayHaveRun = false;
  }

  void arrived(double atS) {
    arrivedAtS = atS;
  }

  @Override
  boolean holdsStoppedGuest() {
    return arrivedAtS < NEVER && outcome == Outcome.UNDECIDED;
  }

  @Override
  void act(double nowS) {
    if (outcome == Outcome.UNDECIDED) {
      if (!receiving) {
        receiving = true;
        effects.receive(attempt);
      }
    } else if (!receiving) {
      step = Step.DONE;
    } else if (outcome != Outcome.COMMITTED || (step != Step.LOST && step != Step.IN_DOUBT)) {
      if (!keepsGuest()) {
        effects.closeStream(attempt);
      }
      busy = true;
      effects.inspect(attempt);
    }
  }

  private boolean keepsGuest() {
    return outcome == Outcome.COMMITTED || outcome == Outcome.LANDED;
  }

  @Override
  void inspected(GuestState state, double nowS) {
    busy = false;
    if (keepsGuest()) {
      land(state, nowS);
    } else if (state == GuestState.UNKNOWN) {
      retryLater(nowS);
    } else if (isLeftover(state)) {
      busy = true;
      destroying = true;
      effects.destroy(attempt);
    } else {
      finish(nowS);
    }
  }

  private void land(GuestState state, double nowS) {
    if (state == GuestState.RUNNING) {
      finish(nowS);
    } else if (state == GuestState.PAUSED) {
      busy = true;
      mayHaveRun = true;
      effects.resume(attempt);
    } else if (!mayHaveRun) {
      step = Step.LOST;
      failure = "the destination lost the guest before resuming it";
    } else if (state == GuestState.UNKNOWN) {
      retryLater(nowS);
    } else {
      step = Step.IN_DOUBT;
      failure = "the guest is gone from the destination, and may have run there";
    }
  }

  /** A guest that was here before the attempt, against the inventory, is never destroyed. */
  private boolean isLeftover(GuestState state) {
    return state == GuestState.INCOMING
        || (state == GuestState.PAUSED && ours)
        || (state == GuestState.RUNNING && outcome == Outcome.REVERTED);
  }

  @Override
  void carriedOut(boolean ok, double nowS) {
    busy = false;
    if (!ok) {
      retryLater(nowS);
    } else if (destroying || keepsGuest()) {
      finish(nowS);
    } else {
      advance(nowS);
    }
  }

  private void finish(double nowS) {
    doneAtS = Math.min(nowS, turnedAtS);
    effects.closeStream(attempt);
    step = Step.DONE;
  }

  @Override
  void failed(String why, double nowS) {
    if (outcome == Outcome.UNDECIDED && step != Step.FAILED) {
      step = Step.FAILED;
      failure = why;
    }
  }

  @Override
  AttemptReport.Builder report(double nowS) {
    AttemptReport.Builder report = super.report(nowS).setDoneForS(Math.max(0, nowS - doneAtS));
    if (doneAtS < NEVER && arrivedAtS <= doneAtS) {
      report.setHeldForS(doneAtS - arrivedAtS);
    }
    return report;
  }

  @Override
  double reportWithinS(double nowS) {
    return step == Step.PREPARED ? Timing.QUIET_REPORT_S : Timing.REPORT_S;
  }
}
