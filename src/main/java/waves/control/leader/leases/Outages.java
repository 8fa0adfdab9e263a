package waves.control.leader.leases;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;

/**
 * When a link may have been down: some lane waited for its destination, and no lane was answered.
 * Dead hosts at the end of all its lanes look the same.
 */
public final class Outages {
  /** A stalled lane is closed, and the link is tried again within this time. */
  private static final double RETRY_S = 3;

  private static final double KEPT_S = 300;

  private final RangeSet<Double> times = TreeRangeSet.create();
  private double answeredAtS = Session.LONG_AGO;
  private double stalledAtS = Session.LONG_AGO;

  /** Some lane was answered at this time or later. */
  void answered(double atS) {
    if (isUnbroken(atS) && atS > stalledAtS) {
      times.add(Range.closed(stalledAtS, atS));
    }
    answeredAtS = Math.max(answeredAtS, atS);
  }

  /** Some lane has waited from one time to the other. */
  void stalled(double sinceS, double atS) {
    double fromS = isUnbroken(sinceS) ? Math.min(stalledAtS, sinceS) : sinceS;
    if (answeredAtS < atS - Receipts.CUT_OFF_S) {
      times.add(Range.closed(Math.max(fromS, answeredAtS), atS));
      times.remove(Range.lessThan(atS - KEPT_S));
      stalledAtS = Math.max(stalledAtS, atS);
    }
  }

  private boolean isUnbroken(double untilS) {
    return stalledAtS > answeredAtS && untilS < stalledAtS + RETRY_S;
  }

  public double secondsBetween(double fromS, double toS) {
    return times.subRangeSet(Range.closed(fromS, toS)).asRanges().stream()
        .mapToDouble(time -> time.upperEndpoint() - time.lowerEndpoint())
        .sum();
  }
}
