package waves.agent.hypervisor;

/**
 * One host's copy of a VM.
 *
 * @param vcpus may be 0 for a copy that does not run
 */
public record Guest(String vm, State state, long memoryBytes, double vcpus) {
  /** What the copy holds, and whether it runs. */
  public enum State {
    RUNNING,
    /** It has run here, and is whole but stopped. */
    STOPPED,
    /** Part of its state has arrived. It cannot run. */
    RECEIVING,
    /** All of its state has arrived, and it has never run here. */
    RECEIVED
  }
}
