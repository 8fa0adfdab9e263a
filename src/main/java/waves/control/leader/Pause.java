package waves.control.leader;

import waves.control.proto.AttemptReport;
import waves.control.proto.Report;

/**
 * Times a pause that ends at the destination in two ways: by the hosts' clocks alone, and by the
 * leader's. A leap of a clock or a late message can only lengthen either, so the shorter is taken.
 */
final class Pause {
  /** On this leader's clock, the source gave its command to stop no sooner than this. */
  private double orderedAtS = Session.LONG_AGO;

  private double lagS;
  private boolean heardFirstAgent;
  private boolean began;

  /** From the stop until the destination's confirmation, on the source's clock, or 0. */
  private double readyAfterS;

  /** Takes a source's report, which can be dated only if it answers this leader's grant. */
  void hearSource(Report report, AttemptReport part, boolean answersUs) {
    if (answersUs && report.hasSentAfterS() && Reports.isStopped(part.getStep())) {
      orderedAtS = Math.max(orderedAtS, report.getSentAfterS() - part.getStoppedForS());
    }
    lagS = Math.max(lagS, part.getStopLagS());
    if (part.getReadyAfterS() > 0) {
      readyAfterS = part.getReadyAfterS();
    }
  }

  /**
   * Takes a report of the agent that began the attempt. A later one has timed and counted nothing.
   */
  void hearFirstAgent(AttemptReport part) {
    heardFirstAgent = true;
    began |= part.getStoppedForS() > 0;
  }

  boolean heardFirstAgent() {
    return heardFirstAgent;
  }

  /** Whether this leader knows that the attempt did not stop its guest. */
  boolean neverBegan(Flight flight) {
    return heardFirstAgent && !began && flight.switchover.firstOrderedAtS() == Flight.NEVER;
  }

  boolean dated() {
    return orderedAtS > Session.LONG_AGO;
  }

  double readyAfterS() {
    return readyAfterS;
  }

  /** Takes the report of the destination that has resumed the flight's guest. */
  double lengthS(Flight flight, AttemptReport part, double nowS) {
    double copyS = readyAfterS > 0 ? readyAfterS : flight.attempt.getReadyAfterS();
    double byHostsS = part.hasHeldForS() && copyS > 0 ? copyS + part.getHeldForS() : Flight.NEVER;

    double stoppedAtS = (dated() ? orderedAtS : flight.switchover.stoppedAtS()) + lagS;
    double resumedAtS = nowS - part.getDoneForS();
    double soonestS =
        flight.switchover.committingSinceS() < Flight.NEVER
            ? flight.switchover.committingSinceS()
            : stoppedAtS + copyS;
    // Any sooner, and the destination's clock has leapt since.
    if (byHostsS < Flight.NEVER && (!dated() || resumedAtS < soonestS)) {
      return byHostsS;
    }
    return Math.clamp(resumedAtS - stoppedAtS, 0, byHostsS);
  }
}
