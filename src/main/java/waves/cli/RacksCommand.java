package waves.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.HostStatus;
import waves.site.BadInput;

@Command(
    name = "racks",
    description = "List the racks of the hall, and which are safe to power off.")
final class RacksCommand extends ClientCommand {
  record Rack(String rack, HostStatus.State state, List<HostStatus> hosts) {}

  @Override
  int run(ApiClient client) throws IOException {
    String hall = client.status().fromHall();
    if (hall.isEmpty()) {
      throw new BadInput("The cluster knows no racks yet. Run: waves survey SITE");
    }
    List<Rack> racks =
        client.hosts().stream()
            .filter(host -> host.hall().equals(hall))
            .collect(groupingBy(HostStatus::rack, TreeMap::new, toList()))
            .entrySet()
            .stream()
            .map(rack ->
                new Rack(rack.getKey(), HostStatus.ofRack(rack.getValue()), rack.getValue()))
            .toList();
    int width = racks.stream().mapToInt(rack -> rack.rack().length()).reduce(1, Math::max);
    print(
        racks,
        out ->
            racks.forEach(rack -> out.printf("%-" + width + "s  %s%n", rack.rack(), words(rack))));
    return Exit.OK;
  }

  private static String words(Rack rack) {
    if (rack.state() == HostStatus.State.EMPTY) {
      return "safe to power off";
    }
    List<String> inTheWay =
        rack.hosts().stream()
            .filter(host -> !host.state().safe())
            .map(RacksCommand::words)
            .toList();
    return rack.state().name().toLowerCase(Locale.ROOT) + ": " + StatusText.names(inTheWay);
  }

  private static String words(HostStatus host) {
    Integer guests = host.guests();
    if (host.state() == HostStatus.State.UNKNOWN) {
      return host.host() + " does not answer";
    }
    int held = Math.max(guests == null ? 0 : guests, host.vms());
    return host.host() + (held > 0 ? " holds " + held : " is finishing a move");
  }
}
