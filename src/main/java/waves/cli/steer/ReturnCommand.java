package waves.cli.steer;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.AcceptUnknown;
import waves.cli.common.Exit;
import waves.cli.common.Watch;
import waves.cli.common.When;
import waves.cli.status.DrainsCommand;
import waves.cli.status.StatusCommand;
import waves.cli.status.SteeringCommand;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.Command.Builder;
import waves.control.proto.Evacuate;
import waves.planner.work.Goal;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Status;
import waves.site.BadInput;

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

  @Option(
      names = "--drain",
      paramLabel = "NAME",
      description =
          "End this drain of a hall or of racks, and bring its VMs back. Default: the last drain of"
              + " a whole hall, if no evacuation was asked for.")
  @Nullable String drain;

  @Option(names = "--watch", description = "Then show the progress until the return is over.")
  boolean watch;

  private @Nullable String undone;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    output.oneLine = watch;
    undone = drainToUndo(client);
    int status = super.run(client);
    if (status != Exit.OK || !watch) {
      return status;
    }
    var follower = new Watch(spec.commandLine().getOut(), output.json);
    return undone == null
        ? follower.follow(() -> StatusCommand.frame(client.status(), new AcceptUnknown()))
        : DrainsCommand.follow(follower, client, NamedRequests.returnOf(undone));
  }

  /** The drain whose VMs are to return, or null for the evacuation's. */
  private @Nullable String drainToUndo(ApiClient client) throws IOException {
    if (drain != null) {
      return drain.equals(Goal.EVACUATION) ? null : drain;
    }
    Status status = client.status();
    List<DrainStatus> drains = client.drains();
    Set<String> names = drains.stream().map(DrainStatus::name).collect(toSet());
    return status.acknowledgedEpochMs() != null
        ? null
        : drains.reversed().stream()
            .filter(one -> one.hall() != null && !one.toHalls().isEmpty())
            // Once a drain of the evacuation's own hall has ended, the halls can be swapped as
            // usual.
            .filter(one ->
                one.state() != DrainStatus.State.ENDED
                    || !status.fromHall().equals(one.hall())
                    || names.contains(NamedRequests.returnOf(one.name())))
            .map(DrainStatus::name)
            .findFirst()
            .orElse(null);
  }

  @Override
  public void ask(Builder command, ApiClient client) throws IOException {
    if (undone instanceof String name) {
      if (start != null || allowStaging) {
        throw new BadInput(
            "The return of drain %s begins at once, and takes neither --start nor --allow-staging. Leave them out."
                .formatted(name));
      }
      command.getSteerDrainBuilder().setName(name).setEnd(true).setSendBack(true);
      return;
    }
    Evacuate.Builder request =
        command.getEvacuateBuilder().setBack(true).setAnyway(anyway).setAllowStaging(allowStaging);
    if (start != null) {
      request.setStartEpochMs(When.epochMs(start));
    }
  }
}
