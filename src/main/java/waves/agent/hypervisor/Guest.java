package waves.agent.hypervisor;

/**
 * One host's copy of a VM.
 *
 * @param pluggedBytes the part of its memory that devices such as DIMMs add
 * @param vcpus may be 0 for a copy that does not run
 * @param obstacle the hypervisor's own words for why it would not move it live, or empty
 */
public record Guest(
    String vm, State state, long memoryBytes, long pluggedBytes, double vcpus, String obstacle) {
  /** One with no plugged memory, and nothing known against it. */
  public Guest(String vm, State state, long memoryBytes, double vcpus) {
    this(vm, state, memoryBytes, 0, vcpus, "");
  }

  /** What the copy holds, and whether it runs. */
  public enum State {
    RUNNING,
    /** It has run here, and is whole but stopped. */
    STOPPED,
    /** Part of its state has arrived. It cannot run. */
    RECEIVING,
    /** All of its state has arrived, and it has never run here. */
    RECEIVED,
    /** Its process is there, but out of the agent's reach. Nothing more is known of it. */
    UNDRIVEN
  }
}
