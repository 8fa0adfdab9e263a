package waves.scheduler.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import waves.scheduler.raft.wire.Fitness;
import waves.scheduler.raft.wire.Report;

/**
 * Decides when a leader that still works should make way for a follower that would work clearly
 * better. No promise rests on this: it only saves time. It has no I/O, and serves one term.
 */
final class Handover {
  /** So many stalls in half a minute keep guests from switching over. */
  private static final int HABITUAL_STALLS = 3;

  /** A replica that waits for a CPU for this share of the time makes every commit late. */
  private static final double STARVED_SHARE = 1.0 / 3;

  /**
   * A follower is clearly better only if it suffers no more than this share of the same trouble.
   */
  private static final double CLEARLY_LESS = 0.4;

  /**
   * A replica whose own work would fill more of the other's cores waits for that work, which the
   * other would have to do too.
   */
  private static final double FITTING_SHARE = 0.6;

  /** Even an idle machine wakes a thread a little late, which must not be multiplied by much. */
  private static final double MOST_MORE_WORK = 3;

  /** Agents that connect or leave are seen by each replica at a slightly different time. */
  private static final long SETTLING_MS = 1_000;

  /** A handover costs about a second of the links' time, so a few missing agents are waited for. */
  private static final double MANY_AGENTS_SHARE = 0.1;

  private static final long FEW_AGENTS_MS = 30_000;

  /**
   * After a restart or a healed partition, agents reach every replica over many seconds. They reach
   * the busy leader last, whichever replica that is, so a handover would only start the race again.
   * Agents count as still arriving until no replica has gained one for this long.
   */
  private static final long ARRIVING_MS = 5_000;

  private static final double GAINED_SHARE = 0.25;

  private final Map<String, Integer> followersAgents = new HashMap<>();
  private int ownAgents = Integer.MAX_VALUE;
  private long arrivingUntilMs = Long.MIN_VALUE;
  private long outdoneSinceMs = Long.MAX_VALUE;
  private int agentsWhenOutdone;

  /**
   * Called at every tick of a leader. Returns why it should step down now, if it should.
   *
   * @param followers the fresh reports of the others, by id
   */
  Optional<String> reason(Fitness own, Map<String, Report> followers, long nowMs) {
    watchArrivals(own, followers, nowMs);
    var better =
        followers.entrySet().stream().filter(each -> outdoes(each.getValue(), own)).toList();
    if (better.isEmpty()) {
      outdoneSinceMs = Long.MAX_VALUE;
    } else if (!isOutdone() || better.stream().allMatch(each -> gainsOn(each.getValue(), own))) {
      outdoneSinceMs = nowMs;
      agentsWhenOutdone = own.getAgents();
    }
    // A follower that is not eager is still replaying, may not stand, or has lately stepped down.
    return better.stream()
        .filter(each -> each.getValue().getEager())
        .filter(each -> hasWaitedEnough(each.getValue().getFitness(), own, nowMs))
        .findFirst()
        .map(each -> describe(each.getKey(), each.getValue().getFitness(), own));
  }

  /** Whether this leader has since made up a good part of what it lacked, so that it waits anew. */
  private boolean gainsOn(Report better, Fitness own) {
    int lacked = better.getFitness().getAgents() - agentsWhenOutdone;
    return !isSicker(own, better.getFitness())
        && own.getAgents() - agentsWhenOutdone >= GAINED_SHARE * lacked;
  }

  private void watchArrivals(Fitness own, Map<String, Report> followers, long nowMs) {
    boolean gained = own.getAgents() > ownAgents;
    ownAgents = own.getAgents();
    for (var each : followers.entrySet()) {
      int agents = each.getValue().getFitness().getAgents();
      Integer before = followersAgents.put(each.getKey(), agents);
      gained |= before != null && agents > before;
    }
    if (gained) {
      arrivingUntilMs = nowMs + ARRIVING_MS;
    }
  }

  /** Arrivals lengthen the wait only so far, since an agent that keeps reconnecting never ends. */
  private boolean hasWaitedEnough(Fitness better, Fitness own, long nowMs) {
    boolean mayCatchUp = nowMs < arrivingUntilMs && !isSicker(own, better);
    return nowMs - outdoneSinceMs >= (mayCatchUp ? FEW_AGENTS_MS : patienceMs(better, own));
  }

  /** Whether some follower seemed fitter at the last tick, so that fresh reports are wanted. */
  boolean isOutdone() {
    return outdoneSinceMs != Long.MAX_VALUE;
  }

  /** Whether the other replica is so much fitter that it should stand for election first. */
  static boolean clearlyOutdoes(Report other, Fitness own) {
    return outdoes(other, own) && patienceMs(other.getFitness(), own) == SETTLING_MS;
  }

  /** Whether the other replica is fitter in one way, and not clearly less fit in any. */
  private static boolean outdoes(Report other, Fitness own) {
    Fitness its = other.getFitness();
    return other.hasFitness()
        && (its.getAgents() > own.getAgents() || isSicker(own, its))
        && !isSicker(its, own)
        && !lacksManyAgents(its, own);
  }

  private static long patienceMs(Fitness better, Fitness own) {
    return isSicker(own, better) || lacksManyAgents(own, better) ? SETTLING_MS : FEW_AGENTS_MS;
  }

  private static boolean isSicker(Fitness one, Fitness other) {
    return stallsMore(one, other) || starvesMore(one, other);
  }

  private static boolean stallsMore(Fitness one, Fitness other) {
    long spanMs = bothWatchedMs(one, other);
    long stalls = stalls(one, spanMs);
    return stalls >= HABITUAL_STALLS && stalls(other, spanMs) <= CLEARLY_LESS * stalls;
  }

  /** A replica that has just started has seen no stalls, which says nothing of its disk. */
  private static long bothWatchedMs(Fitness one, Fitness other) {
    return Math.min(one.getWatchedMs(), other.getWatchedMs());
  }

  private static long stalls(Fitness of, long spanMs) {
    return of.getStallAgesMsList().stream().filter(ageMs -> ageMs <= spanMs).count();
  }

  private static boolean starvesMore(Fitness one, Fitness other) {
    return one.getStarvedShare() >= STARVED_SHARE
        && starvedShareAtWorkOf(one, other) <= CLEARLY_LESS * one.getStarvedShare()
        && (other.getCores() == 0 || one.getUsedCores() <= FITTING_SHARE * other.getCores());
  }

  /** A replica that waits now and then while it has little to do would wait more in the lead. */
  private static double starvedShareAtWorkOf(Fitness one, Fitness other) {
    double moreWork = other.getUsedCores() > 0 ? one.getUsedCores() / other.getUsedCores() : 1;
    return other.getStarvedShare() * Math.clamp(moreWork, 1, MOST_MORE_WORK);
  }

  private static boolean lacksManyAgents(Fitness one, Fitness other) {
    return one.getAgents() < (1 - MANY_AGENTS_SHARE) * other.getAgents();
  }

  private static String describe(String id, Fitness better, Fitness own) {
    if (stallsMore(own, better)) {
      long spanMs = bothWatchedMs(own, better);
      return "its disk has stalled %d times in %d s, and that of %s %d times"
          .formatted(stalls(own, spanMs), spanMs / 1_000, id, stalls(better, spanMs));
    } else if (starvesMore(own, better)) {
      return "it waits for a CPU %.0f%% of the time, and %s %.0f%%"
          .formatted(100 * own.getStarvedShare(), id, 100 * better.getStarvedShare());
    }
    return "it hears %d agents, and %s hears %d".formatted(own.getAgents(), id, better.getAgents());
  }
}
