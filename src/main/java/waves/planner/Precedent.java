package waves.planner;

import org.jspecify.annotations.Nullable;

/**
 * What a cluster's earlier moves have shown, which no sample can.
 *
 * @param emptyShare of guests' memory, what round one sends for almost nothing
 * @param usualPauseS the median pause; null before the first move
 */
public record Precedent(double emptyShare, @Nullable Double usualPauseS) {
  public static final Precedent NONE = new Precedent(0, null);
}
