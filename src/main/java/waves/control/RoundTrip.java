package waves.control;

/**
 * A path's round trip: the least that was measured in the last few seconds. Queues and busy
 * processors only ever add to it, so they are left out.
 */
public final class RoundTrip {
  /** It takes one or two such spans to believe that a path has become longer. */
  private static final double SPAN_S = 2;

  /** Anything longer is a stall, and no guest could switch over across it. */
  private static final double LONGEST_S = 0.25;

  /** What has settled is forgotten once nothing has been measured for so long, at first. */
  private static final double FIRST_MEMORY_S = 30;

  private static final double LONGEST_MEMORY_S = 300;

  private double memoryS = FIRST_MEMORY_S;
  private int spans;
  private double leastS = Double.POSITIVE_INFINITY;
  private double earlierLeastS = Double.POSITIVE_INFINITY;
  private double leastEverS = Double.POSITIVE_INFINITY;
  private double spanBeganS = Double.NEGATIVE_INFINITY;

  public void measured(double tookS, double nowS) {
    if (tookS > 0 && tookS <= LONGEST_S) {
      if (nowS - spanBeganS >= SPAN_S) {
        earlierLeastS = leastS;
        leastS = Double.POSITIVE_INFINITY;
        spanBeganS = nowS;
        spans++;
      }
      leastS = Math.min(leastS, tookS);
      leastEverS = Math.min(leastEverS, tookS);
    }
  }

  /** As {@link #measured}, but after a rest it starts afresh: the path may have become longer. */
  public void resumed(double tookS, double nowS) {
    if (!isFresh(nowS) && tookS > 0 && tookS <= LONGEST_S) {
      leastS = Double.POSITIVE_INFINITY;
    }
    measured(tookS, nowS);
  }

  /** 0 until it has been measured. It stays while nothing more is. */
  public double seconds() {
    return Double.isFinite(leastS) ? Math.min(leastS, earlierLeastS) : 0;
  }

  /**
   * The least of all, which no spell of load can raise. It is 0 until it rests on more than one
   * span, since the first figures may be a cold process's.
   */
  public double settledS() {
    return spans > 1 ? leastEverS : 0;
  }

  /**
   * Lets an old figure lapse. It may be what keeps every stream off the path, and only streams can
   * measure it again. Each later figure lasts twice as long, so a path that stays long is seldom
   * tried.
   */
  public void age(double nowS) {
    if (spans > 0 && nowS - spanBeganS > memoryS) {
      spans = 0;
      leastEverS = Double.POSITIVE_INFINITY;
      memoryS = Math.min(2 * memoryS, LONGEST_MEMORY_S);
    }
  }

  /** Whether it has been measured lately. */
  public boolean isFresh(double nowS) {
    return nowS - spanBeganS < 2 * SPAN_S;
  }
}
