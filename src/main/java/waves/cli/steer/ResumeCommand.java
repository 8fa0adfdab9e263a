package waves.cli.steer;

import picocli.CommandLine.Command;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;

@Command(name = "resume", description = "Carry on after a pause.")
final class ResumeCommand extends SteeringCommand {

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setSetPaused(false);
  }
}
