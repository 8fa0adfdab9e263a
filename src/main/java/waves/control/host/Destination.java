package waves.control.host;

import waves.control.Gaps;
import waves.control.Timing;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * The receiving side. It runs its own copy only on a commit, and never after a refusal, or after a
 * report on which the source's copy may be resumed.
 */
final class Destination extends Side {
  /** A hypervisor may take this many watches to say what it holds, while the guest stands still. */
  private static final int MOST_UNANSWERED_WATCHES = 6;

  private int unansweredWatches;
  private boolean receiving;
  private double arrivedAtS = NEVER;
  private boolean mayHaveRun;
  private boolean mayHaveRunBeforeResume;
  private String refusal = "";
  private double doneAtS = NEVER;
  private boolean foundRunning;
  private boolean refusedGuest;
  private boolean hostAtFault;
  private final Gaps whileHeld = new Gaps(1.5 * Timing.QUIET_REPORT_S);

  Destination(Attempt attempt, boolean adopted, HostEffects effects) {
    super(attempt, adopted, effects);
    receiving = adopted;
    mayHaveRun = adopted;
  }

  void prepared() {
    if (step == Step.ASSIGNED) {
      step = Step.PREPARED;
    }
  }

  void hostAtFault() {
    hostAtFault = true;
  }

  void refusedGuest() {
    refusedGuest = true;
  }

  @Override
  void neverResumed() {
    mayHaveRun = false;
  }

  void arrived(double atS) {
    arrivedAtS = atS;
    whileHeld.read(atS);
  }

  @Override
  boolean holdsStoppedGuest() {
    return arrivedAtS < NEVER && outcome == Outcome.UNDECIDED;
  }

  boolean mayHaveRun() {
    return mayHaveRun;
  }

  boolean keepsGuest() {
    return outcome == Outcome.COMMITTED || outcome == Outcome.LANDED;
  }

  /** A guest that was in doubt may be seen to run while the operator's word is on its way. */
  @Override
  void learnt() {
    if (step == Step.DONE && outcome == Outcome.REVERTED) {
      step = Step.IN_DOUBT;
    }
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
    } else if (!keepsGuest()) {
      effects.closeStream(attempt);
      giveUpCopy();
    } else if (step != Step.LOST) {
      ask(Task.INSPECT);
      retryAt(mayHaveRun ? NEVER : nowS + WATCH_S);
    }
  }

  /**
   * Watches are counted, and not seconds, so that a freeze of this agent is not held against it.
   */
  @Override
  void wake(double nowS) {
    if (nowS < wakeAtS()
        || !awaits(Task.INSPECT)
        || !keepsGuest()
        || mayHaveRun
        || step == Step.IN_DOUBT) {
      super.wake(nowS);
    } else if (++unansweredWatches < MOST_UNANSWERED_WATCHES) {
      retryAt(nowS + WATCH_S);
    } else {
      retryAt(NEVER);
      step = Step.LOST;
      failure = "its hypervisor did not answer after the commit";
    }
  }

  @Override
  void inspected(Holding holding, double nowS) {
    if (keepsGuest()) {
      retryAt(NEVER);
      if (step != Step.LOST) {
        land(holding, nowS);
      }
    } else {
      // After an abort no source is resumed against it, so it may be the guest's last copy.
      dropCopy(outcome == Outcome.REVERTED, nowS);
    }
  }

  /** A guest that was booted here in the copy's place has its disks, so it is the VM now. */
  private void land(Holding holding, double nowS) {
    if (holding.state() == GuestState.RUNNING) {
      foundRunning = turnedAtS == NEVER;
      finish(nowS);
    } else if (outcome == Outcome.LANDED) { // The guest is lost, and the log leaves its disks here.
      finish(nowS);
    } else if (copy == GuestState.ABSENT && holding.state() != GuestState.ABSENT) {
      doubt("another guest of that name has taken its place", nowS);
    } else if (step == Step.IN_DOUBT) {
      retryAt(nowS + WATCH_S);
    } else if (copy == GuestState.PAUSED && !refusal.isEmpty()) {
      doubt(refusal, nowS);
    } else if (copy == GuestState.PAUSED) {
      mayHaveRunBeforeResume = mayHaveRun;
      mayHaveRun = true;
      ask(Task.RESUME);
    } else if (!mayHaveRun) {
      step = Step.LOST;
    } else if (copy == GuestState.ABSENT) {
      doubt("", nowS);
    } else {
      retryLater(nowS);
    }
  }

  private void doubt(String why, double nowS) {
    step = Step.IN_DOUBT;
    trouble = why;
    retryAt(nowS + WATCH_S);
  }

  @Override
  void carriedOut(Task task, Answer answer, double nowS) {
    if (task == Task.RESUME) {
      resumed(answer, nowS);
    } else if (keepsGuest()) {
      droppedRefusedCopy(answer, nowS);
    } else if (gaveUpCopy(task, answer, nowS)) {
      finish(nowS);
    }
  }

  private void resumed(Answer answer, double nowS) {
    if (answer.kind() == Answer.Kind.REFUSED || answer.kind() == Answer.Kind.FOREIGN) {
      mayHaveRun &= mayHaveRunBeforeResume;
    }
    if (answer.kind() == Answer.Kind.REFUSED) {
      refusal = "its hypervisor refused to run the guest: " + answer.cause();
    }
    if (!keepsGuest()) {
      advance(nowS);
    } else if (answer.kind() == Answer.Kind.DONE) {
      finish(nowS);
    } else if (answer.kind() == Answer.Kind.REFUSED && !mayHaveRun) {
      // The source needs whatever locks this copy has taken on the disks.
      ask(Task.DESTROY);
    } else {
      retryLater(nowS);
    }
  }

  private void droppedRefusedCopy(Answer answer, double nowS) {
    if (answer.kind() == Answer.Kind.FOREIGN) {
      mayHaveRun = true;
      advance(nowS);
    } else {
      step = Step.LOST;
      failure = refusal;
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
    AttemptReport.Builder report =
        super.report(nowS)
            .setAnswersCalls(true)
            .setRefusedGuest(refusedGuest)
            .setHostAtFault(hostAtFault)
            .setFoundRunning(foundRunning)
            .setDoneForS(Math.max(0, nowS - doneAtS));
    report.setArrived(arrivedAtS < NEVER);
    if (arrivedAtS < NEVER) {
      whileHeld.read(Math.min(nowS, doneAtS));
    }
    if (doneAtS < NEVER && arrivedAtS <= doneAtS) {
      report.setHeldForS(doneAtS - arrivedAtS).setHeldInGapsS(whileHeld.totalS());
    }
    return report;
  }

  @Override
  double reportWithinS(double nowS) {
    return step == Step.PREPARED ? Timing.QUIET_REPORT_S : Timing.REPORT_S;
  }
}
