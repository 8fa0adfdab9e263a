package waves.control.leader.leases;

import java.util.function.DoubleSupplier;

/**
 * What one host is found to carry, over all its streams. It is limited to that once it has fallen
 * short twice in a row. The cut is undone unless the host then loses a smaller share of its leases.
 * The limit is raised again, in growing steps, while it keeps up.
 *
 * <p>A limit is quickly set and cheap to get wrong. Calling the host slow is neither, so that takes
 * further steps up that fail at the same rate, from a limit that it does carry.
 */
final class HostRate {
  /** Whatever uses less of its leases than this falls short. */
  static final double SHORT_SHARE = 0.85;

  /** The same just after a step up, which must show. */
  private static final double KEEPING_UP_SHARE = 0.93;

  /** A host's streams all report within about this time. */
  private static final double GATHERING_S = 0.15;

  private static final double FIRST_STEP = 0.1;
  private static final double FIRST_STEP_AFTER_S = 2;
  private static final double SLOW_STEP_AFTER_S = 6;
  private static final double NEXT_STEP_AFTER_S = 0.8;

  private static final double REACHED_SHARE = 0.7;

  /** No limit is under this share of a stream's top rate, or one bad spell would starve a host. */
  private static final double LEAST_SHARE = 0.03;

  /** A cut is judged once so many reviews have followed it. */
  private static final int TELLING_REVIEWS = 2;

  /** A cut that leaves a host this much of the share that it was losing has not helped. */
  private static final double UNCURED_SHARE = 0.5;

  /** A host that carries less than this share of any lease is limited all the same. */
  private static final double LEAST_USUAL_SHARE = 0.5;

  private static final double USUAL_FOR_S = 10;

  /** So many steps up must fail before it is called slow. */
  private static final int FAILED_STEPS = 2;

  /** A slow host carries this share of its limit. One behind a lossy path falls short of any. */
  private static final double CARRIED_SHARE = 0.96;

  /**
   * Or it still loses no more than this part of the share that it lost of its full lease. A slow
   * host on a loaded machine also stalls, whereas a lossy path takes a like share of every lease.
   */
  private static final double RESIDUAL_SHARE = 0.15;

  /** Two rates within this factor are taken for the same. */
  private static final double SAME_RATE = 1.2;

  /** For this long a host may show that it carries more on two streams, in so many reviews. */
  private static final double TRIAL_S = 3;

  private static final int TRIAL_REVIEWS = 3;

  /** Streams that are held to a ceiling cannot show that it is too low, so it lapses. */
  private static final double CEILING_S = 120;

  private static final double NONE = Double.POSITIVE_INFINITY;

  private final double listedBytesPerS;
  private final double streamBytesPerS;
  private final DoubleSupplier leasedBytesPerS;
  private final StreamCeiling ceiling;
  private double limitBytesPerS = NONE;
  private double step;
  private double raiseAtS;

  /** The limit was last lowered, and not raised. */
  private boolean atCut;

  /** What it is known to carry of any lease, however small. It is judged against that. */
  private double usualShare = 1;

  private double usualUntilS;
  private double heardAtS;
  private int failedSteps;

  /** What it carried at the last cut, and the lease that it fell short of at the first. */
  private double cutToBytesPerS;

  private double failedLeaseBytesPerS;

  /** What it was leased and forwent between the last cut and the next step up. */
  private double leasedAtCutBytes;

  private double forgoneAtCutBytes;
  private int reviewsAtCut;

  /** Its limit before the last cut, and the share of its leases that it was losing. */
  private double limitBeforeCutBytesPerS;

  private double lossBeforeCut;

  private double gatheringSinceS = LeaderAttempt.NEVER;
  private double leasedBytes;
  private double forgoneBytes;

  /** What it carried when it last fell short, if it has not kept up since. */
  private double shortBytesPerS = Double.NaN;

  private double shortShare;

  private double trialUntilS = LeaderAttempt.NEVER;
  private int reviewsOverCeiling;
  private boolean failedTrial;

