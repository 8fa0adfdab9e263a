package waves.agent.hypervisor;

import java.io.IOException;
import java.util.Map;

/** Tells an agent what became of the copies that an earlier agent of its host received. */
public interface Recovery extends Capability {
  /**
   * Whether it can prove that the copy which it received in that attempt has never run, and that no
   * order to run it is under way, from any agent. A hypervisor that drops such copies by itself
   * must keep this proof.
   */
  boolean neverResumed(String vm, long attempt) throws IOException;

  /**
   * By VM, the attempts that it has received and not been told to {@link Hypervisor#settle}. The
   * log is done with a destination just before it can be told {@link Ending#ARRIVED}, so a new
   * agent asks.
   */
  Map<String, Long> unsettledArrivals() throws IOException;
}
