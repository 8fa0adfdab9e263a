package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;
import waves.agent.storage.Disk;

/** Tells what would be lost with a host's power, beside its running guests. */
public interface Storage extends Capability {
  /** Every image that a running guest reads or writes. It is asked at each listing. */
  List<Disk> disks(String vm) throws IOException;

  /** The VMs that this host keeps a definition of, and does not run. */
  List<String> shutOff() throws IOException;
}
