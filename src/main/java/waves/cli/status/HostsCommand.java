package waves.cli.status;

import static waves.site.Units.GIB;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.FleetHost;

@Command(name = "hosts", description = "List the hosts, with their state, load and free room.")
final class HostsCommand extends ClientCommand {
  @Mixin HostOptions where;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "Only hosts in this state: ${COMPLETION-CANDIDATES}.")
  FleetHost.@Nullable Service state;

  @Override
  public int run(ApiClient client) throws IOException {
    List<FleetHost> hosts = client.fleetHosts(where.filter(state, null, null));
    print(hosts, out -> table().print(hosts, out));
    return Exit.OK;
  }

  private static TextTable<FleetHost> table() {
    return new TextTable<FleetHost>()
        .text("HOST", FleetHost::host)
        .text("HALL", FleetHost::hall)
        .text("RACK", FleetHost::rack)
        .text("STATE", host -> host.state().name().toLowerCase(Locale.ROOT))
        .number("VMS", host -> Integer.toString(host.vms()))
        .number("MEMORY_GIB", host -> TextTable.tenths(host.memoryBytes() / GIB))
        .number(
            "MEMORY_USED",
            host -> percent((double) host.usedMemoryBytes(), (double) host.memoryBytes()))
        .number("FREE_GIB", host -> TextTable.tenths(host.freeMemoryBytes() / GIB))
        .number("VCPUS", host -> TextTable.tenths(host.vcpus()))
        .number("VCPUS_USED", host -> percent(host.usedVcpus(), host.vcpus()))
        .number("FREE_VCPUS", host -> TextTable.tenths(host.freeVcpus()))
        .text("DRAIN", host -> Objects.toString(host.drain(), ""));
  }

  private static String percent(double used, double all) {
    return all == 0 ? "-" : Math.round(100 * used / all) + "%";
  }
}
