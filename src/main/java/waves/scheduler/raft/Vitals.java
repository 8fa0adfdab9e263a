package waves.scheduler.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import waves.scheduler.raft.wire.Fitness;

/**
 * Measures how well this replica could lead. Leaders and followers measure the same things in the
 * same way, so that their figures can be compared. It has no I/O.
 */
final class Vitals {
  /** A sync that takes this long would use up most of a usual downtime limit. */
  static final long STALL_MS = 100;

  private static final long STALLS_KEPT_MS = 30_000;

  /** The CPU is judged over so many ticks, which take two seconds on an idle machine. */
  private static final int TICKS_KEPT = 40;

  /**
   * One tick counts as no later than this, so that a single long pause is not taken for a habit.
   */
  private static final long MOST_LATE_MS = 2 * Tenure.TICK_MS;

  private record Tick(long atMs, OwnWork work, long starvedMs) {}

  private final Deque<Long> stallsAtMs = new ArrayDeque<>();
  private final Deque<Tick> ticks = new ArrayDeque<>();
  private long startedMs = Long.MAX_VALUE;

  /** How far the log was synced at the last tick, or null if all of it was. */
  private @Nullable Long waitingAtIndex;

  private long awaitedMs;
  private volatile Fitness latest = Fitness.getDefaultInstance();

  /** Called at every tick, from one thread. */
  void tick(long logEndIndex, long syncedIndex, int agents, OwnWork work, long nowMs) {
    Tick last = ticks.isEmpty() ? new Tick(nowMs, work, 0) : ticks.getLast();
    long late = nowMs - last.atMs - Tenure.TICK_MS;
    long pausedMs = work.pausedMs() - last.work.pausedMs();
    ticks.add(new Tick(nowMs, work, Math.clamp(late - pausedMs, 0, MOST_LATE_MS)));
    Tick first = ticks.size() > TICKS_KEPT ? ticks.removeFirst() : ticks.getFirst();
    startedMs = Math.min(startedMs, nowMs);
    watchDisk(logEndIndex, syncedIndex, late < Tenure.TICK_MS / 2, nowMs);
    long allLateMs = ticks.stream().mapToLong(Tick::starvedMs).sum();
    latest =
        Fitness.newBuilder()
            .setAgents(agents)
            .addAllStallAgesMs(stallsAtMs.stream().map(atMs -> nowMs - atMs).toList())
            .setWatchedMs(Math.min(nowMs - startedMs, STALLS_KEPT_MS))
            .setStarvedShare((double) allLateMs / (allLateMs + TICKS_KEPT * Tenure.TICK_MS))
            .setCores(work.cores())
            .setUsedCores(
                (double) (work.cpuMs() - first.work.cpuMs()) / Math.max(1, nowMs - first.atMs))
            .build();
  }

  /**
   * Times single syncs, and not how long an entry waits. A leader's entry also waits for the sync
   * before its own and a follower's does not, so equal disks would look slower on the leader. Only
   * punctual ticks count as waiting, so that a process that lacks a CPU does not blame its disk.
   */
  private void watchDisk(long logEndIndex, long syncedIndex, boolean punctual, long nowMs) {
    Long before = waitingAtIndex;
    waitingAtIndex = syncedIndex < logEndIndex ? syncedIndex : null;
    if (before == null || !before.equals(waitingAtIndex)) {
      awaitedMs = 0;
    } else if (punctual && (awaitedMs += Tenure.TICK_MS) == STALL_MS) {
      stallsAtMs.add(nowMs);
    }
    stallsAtMs.removeIf(atMs -> nowMs - atMs > STALLS_KEPT_MS);
  }

  /** Any thread may read it. */
  Fitness latest() {
    return latest;
  }
}
