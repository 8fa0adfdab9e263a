package waves.control.host;

import org.jspecify.annotations.Nullable;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * One host's part in one attempt. It has at most one hypervisor command that changes the guest's
 * fate outstanding, and works out the next from the outcome alone, so a repeat does no harm. An
 * outcome may be days old, so it touches only a copy that the hypervisor proves the attempt's own.
 */
abstract sealed class Side permits Source, Destination, UndecidedSide {
  static final double NEVER = Double.POSITIVE_INFINITY;
  private static final double RETRY_S = 0.25;

  /** How often a copy whose fate is open is looked at. */
  static final double WATCH_S = 0.5;

  /** The hypervisor checks the guest's disks each time that it is asked again. */
  static final double AFTER_REFUSAL_S = 1;

  private static final String UNANSWERED = "its hypervisor does not say what it holds";

  /** A command to the hypervisor. */
  enum Task {
    INSPECT,
    /** At a source: end the sending, and undo its stop. */
    RELEASE,
    RESUME,
    PAUSE,
    DESTROY,
    SETTLE
  }

  final Attempt attempt;
  final HostEffects effects;

  /** Begun by an earlier incarnation, so nothing is known of what was done for it. */
  final boolean adopted;

  Step step = Step.ASSIGNED;
  Outcome outcome;
  String failure = "";
  String checkFailure = "";
  boolean checkPassed;
  boolean unprobed;
  boolean checkCanFail;
  boolean unchecked;

  /** What is last known of the attempt's own copy here. */
  GuestState copy = GuestState.UNKNOWN;

  /** Why the outcome has yet to be carried out, if something is in the way. */
  String trouble = "";

  /** It has been counted among the attempts that this incarnation has finished. */
  boolean counted;

  private @Nullable Task awaited;

  /** Nothing more is to be done to the copy that this host gives up. */
  private boolean gaveUp;

  /** When the stop at a source or the resume at a destination took effect, if that is known. */
  double turnedAtS = NEVER;

  private double retryAtS = NEVER;

  Side(Attempt attempt, boolean adopted, HostEffects effects) {
    this.attempt = attempt;
    this.adopted = adopted;
    this.effects = effects;
    this.outcome = attempt.getOutcome();
  }

  /** Takes an outcome from the log, unless it is older news. */
  final void learn(Outcome news, double nowS) {
    if (rank(news) > rank(outcome)) {
      outcome = news;
      retryAtS = NEVER;
      learnt();
      advance(nowS);
    }
  }

  void learnt() {}

  static int rank(Outcome outcome) {
    return switch (outcome) {
      case UNDECIDED, UNRECOGNIZED -> 0;
      case ABORTED, COMMITTED -> 1;
      case LANDED, REVERTED -> 2;
    };
  }

  final void advance(double nowS) {
    if (!busy() && step != Step.DONE) {
      act(nowS);
    }
  }

  final boolean busy() {
    return awaited != null;
  }

  final void ask(Task task) {
    awaited = task;
    switch (task) {
      case INSPECT -> effects.inspect(attempt);
      case RELEASE -> effects.release(attempt, mayHaveStopped());
      case RESUME -> effects.resume(attempt);
      case PAUSE -> effects.pause(attempt);
      case DESTROY -> effects.destroy(attempt);
      case SETTLE -> effects.settle(attempt, outcome);
    }
  }

  final boolean awaits(Task task) {
    return awaited == task;
  }

  final void hear(Holding holding, double nowS) {
    awaited = null;
    copy = holding.copy();
    if (trouble.isEmpty() || trouble.equals(UNANSWERED)) {
      trouble = copy == GuestState.UNKNOWN && outcome != Outcome.UNDECIDED ? UNANSWERED : "";
    }
    inspected(holding, nowS);
  }

  final void hear(HypervisorAnswer answer, double nowS) {
    Task task = awaited;
    awaited = null;
    trouble = answer.kind() == HypervisorAnswer.Kind.FOREIGN ? "" : answer.cause();
    if (task != null) {
      carriedOut(task, answer, nowS);
    }
  }

  /** Begins, or goes on, to clear up for a VM that the log has on the other host. */
  final void giveUpCopy() {
    ask(gaveUp ? Task.SETTLE : Task.INSPECT);
  }

  /**
   * Follows that inspection. A copy that runs holds work that no other has, so it is never
   * destroyed, and the host's listing reports it as a stray.
   *
   * @param isSecond such a copy runs beside another, and must be paused
   */
  final void dropCopy(boolean isSecond, double nowS) {
    if (copy == GuestState.UNKNOWN) {
      retryLater(nowS);
    } else if (copy == GuestState.PAUSED || copy == GuestState.INCOMING) {
      ask(Task.DESTROY);
    } else if (copy == GuestState.RUNNING && isSecond) {
      ask(Task.PAUSE);
    } else {
      gaveUp = true;
      advance(nowS);
    }
  }

  /** Takes an answer in that clearing up, and returns whether it is over. */
  final boolean gaveUpCopy(Task task, HypervisorAnswer answer, double nowS) {
    if (answer.kind() != HypervisorAnswer.Kind.DONE) {
      retryLater(nowS);
    } else if (task == Task.SETTLE) {
      return true;
    } else {
      gaveUp = true;
      advance(nowS);
    }
    return false;
  }

  final void retryLater(double nowS) {
    retryAt(nowS + RETRY_S);
  }

  final void retryAt(double atS) {
    retryAtS = atS;
  }

  void wake(double nowS) {
    if (nowS >= retryAtS) {
      retryAtS = NEVER;
      advance(nowS);
    }
  }

  double wakeAtS() {
    return retryAtS;
  }

  AttemptReport.Builder report(double nowS) {
    return AttemptReport.newBuilder()
        .setAttempt(attempt.getId())
        .setStep(step)
        .setOutcome(outcome)
        .setFailure(failure)
        .setCheckFailure(checkFailure)
        .setCheckPassed(checkPassed)
        .setUnprobed(unprobed)
        .setCheckCanFail(checkCanFail)
        .setUnchecked(unchecked)
        .setCopy(copy)
        .setTrouble(trouble)
        .setCanCompress(true);
  }

  /** Gives the next command that the step and the outcome call for, if there is one. */
  abstract void act(double nowS);

  abstract void failed(String why, double nowS);

  abstract void inspected(Holding holding, double nowS);

  abstract void carriedOut(Task task, HypervisorAnswer answer, double nowS);

  /** Whether the attempt may have stopped a running guest here. */
  boolean mayHaveStopped() {
    return false;
  }

  /** The hypervisor has proof that no agent has told the copy here to run. */
  void neverResumed() {}

  /** Whether it offers the committed guest back, or as its source can take it back. */
  boolean wantsReturn() {
    return false;
  }

  void turned(double atS) {
    turnedAtS = atS;
  }

  /** Whether its guest stands still until this host hears the outcome. */
  abstract boolean holdsStoppedGuest();

  /** How soon the leader should hear of this side again. */
  abstract double reportWithinS(double nowS);
}
