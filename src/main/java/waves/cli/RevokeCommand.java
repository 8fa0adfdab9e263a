package waves.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import waves.control.proto.Command.Builder;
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
  void ask(Builder command, ApiClient client) {
    command.setRevoke(identity);
  }
}
