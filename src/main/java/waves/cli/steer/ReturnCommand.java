package waves.cli.steer;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.When;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.Evacuate;
import waves.scheduler.api.ApiClient;

@Command(
    name = "return",
    description =
        "Move the VMs that left the hall back to their own hosts, as an evacuation of its own. A"
            + " repeat is harmless.")
final class ReturnCommand extends SteeringCommand {
  @Option(names = "--start", paramLabel = "WHEN", description = "When to begin: " + When.FORMS)
  @Nullable String start;

  @Option(
      names = "--anyway",
      description = "Begin even if original hosts do not answer, or not all can move in time.")
  boolean anyway;

  @Option(
      names = "--allow-staging",
      description = "Let a declared group cross in several commits, if it must.")
  boolean allowStaging;

  @Override
  public void ask(Builder command, ApiClient client) throws IOException {
    Evacuate.Builder request =
        command.getEvacuateBuilder().setBack(true).setAnyway(anyway).setAllowStaging(allowStaging);
    if (start != null) {
      request.setStartEpochMs(When.epochMs(start));
    }
  }
}
