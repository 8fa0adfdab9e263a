package waves.control.leader.grants;

import java.util.ArrayDeque;

/**
 * The log's latest runs of slow commits. A disk that is throttled is quick in between, so a quick
 * commit says nothing of the next once such runs keep coming.
 */
final class SlowCommits {
  /** No quicker commit is too slow for a pause limit that can be kept at all. */
  private static final double LEAST_S = 0.03;

  /** So many in a row are a habit, if none came later than this after the one before. */
  private static final int HABIT = 3;

  private static final double LONGEST_GAP_S = 10;

  /** A habit is over once the log has done without for so many of its gaps. */
  private static final double GAPS_AWAITED = 2;

  private record Stall(double fromS, double untilS, double slowestS) {}

  private final ArrayDeque<Stall> latest = new ArrayDeque<>();
  private boolean stalling;

  void committed(double submittedAtS, double nowS) {
    double spanS = nowS - submittedAtS;
    if (spanS >= LEAST_S) {
      Stall open = stalling ? latest.removeLast() : new Stall(submittedAtS, nowS, 0);
      latest.add(new Stall(open.fromS, nowS, Math.max(open.slowestS, spanS)));
    }
    stalling = spanS >= LEAST_S;
    while (!latest.isEmpty()
        && nowS - latest.getFirst().untilS > (HABIT + GAPS_AWAITED) * LONGEST_GAP_S) {
      latest.removeFirst();
    }
  }

  /** The slowest commit of a habit of stalls that are over this length, or 0 if it has none. */
  double habitS(double overS, double nowS) {
    int count = 0;
    double lastUntilS = 0;
    double laterFromS = 0;
    double gapS = 0;
    double slowestS = 0;
    for (Stall stall : latest.reversed()) {
      if (stall.slowestS > overS && count < HABIT) {
        lastUntilS = count == 0 ? stall.untilS : lastUntilS;
        gapS = count == 0 ? 0 : Math.max(gapS, laterFromS - stall.untilS);
        laterFromS = stall.fromS;
        slowestS = Math.max(slowestS, stall.slowestS);
        count++;
      }
    }
    boolean habit = count == HABIT && gapS <= LONGEST_GAP_S;
    return habit && nowS - lastUntilS < GAPS_AWAITED * gapS ? slowestS : 0;
  }
}
