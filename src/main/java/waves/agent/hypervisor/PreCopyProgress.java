package waves.agent.hypervisor;

/**
 * How far a pre-copy has come.
 *
 * @param remainingBytes what would be left to send if the guest stopped now
 * @param round 1 while all memory is first sent
 * @param dirtyBytesPerS distinct bytes dirtied in the last whole round over its length, or 0
 * @param emptyBytes memory that round one has found empty, and so sent for almost nothing
 * @param throttlePercent the one in force, where that may differ from the one asked for; else 0
 * @param sweepS once it could send what it knows of in this time, the sending keeps looking for
 *     dirty pages. It is 0 for one that looks only between rounds
 * @param idle the guest was paused or asleep before its copy, so its stop is no downtime
 */
public record PreCopyProgress(
    long sentBytes,
    long remainingBytes,
    int round,
    double dirtyBytesPerS,
    long emptyBytes,
    int throttlePercent,
    double sweepS,
    boolean idle) {
  /** From a hypervisor that applies the throttle that it is given. */
  public PreCopyProgress(
      long sentBytes, long remainingBytes, int round, double dirtyBytesPerS, long emptyBytes) {
    this(sentBytes, remainingBytes, round, dirtyBytesPerS, emptyBytes, 0, 0, false);
  }

  /** From one that also sends every page in full. */
  public PreCopyProgress(long sentBytes, long remainingBytes, int round, double dirtyBytesPerS) {
    this(sentBytes, remainingBytes, round, dirtyBytesPerS, 0);
  }

  public PreCopyProgress withSweep(double timeS) {
    return new PreCopyProgress(
        sentBytes, remainingBytes, round, dirtyBytesPerS, emptyBytes, throttlePercent, timeS, idle);
  }

  public PreCopyProgress withIdle(boolean isIdle) {
    return new PreCopyProgress(
        sentBytes,
        remainingBytes,
        round,
        dirtyBytesPerS,
        emptyBytes,
        throttlePercent,
        sweepS,
        isIdle);
  }
}
