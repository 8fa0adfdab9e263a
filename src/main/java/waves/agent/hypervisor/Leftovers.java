package waves.agent.hypervisor;

import java.io.IOException;
import java.util.Set;

/** Clears away the definitions that a host stored for moves which no log will settle. */
public interface Leftovers extends Capability {
  /** The VMs whose definitions came with a move that has not run them here. */
  Set<String> unusedDefinitions() throws IOException;

  /**
   * Removes the definition if its copy provably never ran, or its guest runs on another host. It
   * throws while the move's stopped copy is still here.
   *
   * @param runsElsewhereAs the UUID of the guest of that name that another host runs, or empty
   * @return false if it is kept for want of either proof
   */
  boolean dropUnused(String vm, String runsElsewhereAs) throws IOException;

  /**
   * The VMs that a move from here keeps from being launched in a way that no operator is told to
   * undo.
   */
  default Set<String> blockedGuests() throws IOException {
    return Set.of();
  }

  /** Ends that for a move which no log will settle. */
  default void unblock(String vm) throws IOException {}

  /**
   * For an agent that is told to end. It drops the definitions of copies that can no longer be
   * confirmed, and does not wait for long.
   */
  default void dropUnconfirmed() {}
}
