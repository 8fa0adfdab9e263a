package waves.planner.room;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.util.Arrays;
import java.util.Queue;

/** The latest changes of the links' load at commits, less what the traffic data predicted. */
final class LoadSteps {
  private static final int KEPT = 64;

  /** A surge of tenants spoils fewer than half of this many steps in a row. */
  private static final int FEW = 5;

  /** A step counts for no more than so many usual ones. */
  private static final double MOST_USUAL = 3;

  private static final int LONE_KEPT = 3;

  private record Step(double bytesPerS, double commits) {
    /** As for one commit, since the steps of several partly cancel. */
    double size() {
      return Math.abs(bytesPerS) / Math.sqrt(commits);
    }
  }

  private final Queue<Step> steps = EvictingQueue.create(KEPT);
  private final Queue<Double> loneSizes = EvictingQueue.create(LONE_KEPT);
  private double usualBytesPerS;
  private double driftBytesPerS;

  /**
   * Returns the part of the step that is taken for chatter.
   *
   * @param lone the counters showed one commit, whole, and nothing of any other
   */
  double add(double bytesPerS, double commits, boolean lone) {
    var step = new Step(bytesPerS, commits);
    steps.add(step);
    if (lone) {
      loneSizes.add(step.size());
    }
    double[] sizes = steps.stream().mapToDouble(Step::size).toArray();
    double[] latest = Arrays.copyOfRange(sizes, Math.max(0, sizes.length - FEW), sizes.length);
    double lasting = sizes.length > 2 * FEW ? Quantiles.percentiles().index(80).compute(sizes) : 0;
    usualBytesPerS = Math.max(lasting, Quantiles.median().compute(latest));
    double rise = steps.stream().mapToDouble(this::clipped).sum();
    driftBytesPerS = Math.max(0, rise) / steps.stream().mapToDouble(Step::commits).sum();
    return clipped(step);
  }

  private double clipped(Step step) {
    double most = MOST_USUAL * usualBytesPerS * Math.sqrt(step.commits);
    return Math.clamp(step.bytesPerS, -most, most);
  }

  boolean isEmpty() {
    return steps.isEmpty();
  }

  /** How far so many more commits may raise the load. */
  double doubtBytesPerS(int commits) {
    return Math.max(commits * driftBytesPerS, usualBytesPerS * Math.sqrt(commits));
  }

  void forgetLoneCommits() {
    loneSizes.clear();
  }

  /** Whether there have been several lone commits, and each moved the load by less than this. */
  boolean areLoneCommitsUnder(double bytesPerS) {
    return loneSizes.size() == LONE_KEPT && loneCommitsOver(bytesPerS) == 0;
  }

  /** How many of the latest lone commits moved the load by this much or more. */
  long loneCommitsOver(double bytesPerS) {
    return loneSizes.stream().filter(size -> size >= bytesPerS).count();
  }
}
