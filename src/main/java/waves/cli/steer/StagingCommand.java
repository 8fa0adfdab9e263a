package waves.cli.steer;

import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.SteeringCommand;
import waves.control.proto.AllowStaging;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;

@Command(
    name = "staging",
    description =
        "Let one declared group cross in several commits, which a long outage could leave split.")
final class StagingCommand extends SteeringCommand {
  static final class Which {
    @Parameters(index = "0", paramLabel = "GROUP", description = "The declared group.")
    String group = "";

    @Option(names = "--all", description = "Every group, as `evacuate --allow-staging` does.")
    boolean all;
  }

  @ArgGroup(multiplicity = "1")
  Which which = new Which();

  @Option(names = "--undo", description = "Take that leave back.")
  boolean undo;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setAllowStaging(
        AllowStaging.newBuilder().setGroup(which.group).setEverything(which.all).setAllowed(!undo));
  }
}
