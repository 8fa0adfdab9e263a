package waves.cli.status;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.common.Watch;
import waves.cli.common.When;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;

@Command(name = "drains", description = "List the drains, with their progress and their hosts.")
public final class DrainsCommand extends ClientCommand {
  @Override
  public int run(ApiClient client) throws IOException {
    List<DrainStatus> drains = client.drains();
    print(
        drains,
        out -> {
          drains.forEach(drain -> describe(drain, out));
          if (drains.isEmpty()) {
            out.println("There is no drain. To begin one, run: waves drain --host HOST");
          }
        });
    return Exit.OK;
  }

  public static void describe(DrainStatus drain, PrintWriter out) {
    out.println(line(drain));
    if (!drain.hosts().isEmpty()) {
      out.println("    " + drain.hostWords());
    }
    List<String> reasons =
        drain.hosts().stream()
            .map(DrainStatus.DrainedHost::reason)
            .filter(Objects::nonNull)
            .toList();
    if (drain.reason() != null) {
      out.println("    " + drain.reason());
    } else if (!reasons.isEmpty()) {
      out.println("    " + StatusText.names(reasons));
    }
  }

  /** Its state and its counts. */
  public static String progress(DrainStatus drain) {
    String blocked = drain.blocked() > 0 ? ", %,d of them BLOCKED".formatted(drain.blocked()) : "";
    return "%s: %s; %,d moved, %,d left%s"
            .formatted(drain.name(), drain.stateWords(), drain.moved(), drain.left(), blocked)
        + (drain.givenUp() > 0 ? ", %,d given up".formatted(drain.givenUp()) : "")
        + (drain.lost() > 0 ? ", %,d LOST".formatted(drain.lost()) : "");
  }

  static String line(DrainStatus drain) {
    return progress(drain)
        + time("forecast", drain.forecastEpochMs())
        + time("deadline", drain.deadlineEpochMs());
  }

  private static String time(String label, @Nullable Long epochMs) {
    return epochMs == null
        ? ""
        : "; " + label + " " + When.words(epochMs, System.currentTimeMillis());
  }

  /**
   * Gives a command that opens a request with a name, and follows that request until it is over.
   */
  public static int sendAndFollow(SteeringCommand command, ApiClient client)
      throws IOException, InterruptedException {
    command.output.oneLine = true;
    Ack ack = command.send(client);
    command.print(ack, out -> SteeringCommand.describe(ack, out));
    return !ack.accepted() || ack.vms() == 0
        ? SteeringCommand.exitStatus(ack)
        : new Watch(command.spec.commandLine().getOut(), command.output.json)
            .follow(() -> frameOf(client, ack.request(), ack.epochMs()));
  }

  /** Follows the request that has this name now, whichever takes the name later. */
  public static int follow(Watch watch, ApiClient client, String name)
      throws IOException, InterruptedException {
    DrainStatus first = client.drain(name);
    return watch.follow(() -> frameOf(client, first.id(), first.askedEpochMs()));
  }

  private static Watch.Frame frameOf(ApiClient client, long id, long askedEpochMs)
      throws IOException {
    return frame(
        client.drains().reversed().stream()
            .filter(one -> one.is(id, askedEpochMs))
            .findFirst()
            .orElseThrow(() ->
                new UncheckedIOException(
                    new IOException(
                        "The cluster no longer lists this request, so its outcome is not known."
                            + " A later request has replaced it, or a restore has lost it."
                            + " See `waves why VM`."))));
  }

  private static Watch.Frame frame(DrainStatus drain) {
    boolean over =
        drain.state() == DrainStatus.State.DONE || drain.state() == DrainStatus.State.ENDED;
    return frame(drain, over);
  }

  public static Watch.Frame frame(DrainStatus drain, boolean over) {
    Watch.Ending ending =
        drain.late() || drain.reason() != null ? Watch.Ending.BADLY : Watch.Ending.WELL;
    return new Watch.Frame(
        drain,
        out -> describe(drain, out),
        progress(drain) + (drain.hosts().isEmpty() ? "" : "; " + drain.hostWords()),
        over ? ending : Watch.Ending.NOT_YET);
  }
}
