package waves.cli.steer;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.Exclude;
import waves.scheduler.api.ApiClient;

@Command(name = "exclude", description = "Leave VMs where they are, whatever is evacuated.")
final class ExcludeCommand extends SteeringCommand {
  @Parameters(
      paramLabel = "VM",
      arity = "1..*",
      description = "A VM. Its declared group goes with it.")
  List<String> vms = List.of();

  @Option(names = "--undo", description = "Let them move again.")
  boolean undo;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setExclude(Exclude.newBuilder().addAllVms(vms).setExcluded(!undo));
  }
}
