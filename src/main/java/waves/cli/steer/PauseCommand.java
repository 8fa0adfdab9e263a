package waves.cli.steer;

import picocli.CommandLine.Command;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;

@Command(
    name = "pause",
    description = "Stop every evacuation, drain and preparation, and say what was stopped.")
final class PauseCommand extends SteeringCommand {

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setSetPaused(true);
  }
}
