package waves.cli.steer;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.Cordon;
import waves.scheduler.api.ApiClient;

@Command(name = "cordon", description = "Send no more VMs to a host.")
final class CordonCommand extends SteeringCommand {
  @Parameters(index = "0", paramLabel = "HOST", description = "The host.")
  String host;

  @Option(names = "--undo", description = "Let it take VMs again.")
  boolean undo;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setCordon(Cordon.newBuilder().setHost(host).setCordoned(!undo));
  }
}
