package waves.planner.model;

/**
 * What the rest of a move costs at one rate. Where it does not converge, the figures are those
 * under the throttle that it would need, so they stay finite at any rate above 0.
 *
 * @param converges within its limits on pause and throttle
 * @param rounds the final copy included
 * @param memory all that it has yet to send, resent pages included
 * @param wire the same on the wire
 * @param timeS of sending
 * @param catchUpS the part of that time that comes after round one
 * @param finalCopyS the final copy to aim for, which with the handover is the guest's pause
 * @param throttle from 0 to 1; 0 if it converges without one
 * @param holdRate what it takes under that throttle just to stay ready to stop
 * @param leastRate the least at which it converges with no throttle
 */
public record Price(
    boolean converges,
    int rounds,
    MemoryBytes memory,
    WireBytes wire,
    double timeS,
    double catchUpS,
    double finalCopyS,
    double throttle,
    WireRate holdRate,
    WireRate leastRate) {

  /** With a round one before it. */
  public Price after(MemoryBytes firstMemory, WireBytes firstWire, double firstS) {
    return new Price(
        converges,
        rounds + 1,
        new MemoryBytes(firstMemory.bytes() + memory.bytes()),
        new WireBytes(firstWire.bytes() + wire.bytes()),
        firstS + timeS,
        catchUpS,
        finalCopyS,
        throttle,
        holdRate,
        leastRate);
  }

  /** Throttle times the time that it lasts, if it begins after round one. */
  public double throttleS() {
    return throttle * catchUpS;
  }
}
