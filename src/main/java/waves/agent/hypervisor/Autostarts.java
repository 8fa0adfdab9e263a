package waves.agent.hypervisor;

import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Keeps a host from starting a guest by itself while that guest may run elsewhere. */
public interface Autostarts extends Capability {
  /**
   * Whether it still keeps this host from starting the VM by itself. {@link Hypervisor#settle}
   * leaves it so if the attempt's own copy is gone, since the guest may have been booted elsewhere.
   */
  boolean withholdsAutostart(String vm) throws IOException;

  /** By VM, the attempts that have turned off the autostart of a guest that is still here. */
  Map<String, Long> owedAutostarts() throws IOException;

  /** For one of those that the log does not know, and so will never {@link Hypervisor#settle}. */
  void withholdAutostart(String vm, long attempt) throws IOException;

  /** All VMs whose autostart is withheld, those of earlier agents and earlier boots included. */
  Set<String> withheldAutostarts() throws IOException;

  /**
   * Takes the leader's present word on such a VM. One that runs here and belongs here has its
   * autostart back. It never starts a guest.
   */
  void reviewAutostart(String vm, boolean belongsHere) throws IOException;
}
