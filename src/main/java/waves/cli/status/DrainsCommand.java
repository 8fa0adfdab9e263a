package waves.cli.status;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.common.When;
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
}
