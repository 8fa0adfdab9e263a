package waves.cli.status;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.scheduler.api.FleetFilter;

/** The options that narrow a list to some hosts, or to the VMs on them. */
final class HostOptions {
  @Option(names = "--hall", paramLabel = "HALL", description = "Only this hall.")
  @Nullable String hall;

  @Option(names = "--rack", paramLabel = "RACK", description = "Only racks of this name.")
  @Nullable String rack;

  @Option(names = "--host", paramLabel = "HOST", description = "Only this host.")
  @Nullable String host;

  @Option(names = "--label", paramLabel = "LABEL", description = "Only hosts with this label.")
  @Nullable String label;

  FleetFilter filter(@Nullable Enum<?> state, @Nullable String app, @Nullable String group) {
    return new FleetFilter(
        hall, rack, host, label, state == null ? null : state.name(), app, group);
  }
}
