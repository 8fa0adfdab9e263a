package waves.control.leader.leases;

import org.jspecify.annotations.Nullable;
import waves.control.Tuning;

/**
 * How much a lane may have in flight: its link's round trip and a margin, as a time at its rate.
 * Each millisecond takes a thousandth of the budget. Too thin a margin loses more than that, since
 * a lane that waits for acknowledgements forgoes its lease. So the margin grows while busy lanes
 * forgo more than it costs, and shrinks when they don't.
 *
 * <p>Past {@link #CHEAP_MARGIN_S} a millisecond costs four times as much, and lanes may be falling
 * short for a reason that no margin mends, such as a lack of CPU. There each step is a trial, which
 * is undone unless the links then carry more.
 */
final class Window {
  private static final double REVIEW_S = 1;

  /** A review needs this many seconds of busy lanes. */
  private static final double LEAST_EVIDENCE_S = 1;

  /** Up to here, {@link LinkAccount#burstShare} is no more than the allowances take anyway. */
  private static final double CHEAP_MARGIN_S = 0.022;

  private static final double WIDEST_MARGIN_S = 0.05;

  /** Lanes make up for their stalls, so a wider margin than this gains less than it costs. */
  private static final double CATCHING_UP_MARGIN_S = 0.012;

  private static final double GROWTH = 1.3;

  /** Where lanes forgo this many times what a cheap margin costs, it doubles. */
  private static final double FAR_TOO_THIN = 10;

  private static final double DECAY = 0.9;

  /** A cheap margin shrinks once what is forgone is under this share of its cost. */
  private static final double SLACK_SHARE = 0.3;

  /** After a trial that failed, no other is made for this long. */
  private static final double REST_S = 4;

  /** The margin before a trial, and the share of the budget that the links carried with it. */
  private record Before(double marginS, double carriedShare) {}

  private final Tuning tuning;
  private double marginS = Tuning.LEAST_MARGIN_S;
  private double reviewAtS = Session.LONG_AGO;
  private double watchedS;
  private double leasedBytes;
  private double carriedBytes;
  private @Nullable Before trial;
  private double restsUntilS = Session.LONG_AGO;
  private boolean widenedInVain;

  Window(Tuning tuning) {
    this.tuning = tuning;
  }

  long allowanceBytes(long bytesPerS, double roundTripS) {
    return marginBytes(bytesPerS) + (long) (bytesPerS * roundTripS);
  }

  double marginS() {
    return marginS;
  }

  /** Whether a wider margin is impossible, or has been tried and did not help. */
  boolean isWidest() {
    return marginS == WIDEST_MARGIN_S || widenedInVain;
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
    marginS = Math.min(nextMarginS(1 - carriedBytes / leasedBytes, nowS), CATCHING_UP_MARGIN_S);
    reviewAtS = nowS + REVIEW_S;
    watchedS = 0;
    leasedBytes = 0;
    carriedBytes = 0;
  }

  private double nextMarginS(double forgone, double nowS) {
    double cost = Math.max(marginS, LinkAccount.burstShare(marginS)); // Of each second's budget.
    double carriedShare = (1 - cost) * (1 - forgone);
    Before before = trial;
    trial = null;
    if (before != null && carriedShare <= before.carriedShare) {
      widenedInVain = marginS > before.marginS;
      restsUntilS = nowS + REST_S;
      return before.marginS;
    }
    boolean widens = forgone > cost;
    widenedInVain &= widens;
    if (marginS < CHEAP_MARGIN_S || (marginS == CHEAP_MARGIN_S && !widens)) {
      double growth = forgone > FAR_TOO_THIN * cost ? 2 : GROWTH;
      double step = widens ? growth : forgone < SLACK_SHARE * cost ? DECAY : 1;
      return Math.clamp(marginS * step, Tuning.LEAST_MARGIN_S, CHEAP_MARGIN_S);
    }
    double nextS =
        Math.clamp(widens ? marginS * GROWTH : marginS / GROWTH, CHEAP_MARGIN_S, WIDEST_MARGIN_S);
    if (nowS < restsUntilS || nextS == marginS) {
      return marginS;
    }
    trial = new Before(marginS, carriedShare);
    return nextS;
  }
}
