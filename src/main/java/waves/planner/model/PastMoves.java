package waves.planner.model;

import com.google.common.math.Quantiles;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's earlier moves have shown, which no sample can.
 *
 * @param emptyShare of guests' memory, what round one sends for almost nothing
 * @param startS how long hosts take to get ready for a move
 * @param sweepS see {@link PreCopy#swept}
 * @param pauseOverheadS what a pause usually takes beside its final copy: the stop, the devices'
 *     state, the commit and the resume; null before the first move
 */
public record PastMoves(
    double emptyShare, double startS, double sweepS, @Nullable Double pauseOverheadS) {
  public static final PastMoves NONE = new PastMoves(0, 0, 0, null);

  /** The fewest whose median ignores one that a fault made long. */
  private static final int LEAST_SWITCHOVERS = 3;

  /** One VM's earlier pause, and the part of it that was due to its final copy. */
  public record Switchover(long epochMs, double pauseS, double finalCopyS) {}

  /** Goes by the later half of the switchovers, since a cluster's first ones run on cold code. */
  public static PastMoves of(
      double emptyShare, double startS, double sweepS, List<Switchover> past) {
    double[] overheadsS =
        past.stream()
            .sorted(Comparator.comparingLong(Switchover::epochMs).reversed())
            .limit(Math.max(LEAST_SWITCHOVERS, past.size() / 2))
            .mapToDouble(one -> one.pauseS() - one.finalCopyS())
            .toArray();
    return new PastMoves(
        emptyShare,
        startS,
        sweepS,
        past.isEmpty() ? null : Math.max(0, Quantiles.median().compute(overheadsS)));
  }
}
