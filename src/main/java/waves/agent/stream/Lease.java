package waves.agent.stream;

/**
 * What a stream may send on one link, in modelled wire bytes.
 *
 * @param allowanceBytes the most that may be unacknowledged, or land in a second beyond the rate
 * @param untilS on the agent's clock; nothing is written from then on
 */
public record Lease(double bytesPerS, double allowanceBytes, double untilS) {
  static final Lease NONE = new Lease(0, 0, Double.NEGATIVE_INFINITY);
}
