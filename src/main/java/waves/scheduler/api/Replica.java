package waves.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.scheduler.raft.ReplicaHealth;

/**
 * One scheduler's own view of itself, which no other has confirmed.
 *
 * @param leader the one that it last knew to lead
 * @param waitingFor the replicas that must answer before it may take part
 * @param agents how many are connected to it
 * @param apis where the members answer, as far as it knows
 */
public record Replica(
    String id,
    ReplicaHealth.State state,
    String detail,
    @Nullable String leader,
    long term,
    long appliedIndex,
    List<String> members,
    List<String> waitingFor,
    int agents,
    @Nullable List<Api> apis) {

  /** A member's API address, as host:port. */
  public record Api(String id, String address) {}

  /**
   * Asks for a dead member to be swapped for a new one.
   *
   * @param raft the new one's Raft address, as host:port
   */
  public record Replacement(String dead, String id, String raft) {}

  /** The voting members after a change. */
  public record Members(List<String> members) {}
}
