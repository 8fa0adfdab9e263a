package waves.agent.stream;

import java.util.Arrays;

/**
 * How far a lane has lagged behind its leases, at each phase of a quarter of a second. A span that
 * starts when the lane lags contains the bytes that make up for the lag, and not the gap. So the
 * lane must lag as far again when that span ends. It does so for every whole number of quarters,
 * which covers both the budget's second and the spans over which a link's room is counted.
 */
final class LaneStalls {
  static final double PERIOD_S = 0.25;

  private static final int SLOTS = 125;
  private static final double SLOT_S = PERIOD_S / SLOTS;

  /** The most that the lane has lagged in each slot of an earlier period. */
  private final double[] behindBytes = new double[SLOTS];

  private double highestBytes;

  /** The slot that is being noted. It binds only the later periods. */
  private long openSlot;

  private double openBytes;

  /**
   * Notes the time since the last note, in which the lag grew at the lane's rate.
   *
   * @param nowBytes what the leases have given, less what has arrived and the allowance
   */
  void note(double nowBytes, double bytesPerS, double nowS) {
    long slot = slot(nowS);
    if (slot > openSlot) {
      raise(openSlot, openBytes);
      for (long past = Math.max(openSlot, slot - SLOTS); past < slot; past++) {
        raise(past, nowBytes - bytesPerS * (nowS - (past + 1) * SLOT_S));
      }
      openSlot = slot;
      openBytes = 0;
    }
    openBytes = Math.max(openBytes, nowBytes);
  }

  private void raise(long slot, double bytes) {
    int place = Math.floorMod(slot, SLOTS);
    behindBytes[place] = Math.max(behindBytes[place], bytes);
    highestBytes = Math.max(highestBytes, bytes);
  }

  /**
   * How much of what its leases have given the lane must leave unspent now.
   *
   * @param sureForS for how long it can count on its rate, to fall behind again
   */
  double leastBehindBytes(double bytesPerS, double sureForS, double nowS) {
    double sureBytes = bytesPerS * Math.clamp(sureForS, 0, PERIOD_S - SLOT_S);
    double least = Math.max(0, Math.max(highestBytes, openBytes) - sureBytes);
    long first = slot(nowS);
    for (long slot = first; slot < first + SLOTS && sureBytes > 0; slot++) {
      double gainedBytes = bytesPerS * Math.max(0, slot * SLOT_S - nowS);
      if (gainedBytes >= sureBytes || highestBytes - gainedBytes <= least) {
        break;
      }
      least = Math.max(least, behindBytes[Math.floorMod(slot, SLOTS)] - gainedBytes);
    }
    return least;
  }

  private static long slot(double timeS) {
    return (long) Math.floor(timeS / SLOT_S);
  }

  void clear() {
    Arrays.fill(behindBytes, 0);
    highestBytes = 0;
    openBytes = 0;
  }
}
