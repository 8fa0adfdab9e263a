package waves.control.leader.leases;

import waves.control.proto.AttemptReport;
import waves.control.proto.Step;

/**
 * A check, once the full state has arrived, that both hosts still hear this leader. Until its
 * source is ready a guest needs nobody to be resumed, and until the commit it does not need its
 * destination. So the source is ready only on the leader's word, and the leader commits only once
 * the destination has answered a call. Both take one round trip, side by side.
 */
public final class LastCall {
  /** The most of a pause limit that the round trip may take. Beyond that it is left out. */
  private static final double MOST_SHARE = 0.05;

  private boolean ordered;
  private double beganAtS = LeaderAttempt.NEVER;
  private long firstSeq = Long.MAX_VALUE;
  private boolean answered;

  /**
   * Whether the flight's pause has room for it, and its destination's agent knows of it.
   *
   * @param roundTripS between the leader and the further of the flight's hosts
   */
  public static boolean suits(LeaderAttempt flight, double roundTripS, double limitS) {
    return flight.reports.destination().getAnswersCalls() && roundTripS <= MOST_SHARE * limitS;
  }

  public void order(boolean withStop) {
    ordered = withStop;
  }

  public boolean isOrdered() {
    return ordered;
  }

  /** Returns whether the source is waiting for the leader's word. */
  public boolean hearSource(AttemptReport part, double nowS) {
    if (part.getConfirmed()) {
      beganAtS = Math.min(beganAtS, nowS);
    }
    return part.getConfirmed() && part.getStep() == Step.STOPPED;
  }

  /** When this leader first heard that the full state had arrived. */
  public double beganAtS() {
    return beganAtS;
  }

  public boolean hasBegun() {
    return beganAtS < LeaderAttempt.NEVER;
  }

  public boolean awaitsDestination() {
    return hasBegun() && !answered;
  }

  /** The grant of this number calls the destination. */
  public void called(long seq) {
    firstSeq = Math.min(firstSeq, seq);
  }

  /**
   * Takes the number of the last grant that the destination has had. Returns whether it is news.
   */
  public boolean hearDestination(long seq) {
    boolean news = !answered && seq >= firstSeq;
    answered |= news;
    return news;
  }
}
