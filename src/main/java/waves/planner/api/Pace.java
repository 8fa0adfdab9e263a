package waves.planner.api;

/**
 * What a dispatcher wants of one move. The leader picks the links, and raises a rate only as the
 * link, the hosts, the racks and the stream limit allow.
 *
 * @param bytesPerS on the wire; 0 parks the move
 * @param throttle from 0 to 1
 * @param stopBelowBytes the guest may stop once no more than this is left; 0 holds it. A declared
 *     group stops once that is true of every member, and each one's lease covers its final copy
 *     within {@link waves.planner.model.PauseBudget#copyS} of the tightest limit.
 * @param expectsThrottle a throttle is foreseen, which QEMU must know before the copy begins
 * @param compress the source compresses what it sends, if {@link AttemptView#mayCompress}. It may
 *     change until the guest is told to stop.
 * @param readBytesPerS what its references are expected to make the destination read; 0 for none
 */
public record Pace(
    double bytesPerS,
    double throttle,
    double stopBelowBytes,
    boolean expectsThrottle,
    boolean compress,
    double readBytesPerS) {
  public static final Pace PARKED = new Pace(0, 0, 0);

  public Pace(double bytesPerS, double throttle, double stopBelowBytes) {
    this(bytesPerS, throttle, stopBelowBytes, throttle > 0);
  }

  public Pace(double bytesPerS, double throttle, double stopBelowBytes, boolean expectsThrottle) {
    this(bytesPerS, throttle, stopBelowBytes, expectsThrottle, false, 0);
  }

  public Pace compressed(boolean wanted) {
    return new Pace(bytesPerS, throttle, stopBelowBytes, expectsThrottle, wanted, 0);
  }

  public Pace reading(double perS) {
    return new Pace(bytesPerS, throttle, stopBelowBytes, expectsThrottle, compress, perS);
  }
}
