package waves.control.leader.leases;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import waves.control.Timing;

/**
 * When bytes have landed on one link in one direction, each as late as it can have. From that and
 * the leases that are out, it tells whether every second will fit in the budget, and every span of
 * a quarter of a second or more in the room.
 */
final class LinkTimeline {
  static final double SLOT_S = 0.002;

  /** Any longer span is made of whole seconds and one span that is no longer than this. */
  static final double KEPT_S = Timing.TIMELINE_S;

  /** The most by which the leader's clock may have gained, for the kept past to be long enough. */
  static final double MOST_GAIN_S = 0.05;

  /** A second is counted this much longer, since clocks that agree still differ by about that. */
  private static final double CLOCK_ERROR_S = 0.002;

  /** Plain leases keep the allowance of a closed lane free for as long. */
  private static final double ABANDONED_S = 4;

  private static final int SLOTS = (int) ((KEPT_S + MOST_GAIN_S) / SLOT_S) + 2;

  /**
   * What a link can take.
   *
   * @param secondBytes in any second
   * @param burstBytes beyond its room, in any span
   * @param allowanceBytes the most that its lanes' allowances can come to add up to
   */
  record Limits(
      double secondBytes, double roomBytesPerS, double burstBytes, double allowanceBytes) {}

  /**
   * The most that can land from now on.
   *
   * @param bytes by the start of each slot. The rate that this shows never rises.
   * @param bytesPerS after the last of those. It is less than the room.
   */
  record Future(double[] bytes, double bytesPerS) {
    double within(double spanS) {
      int slot = (int) Math.min(spanS / SLOT_S, bytes.length - 1);
      double slope = slot + 1 < bytes.length ? (bytes[slot + 1] - bytes[slot]) / SLOT_S : bytesPerS;
      return bytes[slot] + slope * (spanS - slot * SLOT_S);
    }

    /** For how long it comes faster than this. */
    double outrunsS(double otherBytesPerS) {
      int slot = 0;
      while (slot + 1 < bytes.length && bytes[slot + 1] - bytes[slot] > otherBytesPerS * SLOT_S) {
        slot++;
      }
      return slot * SLOT_S;
    }
  }

  private record Abandoned(double bytes, double atS) {}

  private final double[] landedBytes = new double[SLOTS];
  private final Deque<Abandoned> abandoned = new ArrayDeque<>();
  private long latestSlot;

  /** Starts after a past in which the link may have carried this rate. */
  LinkTimeline(double pastBytesPerS, double nowS) {
    Arrays.fill(landedBytes, pastBytesPerS * SLOT_S);
    latestSlot = slot(nowS);
  }

  private static long slot(double atS) {
    return (long) Math.floor(atS / SLOT_S);
  }

  /** These bytes had landed by this time. */
  void landed(double bytes, double atS) {
    long slot = slot(atS);
    passTo(slot);
    if (slot > latestSlot - SLOTS) {
      landedBytes[Math.floorMod(slot, SLOTS)] += bytes;
    }
  }

  /**
   * A stalled lane was reset with these bytes unanswered. A proxy on its path may still hold them.
   */
  void abandon(double bytes, double nowS) {
    abandoned.add(new Abandoned(bytes, nowS));
  }

  /** What lanes have lately abandoned, and may yet land. */
  double abandonedBytes(double nowS) {
    abandoned.removeIf(old -> nowS - old.atS > ABANDONED_S);
    return abandoned.stream().mapToDouble(Abandoned::bytes).sum();
  }

  private void passTo(long slot) {
    for (long next = Math.max(latestSlot, slot - SLOTS) + 1; next <= slot; next++) {
      landedBytes[Math.floorMod(next, SLOTS)] = 0;
    }
    latestSlot = Math.max(latestSlot, slot);
  }

  /**
   * Whether the link keeps its limits if all of that future comes true.
   *
   * @param gainS by how much less time may have passed than the leader's clock has counted
   */
  boolean holds(Future future, Limits limits, double gainS, double nowS) {
    return gainS <= MOST_GAIN_S
        && holdsLaterSpans(future, limits)
        && holdsBegunSpans(future, limits, gainS, nowS);
  }

  /** When a span begins, no more than the allowances can be saved up or on its way. */
  private static boolean holdsLaterSpans(Future future, Limits limits) {
    for (int slot = 0; slot < future.bytes.length; slot++) {
      double landedBytes = Math.max(0, future.bytes[slot] - limits.allowanceBytes);
      if (!holdsSpans(-landedBytes, -slot * SLOT_S, 0, future, limits)) {
        return false;
      }
    }
    return true;
  }

  private boolean holdsBegunSpans(Future future, Limits limits, double gainS, double nowS) {
    passTo(slot(nowS));
    double fullestAfterS = future.outrunsS(limits.roomBytesPerS);
    double bytes = 0;
    for (long slot = latestSlot; slot > latestSlot - SLOTS; slot--) {
      bytes += landedBytes[Math.floorMod(slot, SLOTS)];
      double ageS = Math.max(0, nowS - (double) (slot + 1) * SLOT_S - gainS);
      if (ageS < KEPT_S && !holdsSpans(bytes, ageS, fullestAfterS, future, limits)) {
        return false;
      }
    }
    return true;
  }

  /** Checks the spans that began so long ago, and have had these bytes before the future's. */
  private static boolean holdsSpans(
      double bytes, double ageS, double fullestAfterS, Future future, Limits limits) {
    double moreS = Math.max(fullestAfterS, LinkAccount.BURST_SPAN_S - ageS);
    double secondLeftS = 1 + CLOCK_ERROR_S - ageS;
    // TCP may send again, unasked, whatever is unanswered. It is paid for only afterwards.
    double repeatBytes = future.bytes[0];
    return bytes + future.within(moreS) <= limits.roomBytesPerS * (ageS + moreS) + limits.burstBytes
        && (secondLeftS < 0
            || bytes + future.within(secondLeftS) + repeatBytes <= limits.secondBytes);
  }
}
