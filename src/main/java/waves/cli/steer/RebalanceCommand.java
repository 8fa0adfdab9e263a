package waves.cli.steer;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.status.DrainsCommand;
import waves.cli.status.DryRuns;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.ApiClient;

@Command(
    name = "rebalance",
    description = "Even out the hosts' memory and vCPUs within each hall, moving few bytes.")
final class RebalanceCommand extends SteeringCommand {
  @Option(
      names = "--hall",
      paramLabel = "HALL",
      description = "Only this hall. Default: each hall.")
  String hall = "";

  @Option(names = "--dry-run", description = "Show the moves and their time, and change nothing.")
  boolean dryRun;

  @Option(names = "--watch", description = "Follow it until it is over. Leaving changes nothing.")
  boolean watch;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    if (dryRun) {
      return DryRuns.show(this, client);
    }
    return watch ? DrainsCommand.sendAndFollow(this, client) : super.run(client);
  }

  @Override
  public void ask(Builder command, ApiClient client) {
    command.getRebalanceBuilder().setHall(hall);
  }
}
