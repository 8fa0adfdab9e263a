package waves.planner.room;

import com.google.common.math.PairedStatsAccumulator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells chatter from tenants by the counters alone. Chatter changes only as VMs cross, and in many
 * small steps. So a change of the links' other load at a crossing is taken for chatter, unless it
 * is far larger than such changes usually are, or is a rise that some link does not share. Each
 * step is held against the one that the traffic data predicted, which shows what the data lacks,
 * and whether it is right at all.
 */
final class ChatterMeter {
  private static final double SAMPLE_GAP_S = 1;

  /** A link this full hides what is offered to it. */
  private static final double FULL_SHARE = 0.99;

  /** A step reaches across a surge or an outage that is no longer than this. */
  private static final double LONGEST_GAP_S = 60;

  /** Counters that do not show a commit in this time are missing, and never will. */
  private static final double LONGEST_UNSEEN_S = 3 * LONGEST_GAP_S;

  /** A guest's traffic follows its commit within this time. */
  private static final double SETTLING_S = 0.3;

  /** A commit that moves the load by less than this share of the mean rise has left it alone. */
  private static final double QUIET_SHARE = 0.25;

  private static final double ROUNDING = 1e-6;

  /** The data is judged on no fewer steps than this. */
  private static final int LEAST_STEPS = 6;

  /** What tenants and chatter put on one link, as a mean over a span. */
  record LinkLoad(double capacityBytesPerS, double fromS, double toS, double bytesPerS) {}

  /** One commit, and how much of it the samples so far have spanned. */
  private static final class Crossing {
    final double atS;
    double predictedBytesPerS;
    double seenShare;

    Crossing(double atS) {
      this.atS = atS;
    }
  }

  /** The changes since the last step, until they span a whole commit. */
  private static final class OpenStep {
    double predictedBytesPerS;
    double seenBytesPerS;
    double commits;
  }

  private record Sample(double endS, double capacityBytesPerS, double bytesPerS, boolean full) {}

  private final Deque<Crossing> unseen = new ArrayDeque<>();
  private final CommonRise commonRise = new CommonRise();
  private final TenantDrift drift = new TenantDrift();
  private LoadSteps steps = new LoadSteps();
  private OpenStep open = new OpenStep();
  private PairedStatsAccumulator predictedAndSeen = new PairedStatsAccumulator();
  private @Nullable Sample last;
  private boolean inherited;
  private double sampledAtS = Double.NEGATIVE_INFINITY;
  private boolean retried;
  private boolean retriedAgainstSamples;
  private boolean slow;
  private boolean begun;
  private double predictedBytesPerS;
  private double predictedSeenBytesPerS;
  private double unlistedBytesPerS;
  private double commits;
  private double highestBytesPerS;
  private double risePerCommitBytesPerS;

  // Shares of the links' capacity: the load, and the load less the predicted chatter.
  private double lowestLoadShare;
  private double lowestTenantShare;

  /** Begins with the chatter that an earlier leader had found. */
  ChatterMeter(double chatterBytesPerS) {
    unlistedBytesPerS = chatterBytesPerS;
    inherited = chatterBytesPerS > 0;
    retried = inherited;
  }

  /** The chatter by the traffic data. */
  double predictedBytesPerS() {
    return predictedBytesPerS;
  }

  /** The chatter on top of that. */
  double unlistedBytesPerS() {
    return unlistedBytesPerS;
  }

  /** A VM has changed halls, and the traffic data now gives this much chatter. */
  void crossed(double predicted, double nowS) {
    if (unseen.isEmpty() || unseen.getLast().atS < nowS) {
      unseen.add(new Crossing(nowS));
    }
    unseen.getLast().predictedBytesPerS += predicted - predictedBytesPerS;
    predictedBytesPerS = predicted;
    begun = last != null;
  }

  /** Other traffic data is in use, which gives this much of the chatter that there is. */
  void restart(double predicted) {
    double chatter = predictedBytesPerS + unlistedBytesPerS;
    predictedBytesPerS = predicted;
    predictedSeenBytesPerS = 0;
    unlistedBytesPerS = Math.max(0, chatter - predicted);
    lowestTenantShare = lowestLoadShare;
    predictedAndSeen = new PairedStatsAccumulator();
    open = new OpenStep();
    unseen.forEach(crossing -> crossing.predictedBytesPerS = 0);
    if (predicted > 0) {
      steps = new LoadSteps();
    }
  }

