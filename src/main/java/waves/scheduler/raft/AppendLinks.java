package waves.scheduler.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.protocol.RaftPeer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections on which a leader sends its log. Ratis would keep each for ever, at the first
 * address that it was given, and whether or not anything gets through.
 */
final class AppendLinks {
  private static final Logger LOG = LoggerFactory.getLogger(AppendLinks.class);

  /** Longer than the election of a leader that stands again. */
  private static final long IDLE_MS = 3_000;

  private static final long FIRST_WAIT_MS = 400;
  private static final long LONGEST_WAIT_MS = 30_000;

  /** A follower that answers polls and not appends. It may only be slow, so each wait doubles. */
  private static final class Silence {
    long lastedMs;
    long waitMs = FIRST_WAIT_MS;
    long endedMs;

    boolean isTooLong(boolean goesOn) {
      lastedMs = goesOn ? lastedMs + Tenure.TICK_MS : 0;
      endedMs = goesOn ? 0 : endedMs + Tenure.TICK_MS;
      waitMs = endedMs > waitMs + Tenure.SILENCE_MS ? FIRST_WAIT_MS : waitMs;
      if (lastedMs < waitMs) {
        return false;
      }
      lastedMs = 0;
      waitMs = Math.min(2 * waitMs + Tenure.SILENCE_MS, LONGEST_WAIT_MS);
      return true;
    }
  }

  private final GrpcServicesImpl grpc;
  private final Map<String, RaftPeer> dialled = new ConcurrentHashMap<>();
  private final Map<String, Silence> silences = new HashMap<>();
  private long idleMs;

  AppendLinks(GrpcServicesImpl grpc) {
    this.grpc = grpc;
  }

  synchronized void add(RaftPeer peer) {
    RaftPeer former = dialled.put(peer.getId().toString(), peer);
    if (former == null) {
      grpc.addRaftPeers(peer);
    } else if (!former.getAddress().equals(peer.getAddress())) {
      redial(peer.getId().toString());
    }
  }

  /** Called at every tick, from one thread. */
  void review(LocalRaft raft, PeerHealth peerHealth) {
    if (!raft.leads()) {
      // A firewall may forget an idle connection, and the next leadership would find it dead.
      idleMs += Tenure.TICK_MS;
      if (idleMs >= IDLE_MS) {
        silences.keySet().forEach(this::redial);
        silences.clear();
      }
      return;
    }
    idleMs = 0;
    long nowMs = PeerHealth.nowMs();
    long patienceMs = Math.max(Tenure.SILENCE_MS, peerHealth.patienceMs(nowMs));
    Set<String> heard = raft.followersHeardWithin(patienceMs);
    Set<String> running = peerHealth.since(nowMs - patienceMs).keySet();
    for (String id : raft.followersHeardWithin(Long.MAX_VALUE)) {
      Silence silence = silences.computeIfAbsent(id, _ -> new Silence());
      if (silence.isTooLong(running.contains(id) && !heard.contains(id))) {
        redial(id);
        LOG.info("dialled {} again: it answers polls, but not appends", id);
      }
    }
  }

  /** Whether it wants fresh news of the others. */
  boolean doubts() {
    return idleMs == 0 && silences.values().stream().anyMatch(silence -> silence.lastedMs > 0);
  }

  private synchronized void redial(String id) {
    RaftPeer peer = dialled.get(id);
    try {
      if (peer != null) {
        RatisInternals.reconnect(grpc.getProxies(), peer);
      }
    } catch (IOException e) {
      LOG.debug("the transport has closed", e);
    }
  }
}
