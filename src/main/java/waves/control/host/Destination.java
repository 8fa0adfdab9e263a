package waves.control.host;

import waves.control.ClockGaps;
import waves.control.Timing;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * The receiving side. It runs its own copy only on a commit, and never after a report on which the
 * source's copy may be resumed. A copy that it cannot run may be the last, so it gives that up only
 * once the source is known to hold its own.
 */
final class Destination extends Side {
  /**
   * It reads its clock this often while it holds a stopped guest, so that a leap shows as a gap.
   */
  private static final double READ_CLOCK_S = 0.05;

  /** A hypervisor may take this many watches to say what it holds, while the guest stands still. */
  private static final int MOST_UNANSWERED_WATCHES = 6;

  private static final String SILENT = "its hypervisor did not answer after the commit";

  private int unansweredWatches;
  private boolean receiving;
  private double arrivedAtS = NEVER;
  private boolean mayHaveRun;
  private boolean mayHaveRunBeforeResume;
  private String refusal = "";
  private boolean refusedAfterOrder;

  /** Why it offers the guest back, or empty. */
  private String offer = "";

  private boolean cutOff;
  private double doneAtS = NEVER;
  private boolean foundRunning;
  private boolean refusedGuest;
  private boolean hostAtFault;
  private final ClockGaps whileHeld = new ClockGaps(2 * READ_CLOCK_S);
  private double readClockAtS = NEVER;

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

  /** This incarnation will never reach the hypervisor again, so it has nothing to wait for. */
  void cutOff() {
    cutOff = true;
  }

  /** The leader repeats this, so it is not kept for a command that is under way. */
  void takenBack() {
    if (!wantsReturn()) {
      return;
    }
    if (busy() ? hangs() : refusal.isEmpty()) {
      giveBack();
    } else if (!busy()) {
      retryAt(NEVER);
      ask(Task.DESTROY); // The source needs whatever locks this copy has taken on the disks.
    }
  }

  @Override
  boolean wantsReturn() {
    return !offer.isEmpty()
        && outcome == Outcome.COMMITTED
        && !mayHaveRun
        && step != Step.LOST
        && step != Step.IN_DOUBT
        && step != Step.DONE;
  }

  private boolean hangs() {
    return awaits(Task.INSPECT) && unansweredWatches >= MOST_UNANSWERED_WATCHES;
  }

  private void offerBack(String why, double retryAtS) {
    offer = why;
    retryAt(retryAtS);
    if (cutOff && refusal.isEmpty()) {
      giveBack();
    }
  }

  private void giveBack() {
    retryAt(NEVER);
    step = Step.LOST;
    failure = offer.isEmpty() ? failure : offer;
  }

  void arrived(double atS) {
    arrivedAtS = atS;
    readClock(atS);
  }

  private void readClock(double nowS) {
    whileHeld.read(Math.min(nowS, doneAtS));
    readClockAtS = nowS + READ_CLOCK_S;
  }

  @Override
  double wakeAtS() {
    boolean timesPause =
        doneAtS == NEVER
            && (outcome == Outcome.UNDECIDED || keepsGuest())
            && step != Step.IN_DOUBT
            && step != Step.LOST;
    return timesPause ? Math.min(super.wakeAtS(), readClockAtS) : super.wakeAtS();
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
    if (nowS >= readClockAtS) {
      readClock(nowS);
    }
    if (nowS < super.wakeAtS()
        || !awaits(Task.INSPECT)
        || !keepsGuest()
        || mayHaveRun
        || step == Step.IN_DOUBT) {
      super.wake(nowS);
    } else if (++unansweredWatches < MOST_UNANSWERED_WATCHES) {
      retryAt(nowS + WATCH_S);
    } else {
      offerBack(SILENT, nowS + WATCH_S);
    }
  }

  @Override
  void inspected(Holding holding, double nowS) {
    unansweredWatches = 0;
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
    } else if (copy == GuestState.PAUSED && refusedAfterOrder) {
      doubt(refusal, nowS);
    } else if (copy == GuestState.PAUSED) {
      mayHaveRunBeforeResume = mayHaveRun;
      mayHaveRun = true;
      ask(Task.RESUME);
    } else if (!mayHaveRun && copy == GuestState.UNKNOWN) {
      offerBack(SILENT, nowS + WATCH_S);
    } else if (!mayHaveRun) {
      giveBack();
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
  void carriedOut(Task task, HypervisorAnswer answer, double nowS) {
    if (task == Task.RESUME) {
      resumed(answer, nowS);
    } else if (keepsGuest()) {
      droppedRefusedCopy(answer, nowS);
    } else if (gaveUpCopy(task, answer, nowS)) {
      finish(nowS);
    }
  }

  private void resumed(HypervisorAnswer answer, double nowS) {
    if (answer.kind() == HypervisorAnswer.Kind.REFUSED
        || answer.kind() == HypervisorAnswer.Kind.FOREIGN) {
      mayHaveRun &= mayHaveRunBeforeResume;
    }
    if (answer.kind() == HypervisorAnswer.Kind.REFUSED) {
      refusal = "its hypervisor refused to run the guest: " + answer.cause();
      refusedAfterOrder = mayHaveRun;
    }
    if (!keepsGuest()) {
      advance(nowS);
    } else if (answer.kind() == HypervisorAnswer.Kind.DONE) {
      finish(nowS);
    } else if (answer.kind() == HypervisorAnswer.Kind.REFUSED && !mayHaveRun) {
      offerBack(refusal, nowS + AFTER_REFUSAL_S);
    } else {
      retryLater(nowS);
    }
  }

  private void droppedRefusedCopy(HypervisorAnswer answer, double nowS) {
    if (answer.kind() == HypervisorAnswer.Kind.FOREIGN) {
      mayHaveRun = true;
      refusedAfterOrder = true;
      advance(nowS);
    } else {
      giveBack();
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
            .setOffersBack(wantsReturn())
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
    return step == Step.PREPARED && !wantsReturn() ? Timing.QUIET_REPORT_S : Timing.REPORT_S;
  }
}
