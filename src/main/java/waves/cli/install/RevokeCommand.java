package waves.cli.install;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import waves.cli.common.Exit;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.net.Identity;
import waves.net.Role;
import waves.scheduler.api.ApiClient;

@Command(
    name = "revoke",
    header = "Shut out a lost host, scheduler or user.",
    description =
        "The schedulers refuse every certificate and token that it has been given so far. To let it"
            + " in again, delete its file and run `waves certs`.")
final class RevokeCommand extends SteeringCommand {
  @Parameters(
      index = "0",
      paramLabel = "IDENTITY",
      description =
          "agent:HOST, operator:NAME, viewer:NAME, or scheduler:ID once it has been replaced.")
  String identity;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setRevoke(identity);
  }

  /** No name is refused, since no list has all who hold certificates. But a slip is no success. */
  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    int status = super.run(client);
    if (status != Exit.OK) {
      return status;
    }
    Identity given = Identity.parse(identity);
    List<Identity> known =
        new ArrayList<>(Identity.filedIn(cluster.cluster().credentials(), given.role()));
    if (given.role() == Role.AGENT) {
      client.hosts().forEach(host -> known.add(Identity.agent(host.host())));
    }
    for (Identity other : known) {
      if (other.name().equalsIgnoreCase(given.name()) && !known.contains(given)) {
        spec.commandLine()
            .getErr()
            .printf("But %s is another identity, and this does not revoke it.%n", other);
        return Exit.FAILED;
      }
    }
    return status;
  }
}
