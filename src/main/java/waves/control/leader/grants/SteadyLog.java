package waves.control.leader.grants;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;

/**
 * Recognises a log that is slow but steady, as when every scheduler's disk takes long to sync. Such
 * a log commits an entry in a known time if that entry is alone. An entry that arrives during a
 * sync waits for it first, and takes twice as long or more.
 *
 * <p>So a guest can keep its downtime limit if it stops in a <i>lull</i>: while no entry is on its
 * way, and with all other entries held back until the switchover has been decided. See
 * journal/steadily-slow-log.md.
 */
public final class SteadyLog {
  /** So many lone commits, all this recent and within this factor of each other, are steady. */
  private static final int SAMPLES = 12;

  private static final double RECENT_S = 8;
  private static final double ALIKE = 2.5;

  /** Commits behind other entries are rarer than lone ones, so they are remembered for longer. */
  private static final double QUEUED_MEMORY_S = 60;

  /** Entries queue for the disk if one behind another takes this many times a lone one's time. */
  private static final double QUEUEING = 1.25;

  /** A commit within this share of a downtime limit needs no lull, even behind another. */
  private static final double HARMLESS_SHARE = 0.5;

  /**
   * A commit can queue for three syncs, which is too long if even the quickest takes this share.
   */
  private static final double QUEUED_SHARE = 0.25;

  private static final int LATEST_SAMPLES = 3;

  /** Leases rest on proofs, so no lull holds one back once the last has been through this long. */
  private static final double LONGEST_HOLD_S = 0.5;

  private record Commit(double spanS, double atS) {}

  private final Queue<Commit> lone = EvictingQueue.create(SAMPLES);
  private final Peak queued = new Peak(QUEUED_MEMORY_S);
  private double provedAtS = Session.LONG_AGO;

  /** {@code alone} if no other entry was on its way when this proof was submitted. */
  public void committed(double spanS, boolean alone, double nowS) {
    provedAtS = nowS;
    if (alone) {
      lone.add(new Commit(spanS, nowS));
    } else {
      queued.note(spanS, nowS);
    }
  }

  /** The longest that a lone commit takes, or infinity if the log is not steady. */
  public double loneS(double nowS) {
    if (lone.size() < SAMPLES || nowS - lone.element().atS > RECENT_S) {
      return LeaderAttempt.NEVER;
    }
    double leastS = LeaderAttempt.NEVER;
    double mostS = 0;
    for (Commit commit : lone) {
      leastS = Math.min(leastS, commit.spanS);
      mostS = Math.max(mostS, commit.spanS);
    }
    return mostS <= ALIKE * leastS ? mostS : LeaderAttempt.NEVER;
  }

  /** Whether the log is steady, and a commit behind another entry would endanger this limit. */
  public boolean needsLull(double limitS, double nowS) {
    return queued.at(nowS) > Math.max(HARMLESS_SHARE * limitS, QUEUEING * loneS(nowS));
  }

  /**
   * The same for a log that is too slow for any queue, whether or not it is steady. Few proofs are
   * alone on a log that is busy with switchovers, and then it cannot be shown to be.
   */
  public boolean queuesTooLongFor(double limitS, double nowS) {
    double quickestS =
        lone.stream()
            .skip(Math.max(0, lone.size() - LATEST_SAMPLES))
            .mapToDouble(Commit::spanS)
            .min()
            .orElse(0);
    return quickestS > QUEUED_SHARE * limitS
        && queued.at(nowS) > Math.max(HARMLESS_SHARE * limitS, QUEUEING * quickestS);
  }

  /** Whether the leases can bear it if no proof is submitted until this time. */
  public boolean bearsLullUntil(double untilS) {
    return untilS <= provedAtS + LONGEST_HOLD_S;
  }
}
