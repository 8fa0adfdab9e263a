package waves.cli.steer;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(
    name = "resolve",
    description = "Give your word on what the cluster cannot tell: that a guest or a host is down.")
final class ResolveCommand extends SteeringCommand {
  @Parameters(
      paramLabel = "VM",
      arity = "0..1",
      description = "Resume the source's copy of a VM that its destination has lost.")
  @Nullable String vm;

  @Option(
      names = "--host-off",
      paramLabel = "HOST",
      description = "This host is powered off. If it is not, a VM may run twice.")
  @Nullable String hostOff;

  @Option(
      names = "--anyway",
      description =
          "With --host-off: something else answers at the address of that host. With a VM: no"
              + " silent host runs it.")
  boolean anyway;

  @Option(
      names = "--gone",
      paramLabel = "VM",
      description =
          "This unknown or stopped VM does not run. If it does, its rack may be called safe.")
  @Nullable String gone;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (Stream.of(vm, hostOff, gone).filter(Objects::nonNull).count() != 1) {
      throw new BadInput("Give one of VM, --host-off HOST and --gone VM.");
    } else if (anyway && gone != null) {
      throw new BadInput("--anyway goes only with --host-off or a VM.");
    } else if (vm != null) {
      command.setResolveVm(vm).setAnyway(anyway);
    } else if (hostOff != null) {
      command.setResolveHostOff(hostOff).setAnyway(anyway);
    } else if (gone != null) {
      command.setResolveGone(gone);
    }
  }
}
