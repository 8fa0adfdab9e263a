package waves.scheduler.raft;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.server.protocol.TermIndex;
import waves.scheduler.raft.wire.Report;

/**
 * Decides when a follower stands for election, in place of Ratis's fixed timer. It stands once a
 * majority says that it has no leader, and lets a better log or a lower id go first, so that votes
 * do not split. No promise rests on this: it only picks the moment. It has no I/O.
 */
final class Succession {
  /** Two heartbeats. After that the others are polled without pause. */
  static final long DOUBT_MS = 2 * Appender.HEARTBEAT_MS;

  private static final long RETRY_MS = 100;
  private static final int MOST_DOUBLINGS = 5;

  /**
   * A follower as it is at one tick.
   *
   * @param awaited the leader, or the candidate that it has just voted for
   * @param silentMs since it heard from that one
   * @param admitted whether the restart rule and the list of members let it stand
   */
  record Follower(
      Optional<String> awaited, boolean elected, long silentMs, boolean admitted, Report own) {}

  private final String self;
  private final PeerHealth peerHealth;
  private final Predicate<Set<String>> isMajorityWith;
  private long tickedMs;
  private long quietMs;
  private long dueForMs;
  private volatile int attempts;
  private volatile boolean doubts;
  private volatile boolean leaderless;

  Succession(String self, PeerHealth peerHealth, Predicate<Set<String>> isMajorityWith) {
    this.self = self;
    this.peerHealth = peerHealth;
    this.isMajorityWith = isMajorityWith;
    tickedMs = PeerHealth.nowMs();
  }

  /** Whether it wants fresh news of the others. */
  boolean doubts() {
    return doubts;
  }

  boolean leaderless() {
    return leaderless;
  }

  /** How long a candidate waits for a vote. It doubles with each election that elects nobody. */
  long votePatienceMs(long nowMs) {
    long patienceMs = peerHealth.patienceMs(nowMs) << Math.max(0, attempts - 1);
    return Math.min(patienceMs, PeerHealth.MOST_PATIENCE_MS);
  }

  /** The tick of a leader or a candidate. */
  void busy(boolean leads) {
    leaderless = false;
    doubts = false;
    quietMs = 0;
    dueForMs = 0;
    attempts = leads ? 0 : attempts;
  }

  /** The tick of a follower. Says whether it should stand now. */
  boolean stands(Follower now, long nowMs) {
    // Time in which this process did not run is no evidence against another.
    long stepMs = Math.clamp(nowMs - tickedMs, 0, 2 * Tenure.TICK_MS);
    tickedMs = nowMs;
    quietMs = Math.min(quietMs + stepMs, now.silentMs());
    long patienceMs = peerHealth.patienceMs(nowMs);
    doubts = now.awaited().isEmpty() || quietMs >= DOUBT_MS;
    attempts = now.elected() && !doubts ? 0 : attempts;
    long sinceMs = nowMs - (now.awaited().isEmpty() ? patienceMs : Math.min(patienceMs, quietMs));
    Map<String, Report> reports = peerHealth.since(sinceMs);
    leaderless =
        doubts
            && now.awaited()
                .map(id -> quietMs >= graceMs(id, reports, sinceMs, patienceMs))
                .orElse(true);
    if (!leaderless || !now.admitted() || !isMajorityWith.test(backers(now, reports))) {
      dueForMs = 0;
      return false;
    }
    long backOffMs = attempts == 0 ? 0 : RETRY_MS << (attempts - 1);
    // One whose disk or replay lags would do nothing, however long its log, so it goes last.
    backOffMs += now.own().getEager() ? 0 : 2 * patienceMs;
    if (dueForMs < betters(now, reports) * patienceMs / 2 + backOffMs) {
      dueForMs += stepMs;
      return false;
    }
    attempts = Math.min(attempts + 1, MOST_DOUBLINGS);
    busy(false);
    return true;
  }

  /** None for one that is dead or has given up, and the most for one that is only slow. */
  private long graceMs(String id, Map<String, Report> reports, long sinceMs, long patienceMs) {
    Report report = reports.get(id);
    if (report == null) {
      return peerHealth.refusedSince(id, sinceMs) ? 0 : patienceMs;
    }
    return report.getLeadsOrStands() ? PeerHealth.MOST_PATIENCE_MS : 0;
  }

  private static Set<String> backers(Follower now, Map<String, Report> reports) {
    return reports.entrySet().stream()
        .filter(peer -> peer.getValue().getLeaderless())
        .filter(peer -> logEnd(peer.getValue()).compareTo(logEnd(now.own())) <= 0)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Those that should go first, or are going already. */
  private long betters(Follower now, Map<String, Report> reports) {
    Comparator<Map.Entry<String, Report>> merit =
        Map.Entry.<String, Report>comparingByValue(Comparator.comparing(Succession::logEnd))
            .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder()));
    return reports.entrySet().stream()
        .filter(peer ->
            peer.getValue().getLeadsOrStands()
                ? peer.getValue().getTerm() >= now.own().getTerm()
                : (peer.getValue().getEager() || !now.own().getEager())
                    && merit.compare(peer, Map.entry(self, now.own())) > 0)
        .count();
  }

  private static TermIndex logEnd(Report report) {
    return Positions.of(report.getLogEnd());
  }
}
