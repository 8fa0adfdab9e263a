package waves.control.host;

import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

/**
 * One host's part in one attempt. It has at most one hypervisor command that changes the guest's
 * fate outstanding, and works out the next from the outcome alone, so a repeat does no harm.
 */
abstract sealed class Side permits Source, Destination {
  static final double NEVER = Double.POSITIVE_INFINITY;
  private static final double RETRY_S = 0.25;

  final Attempt attempt;
  final HostEffects effects;

  /** Begun by an earlier incarnation, so nothing is known of what was done for it. */
  final boolean adopted;

  Step step = Step.ASSIGNED;
  Outcome outcome;
  String failure = "";

  /** A command's answer is awaited. */
  boolean busy;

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
      advance(nowS);
    }
  }

  static int rank(Outcome outcome) {
    return switch (outcome) {
      case UNDECIDED, UNRECOGNIZED -> 0;
      case ABORTED, COMMITTED -> 1;
      case LANDED, REVERTED -> 2;
    };
  }

  final void advance(double nowS) {
    if (!busy && step != Step.DONE) {
      act(nowS);
    }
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
        .setCanCompress(true);
  }

  /** Gives the next command that the step and the outcome call for, if there is one. */
  abstract void act(double nowS);

  abstract void failed(String why, double nowS);

  abstract void carriedOut(boolean ok, double nowS);

  void turned(double atS) {
    turnedAtS = atS;
  }

  void inspected(GuestState state, double nowS) {}

  /** Whether its guest stands still until this host hears the outcome. */
  abstract boolean holdsStoppedGuest();

  /** How soon the leader should hear of this side again. */
  abstract double reportWithinS(double nowS);
}