  /** {@code leasedBytesPerS} gives what its moves hold now. */
  HostRate(
      double listedBytesPerS,
      double streamBytesPerS,
      StreamCeiling ceiling,
      DoubleSupplier leasedBytesPerS) {
    this.ceiling = ceiling;
    this.listedBytesPerS = listedBytesPerS;
    this.streamBytesPerS = Math.min(streamBytesPerS, listedBytesPerS);
    this.leasedBytesPerS = leasedBytesPerS;
  }

  /** Infinite if it has none. */
  double limitBytesPerS() {
    return limitBytesPerS;
  }

  /** Whether it has a limit that it has yet to be seen carrying. */
  boolean isUntried() {
    return atCut && reviewsAtCut < TELLING_REVIEWS && !isSlow();
  }

  boolean isSlow() {
    return failedSteps >= FAILED_STEPS;
  }

  /** Whether it falls short or has a limit, and has yet to be found slow. */
  boolean isSuspect() {
    return !isSlow() && (fallsShort() || limitBytesPerS < NONE);
  }

  double heardAtS() {
    return heardAtS;
  }

  boolean fallsShort() {
    return !Double.isNaN(shortBytesPerS);
  }

  /** One of its streams was given so much, and forwent so much of it for this host's sake. */
  void note(double leased, double forgone, double nowS) {
    gatheringSinceS = Math.min(gatheringSinceS, nowS);
    heardAtS = nowS;
    leasedBytes += leased;
    forgoneBytes += forgone;
  }

  /**
   * Judges what has been gathered, and returns whether that changed its limit or its being slow.
   *
   * @param standsOut most other hosts keep up, so a shortfall is this host's own
   */
  boolean review(boolean mayCut, boolean standsOut, double nowS) {
    if (nowS - gatheringSinceS < GATHERING_S) {
      return false;
    }
    double share = 1 - forgoneBytes / leasedBytes;
    if (atCut) {
      reviewsAtCut++;
      leasedAtCutBytes += leasedBytes;
      forgoneAtCutBytes += forgoneBytes;
    }
    gatheringSinceS = LeaderAttempt.NEVER;
    leasedBytes = 0;
    forgoneBytes = 0;
    usualShare = nowS < usualUntilS ? usualShare : 1;

    double before = limitBytesPerS;
    boolean wasSlow = isSlow();
    double leased = leasedBytesPerS.getAsDouble();
    double usableBytesPerS = Math.min(1, share / usualShare) * leased;
    boolean probing = limitBytesPerS < NONE && !atCut;
    if (trialUntilS < LeaderAttempt.NEVER) {
      judgeTrial(share * leased, nowS);
    } else if (hasCutFailed() && deservesTrial(share * leased)) {
      beginTrial(nowS);
    } else if (hasCutFailed()) {
      undoCut(nowS);
    } else if (share >= usualShare * (probing ? KEEPING_UP_SHARE : SHORT_SHARE)) {
      shortBytesPerS = Double.NaN;
      keptUp(usableBytesPerS, nowS);
    } else if (fallsShort() && mayCut && isSameRate(shortShare, share)) {
      double carried = Math.max(shortBytesPerS, usableBytesPerS);
      failedSteps += probing && standsOut && bearsOutCut(carried) ? 1 : 0;
      failedLeaseBytesPerS = limitBytesPerS == NONE ? leased : failedLeaseBytesPerS;
      lossBeforeCut = 1 - Math.max(shortShare, share);
      cut(carried, nowS);
    } else {
      shortBytesPerS = usableBytesPerS;
      shortShare = share;
    }
    return limitBytesPerS != before || isSlow() != wasSlow;
  }

  private boolean deservesTrial(double carriedBytesPerS) {
    return !failedTrial && ceiling.mayExplain(carriedBytesPerS, streamBytesPerS);
  }

  /** Its step up goes to a second stream, since the first may be at its own limit. */
  private void beginTrial(double nowS) {
    trialUntilS = nowS + TRIAL_S;
    reviewsOverCeiling = 0;
    atCut = false;
    ceiling.holdUntil(trialUntilS);
    limit(2 * ceiling.bytesPerS());
  }

