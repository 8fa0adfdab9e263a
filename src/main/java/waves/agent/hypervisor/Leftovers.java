package waves.agent.hypervisor;

import java.io.IOException;
import java.util.Set;

/** Clears away the definitions that a host stored for moves which no log will settle. */
public interface Leftovers extends Capability {
  /** The VMs whose definitions came with a move that has not run them here. */
  Set<String> unusedDefinitions() throws IOException;

  /**
   * Removes the definition if its copy provably never ran, so that the source still has its own.
   * Any other is kept, and logged. It throws while the move's stopped copy is still here.
   */
  void dropUnused(String vm) throws IOException;
}
