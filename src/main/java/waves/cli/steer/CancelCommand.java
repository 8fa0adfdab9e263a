package waves.cli.steer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Cancel;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(name = "cancel", description = "Call off moves. What has crossed stays where it is.")
final class CancelCommand extends SteeringCommand {
  @Parameters(
      paramLabel = "VM",
      arity = "0..*",
      description = "A VM. Its declared group goes with it.")
  List<String> vms = List.of();

  @Option(names = "--group", paramLabel = "GROUP", description = "A declared group.")
  @Nullable String group;

  @Option(
      names = "--all",
      description = "The whole evacuation. It also pauses every drain of hosts.")
  boolean all;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (all == (!vms.isEmpty() || group != null)) {
      throw new BadInput("Say what to cancel: VMs or a --group, or else --all.");
    }
    Cancel.Builder cancel = Cancel.newBuilder().addAllVms(vms).setEverything(all);
    if (group != null) {
      cancel.addGroups(group);
    }
    command.setCancel(cancel);
  }
}