  /** Takes the latest load of each link that is up. */
  void sample(List<LinkLoad> links, double nowS) {
    while (!unseen.isEmpty() && unseen.getFirst().atS < nowS - LONGEST_UNSEEN_S) {
      unseen.removeFirst();
    }
    double endS = links.stream().mapToDouble(LinkLoad::toS).min().orElse(Double.NaN);
    double spanS = links.stream().mapToDouble(link -> link.toS - link.fromS).max().orElse(0);
    if (links.isEmpty() || endS < sampledAtS + Math.max(SAMPLE_GAP_S, 0.75 * spanS)) {
      return;
    }
    sampledAtS = endS;
    slow = spanS > SAMPLE_GAP_S;
    var sample =
        new Sample(
            endS,
            links.stream().mapToDouble(LinkLoad::capacityBytesPerS).sum(),
            links.stream().mapToDouble(LinkLoad::bytesPerS).sum(),
            links.stream().anyMatch(link -> link.bytesPerS >= FULL_SHARE * link.capacityBytesPerS));
    Sample before = last;
    boolean disturbed =
        before != null && (sample.full || sample.capacityBytesPerS < before.capacityBytesPerS);
    if (before == null || !disturbed || endS >= before.endS + LONGEST_GAP_S) {
      take(sample, links);
    }
  }

  private void take(Sample sample, List<LinkLoad> links) {
    double crossings = 0;
    double predictedStep = 0;
    double predictedSeen = predictedBytesPerS;
    for (Crossing crossing : unseen) {
      double seenShare = seenShare(crossing.atS, links) / sample.capacityBytesPerS;
      crossings += seenShare - crossing.seenShare;
      predictedStep += (seenShare - crossing.seenShare) * crossing.predictedBytesPerS;
      predictedSeen -= (1 - seenShare) * crossing.predictedBytesPerS;
      crossing.seenShare = seenShare;
    }
    unseen.removeIf(crossing -> crossing.seenShare > 1 - ROUNDING);
    Sample before = last;
    if (before != null && !before.full && !sample.full && crossings > 0) {
      // A link that went down or came back took its tenants with it.
      double tenants = Math.max(0, before.bytesPerS - predictedSeenBytesPerS - unlistedBytesPerS);
      double tenantsStep = tenants * (sample.capacityBytesPerS / before.capacityBytesPerS - 1);
      tenantsStep += drift.riseBytesPerS(sample.endS - before.endS);
      open.predictedBytesPerS += predictedStep;
      open.seenBytesPerS += sample.bytesPerS - before.bytesPerS - tenantsStep;
      open.commits += crossings;
    } else if (before != null && crossings == 0) {
      drift.quiet(sample.bytesPerS - before.bytesPerS, sample.endS - before.endS);
    }
    if (open.commits > 1 - ROUNDING) {
      learn(commonRise.bytesPerS(links, predictedSeen + unlistedBytesPerS));
    }
    last = sample;
    predictedSeenBytesPerS = predictedSeen;
    if (!sample.full) {
      bound(sample);
    }
    commonRise.follow(links, predictedSeen + unlistedBytesPerS);
  }

  /** The capacity of the links whose load shows a crossing, in part where it fell in their span. */
  private static double seenShare(double atS, List<LinkLoad> links) {
    double seen = 0;
    for (LinkLoad link : links) {
      double share = (link.toS - atS) / (link.toS - link.fromS + SETTLING_S);
      seen += link.capacityBytesPerS * Math.clamp(share, 0, 1);
    }
    return seen;
  }

  private void learn(double mostRiseBytesPerS) {
    boolean lone = unseen.isEmpty() && open.commits < 1 + ROUNDING;
    double step = Math.min(open.seenBytesPerS - open.predictedBytesPerS, mostRiseBytesPerS);
    double unlisted = steps.add(step, open.commits, lone);
    unlistedBytesPerS += unlisted;
    commits += open.commits;
    if (unlistedBytesPerS > highestBytesPerS) {
      highestBytesPerS = unlistedBytesPerS;
      risePerCommitBytesPerS = inherited ? 0 : highestBytesPerS / commits;
    }
    predictedAndSeen.add(
        open.predictedBytesPerS / open.commits,
        (open.predictedBytesPerS + unlisted) / open.commits);
    open = new OpenStep();
  }

