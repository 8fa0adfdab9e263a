package waves.scheduler.raft;

import java.util.Arrays;

/**
 * Tells when a leader's own disk is what commits wait for. Ratis commits nothing that the leader
 * has not synced, however many followers have it.
 */
final class DiskLag {
  /** A second of lag is too much, and so is lag at more than a third of the ticks for long. */
  private static final int MOST_POINTS = (int) (2 * 1_000 / Tenure.TICK_MS);

  private long heldByOthers = -1;
  private int points;

  /**
   * Called at every tick. The disk lags if it still lacks what enough followers to commit without
   * it had a tick ago.
   */
  boolean isTooMuch(long syncedIndex, long[] followersIndexes) {
    points = syncedIndex < heldByOthers ? points + 2 : Math.max(0, points - 1);
    long[] sorted = Arrays.stream(followersIndexes).sorted().toArray();
    int majority = (sorted.length + 1) / 2 + 1;
    heldByOthers = sorted.length < majority ? -1 : sorted[sorted.length - majority];
    return points >= MOST_POINTS;
  }
}
