package waves.control.leader.leases;

import waves.control.ClockGaps;
import waves.control.proto.AttemptReport;
import waves.control.proto.Report;

/**
 * Times a pause that ends at the destination in two ways: by the hosts' clocks alone, and by the
 * leader's. A leap of a clock or a late message can only lengthen either, so the shorter is taken
 * if anything bears it out.
 */
public final class Pause {
  /** Readings agree if they differ by this much and a share of the pause, or less. */
  private static final double SLACK_S = 0.05;

  private static final double SLACK_SHARE = 0.05;

  /** One that was not timed is a lower bound. */
  public record Length(double seconds, boolean timed) {}

  /** On this leader's clock, the source gave its command to stop no sooner than this. */
  private double orderedAtS = Session.LONG_AGO;

  private double lagS;
  private boolean heardFirstAgent;
  private boolean began;

  /** From the stop until the destination's confirmation, on the source's clock, or 0. */
  private double readyAfterS;

  /** The part of that which may be a leap of that clock. */
  private double unwatchedS;

  /** Takes a source's report, which can be dated only if it answers this leader's grant. */
  public void hearSource(Report report, AttemptReport part, boolean answersUs) {
    // One that has left a freeze out would date the stop too late.
    if (answersUs
        && !part.getPauseMayBeShort()
        && report.hasSentAfterS()
        && Reports.isStopped(part.getStep())) {
      orderedAtS = Math.max(orderedAtS, report.getSentAfterS() - part.getStoppedForS());
    }
    lagS = Math.max(lagS, part.getStopLagS());
    if (part.getReadyAfterS() > 0) {
      readyAfterS = part.getReadyAfterS();
      unwatchedS = part.getUnwatchedS();
    }
  }

  /**
   * Takes a report of the agent that began the attempt. A later one has timed and counted nothing.
   */
  public void hearFirstAgent(AttemptReport part, boolean answersUs) {
    // Until it has heard this leader, it may yet obey an earlier one.
    heardFirstAgent |= answersUs;
    began |= part.getStoppedForS() > 0;
  }

  /** Whether this leader knows that the attempt did not stop its guest. */
  public boolean neverBegan(LeaderAttempt flight) {
    return heardFirstAgent
        && !began
        && flight.attempt.getStoppedEpochMs() == 0
        && flight.switchover.firstOrderedAtS() == LeaderAttempt.NEVER;
  }

  public boolean dated() {
    return orderedAtS > Session.LONG_AGO;
  }

  double readyAfterS() {
    return readyAfterS;
  }

  /**
   * Takes the report of the destination that has resumed the flight's guest.
   *
   * @param plannedCopyS how long its final copy was to take
   * @param gaps in this leader's clock
   */
  public Length length(
      LeaderAttempt flight, AttemptReport part, double plannedCopyS, ClockGaps gaps, double nowS) {
    double copyS = readyAfterS > 0 ? readyAfterS : flight.attempt.getReadyAfterS();
    double byHostsS =
        part.hasHeldForS() && copyS > 0 ? copyS + part.getHeldForS() : LeaderAttempt.NEVER;

    double stoppedAtS = (dated() ? orderedAtS : flight.switchover.stoppedAtS()) + lagS;
    double resumedAtS = nowS - part.getDoneForS();
    double soonestS =
        flight.switchover.committingSinceS() < LeaderAttempt.NEVER
            ? flight.switchover.committingSinceS()
            : stoppedAtS + copyS;
    // Any sooner, and the destination's clock has leapt since.
    // A stop that seems to follow its commit was dated across a leap of the leader's.
    boolean leaderCanTell =
        byHostsS == LeaderAttempt.NEVER
            || (dated() && stoppedAtS <= soonestS && resumedAtS >= soonestS);
    double byLeaderS = leaderCanTell ? Math.max(0, resumedAtS - stoppedAtS) : LeaderAttempt.NEVER;
    double mostS = Math.min(byHostsS, byLeaderS);
    gaps.read(nowS);
    boolean leaderLeapt = gaps.anySince(stoppedAtS);
    if (byHostsS == LeaderAttempt.NEVER) {
      return leaderLeapt ? new Length(0, false) : new Length(mostS, mostS > 0);
    }
    // A gap in a host's clock counts only if the leader's clock, with none, bears it out.
    double hostGapsS = part.getHeldInGapsS() + (leaderLeapt ? unwatchedS : 0);
    if (hostGapsS > SLACK_S && (leaderLeapt || !leaderCanTell)) {
      return new Length(
          Math.max(copyS - unwatchedS, part.getHeldForS() - part.getHeldInGapsS()), false);
    }

    // Both hosts count the time for which the confirmation was on its way.
    double leastS = Math.max(copyS - unwatchedS, part.getHeldForS());
    double likelyS = Math.max(leastS, Math.min(copyS, plannedCopyS) + part.getHeldForS());
    double untilCommitS = dated() ? soonestS - stoppedAtS : 0;
    double slackS = SLACK_S + SLACK_SHARE * mostS;
    // That the two readings agree proves nothing, since two messages may be equally late.
    boolean timed = mostS - Math.max(likelyS, untilCommitS) <= slackS;
    return new Length(timed ? mostS : leastS, timed);
  }
}