  /**
   * Chatter that the data lacks is no more than the load's rise above the tenants at their lowest.
   */
  private void bound(Sample sample) {
    double loadShare = sample.bytesPerS / sample.capacityBytesPerS;
    double unpredictedShare = loadShare - predictedSeenBytesPerS / sample.capacityBytesPerS;
    if (begun) {
      lowestLoadShare = Math.min(lowestLoadShare, loadShare);
      lowestTenantShare = Math.min(lowestTenantShare, unpredictedShare);
    } else {
      double unlistedShare = unlistedBytesPerS / sample.capacityBytesPerS;
      lowestLoadShare = Math.max(0, loadShare - unlistedShare);
      lowestTenantShare = unpredictedShare - unlistedShare;
    }
    double mostShare = Math.clamp(unpredictedShare - lowestTenantShare, 0, loadShare);
    unlistedBytesPerS =
        Math.min(Math.max(0, unlistedBytesPerS), mostShare * sample.capacityBytesPerS);
  }

  /**
   * How far the load may yet rise: by the commits that the counters do not show yet, and by so many
   * more beyond what is predicted of them.
   */
  double doubtBytesPerS(int more) {
    double predicted = unseen.stream().mapToDouble(c -> c.predictedBytesPerS).sum();
    int all = more + unseen.size();
    // An earlier leader's chatter came in steps of unknown size, so one commit goes ahead.
    double doubt = steps.isEmpty() && all > 1 ? unlistedBytesPerS : steps.doubtBytesPerS(all);
    // Steps that left no chatter behind were the tenants'.
    return Math.max(0, predicted) + Math.min(doubt, all * unlistedBytesPerS);
  }

  /** Whether the counters show every commit so far. */
  boolean hasSeenAll() {
    return unseen.isEmpty();
  }

  /**
   * Whether commits that came alone have lately moved the load as its rise implies. If not, tenants
   * that rose while VMs crossed may have been taken for chatter.
   */
  boolean isBorneOut() {
    return steps.isEmpty() || isShownByLoneCommits();
  }

  /** The same, but only on the word of such commits, or of the earlier leader that saw them. */
  boolean isShownByLoneCommits() {
    return (inherited && steps.isEmpty())
        || steps.loneCommitsOver(QUIET_SHARE * risePerCommitBytesPerS) >= (retried ? 1 : 2);
  }

  /**
   * Asks for fresh lone commits, if the counters are too slow to have shown tenants that rose
   * between the earlier ones. That is done once at most, and this returns whether it was done now.
   */
  boolean retry() {
    if (retried || !slow) {
      return false;
    }
    steps.forgetLoneCommits();
    retried = true;
    return true;
  }

  /**
   * As {@link #retry}, once more and whatever the counters, for chatter that every host's samples
   * lack.
   *
   * @param crossedVms how many commits an earlier leader's chatter can have come from
   */
  boolean retryAgainstSamples(IntSupplier crossedVms) {
    if (retriedAgainstSamples) {
      return false;
    } else if (inherited) {
      inherited = false;
      commits = Math.max(1, crossedVms.getAsInt());
      highestBytesPerS = unlistedBytesPerS;
      risePerCommitBytesPerS = highestBytesPerS / commits;
    }
    steps.forgetLoneCommits();
    retried = true;
    retriedAgainstSamples = true;
    return true;
  }

  /** Gives the unlisted chatter back to the tenants, if no lone commit has lately borne it out. */
  void forgetIfBelied() {
    if (steps.areLoneCommitsUnder(QUIET_SHARE * risePerCommitBytesPerS)) {
      steps = new LoadSteps();
      unlistedBytesPerS = 0;
      highestBytesPerS = 0;
      risePerCommitBytesPerS = 0;
      commits = 0;
      retriedAgainstSamples = false;
    }
  }

  /** By how much the data predicts more chatter than all the load on the links. */
  double overstatedBytesPerS() {
    return last == null || last.full || steps.isEmpty()
        ? 0
        : predictedSeenBytesPerS - last.bytesPerS;
  }

  /** Whether the steps seen fall short of following those predicted, by so many standard errors. */
  boolean refutesData(double standardErrors) {
    long count = predictedAndSeen.count();
    double variance = count < LEAST_STEPS ? 0 : predictedAndSeen.xStats().sampleVariance();
    if (variance == 0) {
      return false;
    }
    double slope = predictedAndSeen.sampleCovariance() / variance;
    double scatter = predictedAndSeen.yStats().sampleVariance() / variance - slope * slope;
    double error = Math.sqrt(Math.max(0, scatter) / (double) (count - 2));
    return slope < 0.5 && slope + standardErrors * error < 1;
  }
}
