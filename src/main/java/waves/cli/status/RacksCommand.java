package waves.cli.status;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.control.ledger.PowerOff;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.site.BadInput;

@Command(
    name = "racks",
    description = "List the racks of the hall being emptied, and which are safe to power off.")
final class RacksCommand extends ClientCommand {
  @Override
  public int run(ApiClient client) throws IOException {
    List<RackStatus> racks =
        client.racks().stream().sorted(Comparator.comparing(RackStatus::rack)).toList();
    if (racks.isEmpty()) {
      throw new BadInput(
          "The cluster knows no racks to evacuate yet. Run: waves survey SITE. For drained hosts,"
              + " see: waves drains");
    }
    int width = racks.stream().mapToInt(rack -> rack.rack().length()).reduce(1, Math::max);
    print(
        racks,
        out -> {
          // Both halls may use the same rack names, and `return` swaps the halls.
          out.printf("In %s:%n", racks.getFirst().hosts().getFirst().hall());
          racks.forEach(rack ->
              out.printf("%-" + width + "s  %s%n", rack.rack(), words(rack) + shutOff(rack)));
        });
    return Exit.OK;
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
