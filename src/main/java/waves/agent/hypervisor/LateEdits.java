package waves.agent.hypervisor;

import java.io.IOException;

/**
 * Carries over an edit of a guest's stored definition that was made at its source after {@code
 * READY}, when the move could no longer be aborted for it.
 */
public interface LateEdits extends Capability {
  /** Returns once the destination has {@linkplain #takeEdit taken} the edit. */
  interface Courier {
    void deliver(byte[] edit) throws IOException;
  }

  /**
   * At the source, just before it settles {@link Ending#LEFT}. An edit that is not delivered stays
   * there.
   */
  void forwardEdit(String vm, long attempt, Courier courier) throws IOException;

  /** At the destination. It refuses if the definition has been edited there too. */
  void takeEdit(String vm, long attempt, byte[] edit) throws IOException;
}
