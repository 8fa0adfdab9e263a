package waves.agent.hypervisor;

import java.io.IOException;
import waves.site.Dedicated;

/** Tells which parts of a host its guests' definitions use. It is asked at each listing. */
public interface HostParts extends Capability {
  /** A guest's entry in a listing, with only what its definition adds. */
  waves.control.proto.Guest usedBy(String vm) throws IOException;

  /** All that guests could have to themselves here, used or not. */
  Dedicated offered() throws IOException;
}
