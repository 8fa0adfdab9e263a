package waves.planner.dispatch;

import org.jspecify.annotations.Nullable;
import waves.planner.model.MemoryRate;

/**
 * Whether what a group has left is falling, whatever the model says: while it catches up, and from
 * the end of one dip to the end of the next. Bytes are of memory.
 */
final class Headway {
  /** Headway is a fall to this share. */
  private static final double PROGRESS = 0.9;

  /** A group has stalled once it has sent what is left this often, and for this long, with none. */
  private static final double SENDS_A_STALL = 4;

  private static final double LEAST_STALL_S = 2;

  /** So many dips with no headway, over so long, show what it gets, however much it has left. */
  private static final int TELLING_DIPS = 4;

  private static final double TELLING_S = 45;

  /** What a group has left and has sent, at one moment. */
  record Mark(double leftBytes, double sentBytes, double atS) {
    boolean isAheadOf(Mark earlier) {
      return leftBytes < PROGRESS * earlier.leftBytes;
    }
  }

  private @Nullable Mark low;
  private @Nullable Mark resumption;
  private @Nullable MemoryRate meanRate;
  private double cycleS;
  private int dips;

  /** It is not catching up, so it has no lowest mark to beat. */
  void forgetLow() {
    low = null;
  }

  /** Takes in a mark of a group that is catching up. After a stall it counts afresh. */
  boolean hasStalled(Mark now) {
    if (low == null || now.isAheadOf(low)) {
      low = now;
    } else if (now.sentBytes - low.sentBytes > SENDS_A_STALL * now.leftBytes
        && now.atS - low.atS >= LEAST_STALL_S) {
      low = null;
      return true;
    }
    return false;
  }

  /**
   * Its own writes have parked it, so what it has lost since its last dip is not the dips' fault.
   */
  void forgetDips() {
    resumption = null;
    meanRate = null;
  }

  /** The group begins, or goes on after a dip. */
  void resumed(Mark now) {
    Mark last = resumption;
    if (last == null || now.sentBytes <= last.sentBytes || now.isAheadOf(last)) {
      resumption = now;
      dips = 0;
      return;
    }
    dips++;
    if (2 * (now.sentBytes - last.sentBytes) > Math.max(now.leftBytes, last.leftBytes)
        || (dips >= TELLING_DIPS && now.atS - last.atS >= TELLING_S)) {
      resumption = now;
      dips = 0;
      cycleS = now.atS - last.atS;
      meanRate = new MemoryRate((now.sentBytes - last.sentBytes) / cycleS);
    }
  }

  /**
   * It has had room for this long. A calm that outlasts the stretch shows that the dips are over.
   */
  void calmFor(double calmS) {
    meanRate = calmS > cycleS ? null : meanRate;
  }

  /** What it got over the latest stretch whose dips undid its work; null if none has. */
  @Nullable MemoryRate meanRate() {
    return meanRate;
  }

  /** The length of that stretch, or 0. */
  double cycleS() {
    return cycleS;
  }
}
