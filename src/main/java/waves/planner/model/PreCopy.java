package waves.planner.model;

import waves.site.Vm;

/**
 * The pre-copy model, all in bytes of memory. Each round sends what was dirtied during the round
 * before it, and the last is sent with the guest stopped.
 *
 * <p>Rounds shrink towards a size at which a round dirties as much as it sends. A move converges if
 * that size can be sent within the <em>window</em>, {@link PauseBudget#copyS}.
 */
public final class PreCopy {
  /** A move that needs more of its rate than this just to keep up is throttled, if it may be. */
  public static final double MOST_LOAD = 0.95;

  /** If it may not, a lone VM is tried up to this share, and this many times its memory. */
  private static final double LAST_LOAD = 0.99;

  private static final double LAST_COPIES = 8;

  private static final int MOST_ROUNDS = 400;
  private static final int BISECTIONS = 20;

  /**
   * What is left of a move. Where it does not converge, the figures run to where it stalls.
   *
   * @param rounds the final copy included
   * @param pauseS the final copy's time
   */
  public record Prediction(
      boolean converges, int rounds, double bytes, double timeS, double pauseS) {}

  private PreCopy() {}

  /** Predicts a move from the start of a round, such as the first, which has all memory unsent. */
  public static Prediction predict(
      double unsentBytes, Writes writes, double bytesPerS, double finalBytes) {
    return predict(unsentBytes, 0, writes, bytesPerS, finalBytes);
  }

  /**
   * Predicts a move from the middle of a round.
   *
   * @param unsentBytes what this round has yet to send
   * @param dirtyBytes dirtied since this round began
   * @param finalBytes the guest is stopped once no more than this is left
   */
  public static Prediction predict(
      double unsentBytes, double dirtyBytes, Writes writes, double bytesPerS, double finalBytes) {
    if (bytesPerS <= 0) {
      return new Prediction(false, 0, 0, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    }
    double sent = 0;
    double left = unsentBytes + dirtyBytes;
    int rounds = 1;
    if (left > finalBytes) {
      sent = unsentBytes;
      left = writes.dirtyAfter(dirtyBytes, unsentBytes / bytesPerS);
      rounds++;
    }
    for (; left > finalBytes && rounds < MOST_ROUNDS; rounds++) {
      double next = writes.dirtyAfter(left / bytesPerS);
      if (next > 0.999 * left) {
        break;
      }
      sent += left;
      left = next;
    }
    double bytes = sent + left;
    return new Prediction(left <= finalBytes, rounds, bytes, bytes / bytesPerS, left / bytesPerS);
  }

  /**
   * Predicts a move whose hypervisor stops going by rounds once it could send the rest in {@code
   * sweepS}. From then on it keeps looking for dirty pages, so one that is written again while it
   * waits goes only once.
   */
  public static Prediction swept(
      double unsentBytes, Writes writes, double bytesPerS, double finalBytes, double sweepS) {
    Prediction rounds =
        predict(unsentBytes, writes, bytesPerS, Math.max(finalBytes, sweepS * bytesPerS));
    double leftBytes = rounds.pauseS() * bytesPerS;
    if (sweepS == 0 || !rounds.converges() || leftBytes <= finalBytes) {
      return rounds;
    }
    double timeS = writes.sweepS(leftBytes, finalBytes, bytesPerS);
    if (Double.isInfinite(timeS)) {
      return predict(unsentBytes, writes, bytesPerS, finalBytes);
    }
    double bytes = rounds.bytes() - leftBytes + timeS * bytesPerS + finalBytes;
    return new Prediction(
        true, rounds.rounds() + 1, bytes, bytes / bytesPerS, finalBytes / bytesPerS);
  }

  /** The rate at which rounds settle at that length: what it takes to hold a guest ready. */
  public static double holdRate(Writes writes, double windowS) {
    return windowS > 0 ? writes.dirtyAfter(windowS) / windowS : writes.bytesPerS();
  }

  /** The least rate at which a move converges. */
  public static double leastRate(Writes writes, double windowS) {
    return holdRate(writes, windowS) / MOST_LOAD;
  }

  /**
   * Whether a VM that is over {@link #MOST_LOAD} under its deepest throttle crosses all the same. A
   * member of a group is not tried so, since its mates would wait for it, or be split from it.
   */
  public static boolean scrapesThrough(Vm vm, Writes writes, double bytesPerS, double windowS) {
    Writes slowest = writes.throttled(vm.maxThrottle());
    if (!vm.affinityGroup().isEmpty() || holdRate(slowest, windowS) > LAST_LOAD * bytesPerS) {
      return false;
    }
    double memoryBytes = (double) vm.memoryBytes();
    Prediction move = predict(memoryBytes, slowest, bytesPerS, windowS * bytesPerS);
    return move.converges() && move.bytes() <= LAST_COPIES * memoryBytes;
  }

  /** The least throttle, from 0 to 1, under which a move converges at that rate. */
  public static double leastThrottle(Writes writes, double bytesPerS, double windowS) {
    if (leastRate(writes, windowS) <= bytesPerS) {
      return 0;
    }
    double low = 0;
    double high = 1;
    for (int step = 0; step < BISECTIONS; step++) {
      double middle = (low + high) / 2;
      if (leastRate(writes.throttled(middle), windowS) <= bytesPerS) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}
