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
import waves.scheduler.api.FleetVm;
import waves.scheduler.api.VmStatus;

@Command(name = "vms", description = "List the VMs, with their host, state and size.")
final class VmsCommand extends ClientCommand {
  @Mixin HostOptions where;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "Only VMs in this state: ${COMPLETION-CANDIDATES}.")
  VmStatus.@Nullable State state;

  @Option(names = "--app", paramLabel = "APP", description = "Only this app's VMs.")
  @Nullable String app;

  @Option(names = "--group", paramLabel = "GROUP", description = "Only this affinity group.")
  @Nullable String group;

  @Override
  public int run(ApiClient client) throws IOException {
    List<FleetVm> vms = client.fleetVms(where.filter(state, app, group));
    print(vms, out -> table().print(vms, out));
    return Exit.OK;
  }

  private static TextTable<FleetVm> table() {
    return new TextTable<FleetVm>()
        .text("VM", FleetVm::vm)
        .text("HOST", FleetVm::host)
        .text("HALL", FleetVm::hall)
        .text("RACK", FleetVm::rack)
        .text("STATE", vm -> vm.state().name().toLowerCase(Locale.ROOT))
        .text("POWER", VmsCommand::power)
        .number("MEMORY_GIB", vm -> TextTable.tenths(vm.memoryBytes() / GIB))
        .number("VCPUS", vm -> TextTable.tenths(vm.vcpus()))
        .text("APP", FleetVm::app)
        .text("GROUP", FleetVm::group)
        .text("MOVING_TO", vm -> Objects.toString(vm.movingTo(), ""));
  }

  /** A VM is called running only while an agent that answers has it. */
  private static String power(FleetVm vm) {
    return switch (vm.state()) {
      case GONE -> "";
      case STOPPED -> "paused";
      case UNKNOWN, IN_DOUBT -> "unknown";
      default -> vm.hostSilent() ? "unknown" : vm.power().word;
    };
  }
}
