package waves.agent.hypervisor;

import java.io.IOException;

/** Tells which parts of a host its guests' definitions use. It is asked at each listing. */
public interface HostParts extends Capability {
  /** A running guest's entry in a listing, with only what its definition adds. */
  waves.control.proto.Guest usedBy(String vm) throws IOException;
}
