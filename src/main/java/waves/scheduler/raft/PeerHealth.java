package waves.scheduler.raft;

import com.google.common.collect.EvictingQueue;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import waves.scheduler.raft.wire.Report;

/** What the latest polls say of the other replicas, and of how slowly things are running. */
final class PeerHealth {
  static final long LEAST_PATIENCE_MS = 800;
  static final long MOST_PATIENCE_MS = 4_000;
  private static final int ROUND_TRIPS_KEPT = 10;
  private static final int ROUND_TRIPS_OF_PATIENCE = 4;

  private static final class Peer {
    final Queue<Long> roundTripsMs = EvictingQueue.create(ROUND_TRIPS_KEPT);
    Report report = Report.getDefaultInstance();
    long answeredMs = Long.MIN_VALUE;
    long refusedMs = Long.MIN_VALUE;

    /** The median, and never the worst: a few slow answers are handshakes, or thaws. */
    long slownessMs() {
      return roundTripsMs.stream()
          .sorted(Comparator.reverseOrder())
          .skip(Math.max(1, roundTripsMs.size() / 2))
          .findFirst()
          .orElse(0L);
    }
  }

  private final Map<String, Peer> peers = new TreeMap<>();

  static long nowMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  synchronized void answered(String id, Report report, long askedMs, long nowMs) {
    Peer peer = peers.computeIfAbsent(id, _ -> new Peer());
    peer.report = report;
    peer.answeredMs = nowMs;
    peer.roundTripsMs.add(nowMs - askedMs);
  }

  /** The poll did not time out but was turned away, so that replica is not running. */
  synchronized void refused(String id, long nowMs) {
    Peer peer = new Peer();
    peer.refusedMs = nowMs;
    peers.put(id, peer);
  }

  synchronized boolean refusedSince(String id, long sinceMs) {
    Peer peer = peers.get(id);
    return peer != null && peer.refusedMs >= sinceMs && peer.answeredMs < peer.refusedMs;
  }

  /** The latest report of each replica that has answered since then. */
  synchronized Map<String, Report> since(long sinceMs) {
    Map<String, Report> reports = new TreeMap<>();
    peers.forEach((id, peer) -> {
      if (peer.answeredMs >= sinceMs) {
        reports.put(id, peer.report);
      }
    });
    return reports;
  }

  /** How long a silence must last to mean anything. It grows while answers are slow. */
  synchronized long patienceMs(long nowMs) {
    long slowestMs =
        peers.values().stream()
            .filter(peer -> peer.answeredMs >= nowMs - 2 * MOST_PATIENCE_MS)
            .mapToLong(Peer::slownessMs)
            .max()
            .orElse(0);
    return Math.clamp(ROUND_TRIPS_OF_PATIENCE * slowestMs, LEAST_PATIENCE_MS, MOST_PATIENCE_MS);
  }
}
