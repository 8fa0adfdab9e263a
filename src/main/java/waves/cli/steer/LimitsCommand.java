package waves.cli.steer;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.SetVmLimits;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(name = "limits", description = "Change one VM's pause or throttle limit.")
final class LimitsCommand extends SteeringCommand {
  @Parameters(index = "0", paramLabel = "VM", description = "The VM.")
  String vm;

  @Option(names = "--max-downtime-ms", paramLabel = "MS", description = "Its longest pause.")
  @Nullable Double downtimeMs;

  @Option(
      names = "--max-throttle-pct",
      paramLabel = "PERCENT",
      description = "How far it may be slowed.")
  @Nullable Double throttlePct;

  @Option(names = "--with-group", description = "For every VM of its declared group.")
  boolean withGroup;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (downtimeMs == null && throttlePct == null) {
      throw new BadInput("Give --max-downtime-ms, --max-throttle-pct or both.");
    }
    SetVmLimits.Builder limits = SetVmLimits.newBuilder().setVm(vm).setWithGroup(withGroup);
    if (downtimeMs != null) {
      limits.setMaxDowntimeS(downtimeMs / 1000);
    }
    if (throttlePct != null) {
      limits.setMaxThrottle(throttlePct / 100);
    }
    command.setSetVmLimits(limits);
  }
}
