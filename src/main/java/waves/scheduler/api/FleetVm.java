package waves.scheduler.api;

import org.jspecify.annotations.Nullable;
import waves.site.Power;

/**
 * One VM in brief, as {@code waves vms} lists it. {@link VmStatus} has the rest.
 *
 * @param host its owner by the log, or its last one
 * @param hostSilent that host's agent does not answer, so the VM is not known to run
 * @param group its declared group, or empty
 * @param movingTo the destination of its migration, while one is under way
 */
public record FleetVm(
    String vm,
    VmStatus.State state,
    Power power,
    String host,
    String hall,
    String rack,
    boolean hostSilent,
    long memoryBytes,
    double vcpus,
    String app,
    String group,
    @Nullable String movingTo) {}
