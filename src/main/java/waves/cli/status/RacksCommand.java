package waves.cli.status;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.control.ledger.PowerOff;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.site.BadInput;
import waves.site.Problems;
import waves.site.Shell;

@Command(
    name = "racks",
    description = "List the racks of each hall being emptied, and which are safe to power off.")
final class RacksCommand extends ClientCommand {
  @Option(
      names = "--hall",
      paramLabel = "HALL",
      description = "Only this hall. With --json, the default is the evacuation's.")
  @Nullable String hall;

  @Override
  public int run(ApiClient client) throws IOException {
    List<RackStatus> racks = sorted(hall == null ? client.racks() : client.racks(hall));
    if (racks.isEmpty()) {
      throw new BadInput(
          hall != null
              ? "Nothing is emptying %s. To begin, run: %s --to HALL"
                  .formatted(hall, Shell.option("waves drain --hall", hall))
              : "The cluster knows no racks to evacuate yet. Run: waves survey SITE. For drained"
                  + " hosts, see: waves drains");
    }
    Map<String, List<RackStatus>> byHall = new LinkedHashMap<>();
    byHall.put(
        racks.stream().flatMap(rack -> rack.hosts().stream()).findFirst().orElseThrow().hall(),
        racks);
    for (DrainStatus drain : hall == null ? client.drains() : List.<DrainStatus>of()) {
      if (drain.hall() instanceof String drained
          && drain.state() != DrainStatus.State.ENDED
          && !byHall.containsKey(drained)) {
        byHall.put(drained, sorted(client.racks(drained)));
      }
    }
    print(racks, out -> byHall.forEach((name, some) -> list(name, some, out)));
    return Exit.OK;
  }

  private static List<RackStatus> sorted(List<RackStatus> racks) {
    return racks.stream().sorted(Comparator.comparing(RackStatus::rack)).toList();
  }

  /** It names the hall, since halls may share rack names and {@code return} swaps the halls. */
  private static void list(String hall, List<RackStatus> racks, PrintWriter out) {
    int width = racks.stream().mapToInt(rack -> rack.rack().length()).reduce(1, Math::max);
    out.printf("In %s:%n", hall);
    racks.forEach(rack ->
        out.printf(
            "%-" + width + "s  %s%n", rack.rack(), words(rack) + schedulers(rack) + shutOff(rack)));
  }

  private static String schedulers(RackStatus rack) {
    return rack.schedulers().stream()
        .map(id -> "; it holds SCHEDULER " + Problems.quote(id))
        .collect(Collectors.joining());
  }

  private static String shutOff(RackStatus rack) {
    return rack.shutOff().isEmpty() ? "" : "; shut off there: " + String.join(", ", rack.shutOff());
  }

  private static String words(RackStatus rack) {
    if (!rack.hostsTakenOnWord().isEmpty()) {
      return "safe to power off, " + PowerOff.onWord(rack.hostsTakenOnWord());
    }
    return rack.state() == HostStatus.State.EMPTY
        ? "safe to power off"
        : rack.state().name().toLowerCase(Locale.ROOT) + ": " + StatusText.names(rack.reasons());
  }
}
