package waves.control.leader.leases;

/**
 * The round trips that lie in one switchover.
 *
 * @param pathS between its two hosts
 * @param sourceS between the leader and its source
 * @param destinationS between the leader and its destination
 */
public record Distances(double pathS, double sourceS, double destinationS) {
  /** The destination takes about this long to check the full state. */
  private static final double CHECK_S = 0.005;

  /** From the order to stop until the leader hears that the source is ready, but for the copy. */
  public double travelS() {
    return sourceS + pathS + CHECK_S;
  }

  /**
   * What distance adds to the pause after the decision, less what the order's own way took off it.
   * A commit crosses between the halls once at most.
   */
  public double landingS(double commitS) {
    return Math.min(commitS, pathS) + Math.max(0, destinationS - sourceS) / 2;
  }
}
