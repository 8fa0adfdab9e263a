package waves.cli.steer;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.MoveVms;
import waves.scheduler.api.ApiClient;

@Command(name = "move", description = "Move VMs to the other hall.")
final class MoveCommand extends SteeringCommand {
  @Parameters(
      paramLabel = "VM",
      arity = "1..*",
      description = "A VM. Its declared group goes with it.")
  List<String> vms = List.of();

  @Option(names = "--first", description = "Ahead of all that waits.")
  boolean first;

  @Option(names = "--back", description = "Back to the hall that is being emptied.")
  boolean back;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setMove(MoveVms.newBuilder().addAllVms(vms).setFirst(first).setBack(back));
  }
}
