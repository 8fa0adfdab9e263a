package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One host with its load, as {@code waves hosts} lists it. Whether it may lose power is for {@link
 * RackStatus} to say.
 *
 * @param drain the name of the drain that has taken it out of service, if one has
 * @param vms how many it owns, shut-off ones included
 * @param memoryBytes what its VMs may use in all, beside any guests that are strays
 * @param usedMemoryBytes what its VMs take, with those that are migrating to it
 * @param freeMemoryBytes the room that is left, or 0 if it is overcommitted
 * @param vcpus its cores, times the site's vCPUs for each core
 */
public record FleetHost(
    String host,
    String hall,
    String rack,
    Service state,
    boolean cordoned,
    @Nullable String drain,
    int vms,
    long memoryBytes,
    long usedMemoryBytes,
    long freeMemoryBytes,
    double vcpus,
    double usedVcpus,
    double freeVcpus,
    List<String> labels) {

  /** Whether a host is in service. It has the first of these that fits. */
  public enum Service {
    /** An operator has said that it is off. */
    OFF,
    /** Its agent or its hypervisor does not answer. */
    @JsonEnumDefaultValue
    SILENT,
    /** A drain or the evacuation is emptying it, or has done so and keeps it out of service. */
    DRAINING,
    /** It takes no more guests. */
    CORDONED,
    UP
  }
}
