package waves.scheduler.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Whether this replica may take its id back from another disk, by what its peers answer. */
final class ReplicaIdClaims {
  /** Each claim costs an election. */
  private static final long BETWEEN_CLAIMS_MS = 30_000;

  /** Longer than a peer takes to find that this id's former process has gone. */
  private static final long LONG_TAKEN_MS = 6_000;

  /** By peer, since when each of its answers has said that another disk has this replica's id. */
  private final Map<String, Long> takenSinceMs = new HashMap<>();

  private final Set<String> answering = new HashSet<>();
  private long nextClaimMs = Long.MIN_VALUE;

  synchronized void answered(String peer, boolean idIsTaken, long nowMs) {
    answering.add(peer);
    if (idIsTaken) {
      takenSinceMs.putIfAbsent(peer, nowMs);
    } else {
      takenSinceMs.remove(peer);
    }
  }

  synchronized void silent(String peer) {
    answering.remove(peer);
    takenSinceMs.remove(peer);
  }

  /** Says no while half of the peers reach the other machine, which would only claim it back. */
  synchronized boolean claim(long nowMs) {
    boolean held = !takenSinceMs.isEmpty() && 2 * takenSinceMs.size() >= answering.size();
    if (held || nowMs < nextClaimMs) {
      return false;
    }
    nextClaimMs = nowMs + BETWEEN_CLAIMS_MS;
    return true;
  }

  /** Whether a majority has long been reaching another machine under this replica's id. */
  synchronized boolean isLost(int members, long nowMs) {
    return takenSinceMs.values().stream().filter(ms -> nowMs - ms > LONG_TAKEN_MS).count()
        > members / 2;
  }
}