  private void judgeTrial(double carriedBytesPerS, double nowS) {
    reviewsOverCeiling =
        carriedBytesPerS > SAME_RATE * ceiling.bytesPerS() ? reviewsOverCeiling + 1 : 0;
    if (reviewsOverCeiling >= TRIAL_REVIEWS) {
      trialUntilS = LeaderAttempt.NEVER;
      ceiling.holdUntil(nowS + CEILING_S);
      limit(NONE);
    } else if (nowS >= trialUntilS) {
      trialUntilS = LeaderAttempt.NEVER;
      failedTrial = true;
      cut(cutToBytesPerS, nowS);
    }
  }

  /**
   * A host that stalls now and then, or is behind a lossy path, loses a share of any lease. A lower
   * limit only makes it carry less, and would be followed by one lower still.
   */
  private boolean hasCutFailed() {
    return atCut
        && reviewsAtCut >= TELLING_REVIEWS
        && forgoneAtCutBytes / leasedAtCutBytes
            > Math.max(1 - usualShare * KEEPING_UP_SHARE, UNCURED_SHARE * lossBeforeCut);
  }

  private void undoCut(double nowS) {
    usualShare = Math.max(LEAST_USUAL_SHARE, 1 - forgoneAtCutBytes / leasedAtCutBytes);
    usualUntilS = nowS + USUAL_FOR_S;
    shortBytesPerS = Double.NaN;
    atCut = false;
    raiseAtS = nowS;
    limit(limitBeforeCutBytesPerS);
  }

  private boolean bearsOutCut(double carriedBytesPerS) {
    double firstLoss = 1 - cutToBytesPerS / failedLeaseBytesPerS;
    return forgoneAtCutBytes
            <= Math.max(1 - CARRIED_SHARE, RESIDUAL_SHARE * firstLoss) * leasedAtCutBytes
        && isSameRate(carriedBytesPerS, cutToBytesPerS);
  }

  static boolean isSameRate(double one, double other) {
    return Math.max(one, other) <= SAME_RATE * Math.min(one, other);
  }

  private void keptUp(double carriedBytesPerS, double nowS) {
    if (carriedBytesPerS >= KEEPING_UP_SHARE * failedLeaseBytesPerS) {
      limit(NONE);
    } else if (carriedBytesPerS > SAME_RATE * cutToBytesPerS) {
      failedSteps = 0;
    }
    raise(nowS);
  }

  private void cut(double bytesPerS, double nowS) {
    shortBytesPerS = Double.NaN;
    cutToBytesPerS = bytesPerS;
    leasedAtCutBytes = 0;
    forgoneAtCutBytes = 0;
    reviewsAtCut = 0;
    atCut = true;
    limitBeforeCutBytesPerS = limitBytesPerS;
    step = FIRST_STEP;
    raiseAtS = nowS + (isSlow() ? SLOW_STEP_AFTER_S : FIRST_STEP_AFTER_S);
    limit(Math.max(bytesPerS, LEAST_SHARE * streamBytesPerS));
  }

  private void raise(double nowS) {
    if (limitBytesPerS == NONE || nowS < raiseAtS || !isReached()) {
      return;
    }
    if (atCut && deservesTrial(cutToBytesPerS)) {
      beginTrial(nowS);
      return;
    }
    double next = limitBytesPerS * (1 + step);
    atCut = false;
    step *= 2;
    raiseAtS = nowS + NEXT_STEP_AFTER_S;
    // One that could not fill a stream and now can has recovered, and may never be asked for two.
    limit(limitBytesPerS < streamBytesPerS && next >= streamBytesPerS ? NONE : next);
  }

  /** Whether it is leased most of its limit, or all the whole streams that fit in it. */
  private boolean isReached() {
    double wholeStreams = Math.floor(limitBytesPerS / streamBytesPerS) * streamBytesPerS;
    return leasedBytesPerS.getAsDouble()
        >= REACHED_SHARE * (wholeStreams > 0 ? wholeStreams : limitBytesPerS);
  }

  private void limit(double bytesPerS) {
    limitBytesPerS = bytesPerS < listedBytesPerS ? bytesPerS : NONE;
    if (limitBytesPerS == NONE) {
      atCut = false;
      failedSteps = 0;
    }
  }
}
