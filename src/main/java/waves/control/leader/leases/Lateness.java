package waves.control.leader.leases;

import waves.control.proto.LaneUse;

/**
 * A running mean of how much later than usual an attempt's messages are: its stream's frames, or a
 * grant and the report that follows it. It is about what each step of a switchover would have lost,
 * whether the source, the path, the destination or the leader was stalling.
 */
public final class Lateness {
  /** A longer wait is a fault, and says no more about the next moment than one of this length. */
  private static final double LONGEST_S = 0.3;

  /** One report may have met a single stall, so it never outweighs those before it. */
  private static final double MOST_WEIGHT = 0.2;

  private final double memoryS;
  private double meanS;
  private double notedAtS = Session.LONG_AGO;

  public Lateness(double memoryS) {
    this.memoryS = memoryS;
  }

  /**
   * What the source's latest report shows. A lane that is still dialling does not count.
   *
   * @param travelledS for how long that report and the grant before it were on their way
   */
  public static double of(LeaderAttempt flight, double travelledS) {
    double lateS = travelledS - flight.sender.roundTrip.seconds();
    for (LaneUse use : flight.reports.progress().getLanesList()) {
      if (flight.lease.lane(use.getLink()) instanceof LaneLease lane && lane.dialled) {
        lateS = Math.max(lateS, use.getStalledS() - lane.account.roundTrip.seconds());
      }
    }
    return lateS > 0 ? Math.min(lateS, LONGEST_S) : 0;
  }

  public void note(double lateS, double nowS) {
    meanS += Math.min(MOST_WEIGHT, (nowS - notedAtS) / memoryS) * (lateS - meanS);
    notedAtS = nowS;
  }

  public double meanS() {
    return meanS;
  }
}
