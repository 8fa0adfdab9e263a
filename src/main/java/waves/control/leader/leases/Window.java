package waves.control.leader.leases;

import waves.control.Tuning;

/**
 * How much a lane may have in flight: its link's round trip and a margin, as a time at its rate.
 * Each millisecond takes a thousandth of the budget. Too thin a margin loses more than that, since
 * a lane that waits for acknowledgements forgoes its lease. So the margin grows while busy lanes
 * forgo more than it costs, and shrinks when they don't.
 */
final class Window {
  private static final double REVIEW_S = 1;

  /** A review needs this many seconds of busy lanes. */
  private static final double LEAST_EVIDENCE_S = 1;

  private static final double WIDEST_MARGIN_S = 0.05;

  private static final double GROWTH = 1.3;

  /** Where lanes forgo this many times what the margin costs, it doubles. */
  private static final double FAR_TOO_THIN = 10;

  private static final double DECAY = 0.9;

  /** The margin shrinks once what is forgone is under this share of its cost. */
  private static final double SLACK_SHARE = 0.3;

  private final Tuning tuning;
  private double marginS = Tuning.LEAST_MARGIN_S;
  private double reviewAtS = Session.LONG_AGO;
  private double watchedS;
  private double leasedBytes;
  private double carriedBytes;

  Window(Tuning tuning) {
    this.tuning = tuning;
  }

  long allowanceBytes(long bytesPerS, double roundTripS) {
    return marginBytes(bytesPerS) + (long) (bytesPerS * roundTripS);
  }

  double marginS() {
    return marginS;
  }

  boolean isWidest() {
    return marginS == WIDEST_MARGIN_S;
  }

  long marginBytes(long bytesPerS) {
    return Math.max(tuning.leastAllowanceBytes(), (long) (bytesPerS * marginS));
  }

  long leastMarginBytes(long bytesPerS) {
    return Math.max(tuning.leastAllowanceBytes(), (long) (bytesPerS * Tuning.LEAST_MARGIN_S));
  }

  /** A time through which a lane had one rate, and always more to send. */
  void watch(double spanS, long bytesPerS, double bytes) {
    watchedS += spanS;
    leasedBytes += spanS * bytesPerS;
    carriedBytes += bytes;
  }

  void review(double nowS) {
    if (nowS < reviewAtS || watchedS < LEAST_EVIDENCE_S) {
      return;
    }
    double forgone = 1 - carriedBytes / leasedBytes;
    double cost = Math.max(marginS, LinkAccount.burstShare(marginS)); // Of each second's budget.
    double growth = forgone > FAR_TOO_THIN * cost ? 2 : GROWTH;
    double step = forgone > cost ? growth : forgone < SLACK_SHARE * cost ? DECAY : 1;
    marginS = Math.clamp(marginS * step, Tuning.LEAST_MARGIN_S, WIDEST_MARGIN_S);
    reviewAtS = nowS + REVIEW_S;
    watchedS = 0;
    leasedBytes = 0;
    carriedBytes = 0;
  }
}
