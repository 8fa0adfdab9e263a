package waves.scheduler.raft;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;

/**
 * A replica's own view of itself.
 *
 * @param detail one sentence for an operator
 * @param waitingFor the replicas that must answer before this one may take part
 * @param members the voting members, as far as this replica knows
 */
public record ReplicaHealth(
    State state,
    String detail,
    List<String> waitingFor,
    List<String> members,
    long term,
    long appliedIndex) {

  /** Where a replica stands. */
  public enum State {
    /** Its disk is unproved, and it refuses all Raft traffic until it has heard from others. */
    WAITING,
    /** It is being repaired, and does not stand for election yet. */
    CATCHING_UP,
    /** It takes part, and knows of no leader. */
    ELECTING,
    FOLLOWER,
    LEADER,
    STOPPED,
    /** Never sent. A client reads as this any value of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
  }

  /** Whether it is a full member of a cluster that has a leader. */
  public boolean ready() {
    return state == State.FOLLOWER || state == State.LEADER;
  }
}
