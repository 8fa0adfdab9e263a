package waves.scheduler.counters;

import java.util.List;

/**
 * What is remembered of a port that was busy when it last counted. It outlasts the port's samples
 * and the link's changes of speed, so that a count that is stuck never comes to look idle.
 */
final class BusyPort {
  private double linkBitsPerS;
  private boolean still;

  /**
   * It stands still on a link that has slowed, and has no speed of its own to say if it is down.
   */
  private boolean mayBeDown;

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
    mayBeDown = bytesPerS == 0 && !still;
    stuck &= bytesPerS == 0;
  }

  /**
   * Whether the load of any of a link's busy ports is unknown.
   *
   * @param settled the counts are newer than the link's speed, so they show which ports went down
   */
  static boolean someInDoubt(
      List<BusyPort> ports, boolean someCount, double linkBitsPerS, boolean settled) {
    boolean doubt = false;
    for (BusyPort port : ports) {
      doubt |= port.isInDoubt(someCount, linkBitsPerS) || (port.stuck && !settled);
    }
    return doubt || (someCount && outnumberTheLoss(ports, linkBitsPerS));
  }

  /** Whether more have stopped than the lost speed accounts for, if the ports are alike. */
  private static boolean outnumberTheLoss(List<BusyPort> ports, double linkBitsPerS) {
    List<BusyPort> stopped = ports.stream().filter(port -> port.mayBeDown).toList();
    double mostBitsPerS = stopped.stream().mapToDouble(port -> port.linkBitsPerS).max().orElse(0);
    return stopped.size() > 1
        && stopped.size() > Math.round(ports.size() * (1 - linkBitsPerS / mostBitsPerS));
  }

  /**
   * Whether its load is unknown. If no port counts, the link may be idle, unless the ports that
   * showed this one to be stuck have gone down.
   */
  private boolean isInDoubt(boolean someCount, double linkBitsPerS) {
    stuck |= still && someCount;
    return still && stuck && (someCount || linkBitsPerS < this.linkBitsPerS);
  }
}
