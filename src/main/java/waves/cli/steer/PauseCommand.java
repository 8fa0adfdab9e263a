package waves.cli.steer;

import picocli.CommandLine.Command;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;

@Command(name = "pause", description = "Stop moving, but for groups that are already split.")
final class PauseCommand extends SteeringCommand {

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setSetPaused(true);
  }
}
