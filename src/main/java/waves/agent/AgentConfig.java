package waves.agent;

import java.net.InetAddress;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.HypervisorDriver;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.ProcessClock;

/**
 * How one agent is set up.
 *
 * @param hall empty if it is not given, and so is the rack
 * @param listen where it takes streams; port 0 picks a free one
 * @param advertised what a source dials to reach it, by link; {@link #OTHER_LINKS} stands for the
 *     rest, and defaults to the listening address
 * @param localAddress the address to dial from, or null to leave that to the routes
 * @param scale how many modelled bytes one real byte stands for
 */
public record AgentConfig(
    String host,
    String hall,
    String rack,
    ClusterFile cluster,
    URI hypervisor,
    HypervisorDriver driver,
    Address listen,
    Map<String, Address> advertised,
    @Nullable InetAddress localAddress,
    int scale,
    ProcessClock clock,
    @Nullable HookProgram onResume,
    HealthChecks checks) {
  public static final String OTHER_LINKS = "*";

  /** Refuses what no source could use. */
  public AgentConfig {
    InetAddress listening = listen.resolve().getAddress();
    if (listening != null && listening.isAnyLocalAddress() && advertised.isEmpty()) {
      throw new IllegalArgumentException(
          "no source can dial " + listen + ": listen on one address, or advertise one");
    }
  }
}
