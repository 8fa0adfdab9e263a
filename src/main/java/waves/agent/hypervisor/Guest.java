package waves.agent.hypervisor;

/**
 * One host's copy of a VM.
 *
 * @param pluggedBytes the part of its memory that devices such as DIMMs add
 * @param vcpus may be 0 for a copy that does not run
 * @param obstacle the hypervisor's own words for why it would not move it live, or empty
 * @param uuid what the hypervisor knows it by besides its name, or empty
 */
public record Guest(
    String vm,
    State state,
    long memoryBytes,
    long pluggedBytes,
    double vcpus,
    String obstacle,
    String uuid) {
  /** One that is known by its name alone. */
  public Guest(
      String vm, State state, long memoryBytes, long pluggedBytes, double vcpus, String obstacle) {
    this(vm, state, memoryBytes, pluggedBytes, vcpus, obstacle, "");
  }

  /** One with no plugged memory, and nothing known against it. */
  public Guest(String vm, State state, long memoryBytes, double vcpus) {
    this(vm, state, memoryBytes, 0, vcpus, "");
  }

  public Guest withUuid(String known) {
    return new Guest(vm, state, memoryBytes, pluggedBytes, vcpus, obstacle, known);
  }

  public Guest withMemory(long bytes) {
    return new Guest(vm, state, bytes, pluggedBytes, vcpus, obstacle, uuid);
  }

  public Guest withObstacle(String why) {
    return new Guest(vm, state, memoryBytes, pluggedBytes, vcpus, why, uuid);
  }

  /** The same guest, once it is out of the agent's reach. */
  public Guest undriven(String why) {
    return new Guest(vm, State.UNDRIVEN, memoryBytes, pluggedBytes, vcpus, why, uuid);
  }

  /** What the copy holds, and whether it runs. */
  public enum State {
    /** It runs, or has suspended itself to RAM and may wake at any time. */
    RUNNING,
    /** Its owner has paused it. It is the guest itself, and no copy that a migration has left. */
    PAUSED,
    /** It has no process, and its owner can start it. See {@link ShutOffGuests}. */
    SHUT_OFF,
    /** The same, and its next start restores the memory that it had when it was saved. */
    SAVED,
    /** It has run here, and is whole, but a move, a disk error or a crash has stopped it. */
    STOPPED,
    /** Part of its state has arrived. It cannot run. */
    RECEIVING,
    /** All of its state has arrived, and it has never run here. */
    RECEIVED,
    /** Its process is there, but out of the agent's reach. Nothing more is known of it. */
    UNDRIVEN;

    /** Whether it is the guest itself, in the state that its owner wants. Only such a one moves. */
    public boolean isInService() {
      return this == RUNNING || this == PAUSED || isShutOff();
    }

    public boolean isShutOff() {
      return this == SHUT_OFF || this == SAVED;
    }
  }
}
