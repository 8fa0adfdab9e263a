package waves.scheduler.counters;

/**
 * What is remembered of a port that was busy when it last counted. It outlasts the port's samples
 * and the link's changes of speed, so that a count that is stuck never comes to look idle.
 */
final class BusyPort {
  private double linkBitsPerS;
  private boolean still;

  /** It has stood still while another port counted, and has not counted since. */
  private boolean stuck;

  /**
   * Takes the port's latest rate.
   *
   * @param hasOwnSpeed otherwise it may be the port whose loss has slowed the link
   */
  void counted(double bytesPerS, double linkBitsPerS, boolean hasOwnSpeed) {
    this.linkBitsPerS = Math.max(this.linkBitsPerS, linkBitsPerS);
    still = bytesPerS == 0 && (hasOwnSpeed || linkBitsPerS == this.linkBitsPerS);
    stuck &= bytesPerS == 0;
  }

  /**
   * Whether its load is unknown. If no port counts, the link may be idle, unless the ports that
   * showed this one to be stuck have gone down.
   */
  boolean isInDoubt(boolean someCount, double linkBitsPerS) {
    stuck |= still && someCount;
    return still && stuck && (someCount || linkBitsPerS < this.linkBitsPerS);
  }
}
