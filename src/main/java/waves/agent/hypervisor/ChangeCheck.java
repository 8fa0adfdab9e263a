package waves.agent.hypervisor;

import java.io.IOException;

/**
 * Finds what others have done to a guest in its move, which its destination would know nothing of.
 * A move of a guest that has changed is aborted.
 */
public interface ChangeCheck extends Capability {
  /** At the source, before the destination can begin: the guest must stay as it is now. */
  void expectSending(String vm, long attempt) throws IOException;

  /**
   * At the source, once the destination has confirmed the full state, and before {@code READY}. It
   * throws unless the guest is still stopped, and as the destination has it.
   */
  void requireUnchanged(String vm, long attempt) throws IOException;

  /**
   * At a source that may be {@code READY}: keeps the guest's owner from booting it here until the
   * attempt is settled. It does nothing once the guest has been given back, or on a host that has
   * no way to boot a guest.
   */
  default void keepFromBooting(String vm, long attempt) throws IOException {}
}
