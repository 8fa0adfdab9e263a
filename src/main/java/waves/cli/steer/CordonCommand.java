package waves.cli.steer;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.Cordon;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(name = "cordon", description = "Send no more VMs to a host.")
final class CordonCommand extends SteeringCommand {
  @Parameters(index = "0", arity = "0..1", paramLabel = "HOST", description = "The host.")
  String host = "";

  @Option(
      names = "--hall",
      paramLabel = "HALL",
      description =
          "With --undo and no host: open the hall's hosts that an evacuation has left closed."
              + " Cordons stay.")
  String hall = "";

  @Option(names = "--undo", description = "Let it take VMs again.")
  boolean undo;

  @Override
  public void ask(Builder command, ApiClient client) {
    if (host.isEmpty() == hall.isEmpty() || (!hall.isEmpty() && !undo)) {
      throw new BadInput("Name one HOST, or else give --undo --hall HALL.");
    }
    command.setCordon(Cordon.newBuilder().setHost(host).setHall(hall).setCordoned(!undo));
  }
}
