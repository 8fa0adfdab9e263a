package waves.cli.steer;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.Leave;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(
    name = "leave",
    description =
        "Leave shut-off VMs where they are, so that their host can be empty and its rack safe."
            + " They cannot be started while it is down.")
final class LeaveCommand extends SteeringCommand {
  @Parameters(paramLabel = "VM", arity = "0..*", description = "A VM that is shut off.")
  List<String> vms = List.of();

  @Option(
      names = "--host",
      paramLabel = "HOST",
      split = ",",
      description = "Every VM that is now shut off on this host.")
  List<String> hosts = List.of();

  @Option(names = "--undo", description = "Let them keep their host from being empty again.")
  boolean undo;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (vms.isEmpty() && hosts.isEmpty()) {
      throw new BadInput("Name the shut-off VMs to leave, or their hosts with --host.");
    }
    command.setLeave(Leave.newBuilder().addAllVms(vms).addAllHosts(hosts).setUndo(undo));
  }
}
