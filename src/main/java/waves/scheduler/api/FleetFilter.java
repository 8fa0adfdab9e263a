package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a list of hosts or VMs to those that match every part that is given. The names of the
 * parts are the query's parameters.
 *
 * @param label one that the host has
 * @param state the name of a {@link FleetHost.Service} or a {@link VmStatus.State}, in any case
 * @param app only for VMs, as is {@code group}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FleetFilter(
    @Nullable String hall,
    @Nullable String rack,
    @Nullable String host,
    @Nullable String label,
    @Nullable String state,
    @Nullable String app,
    @Nullable String group) {
  public static final FleetFilter ALL = new FleetFilter(null, null, null, null, null, null, null);
}
