package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NEUTRON;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import waves.control.proto.Booking;
import waves.scheduler.logging.EventLog;

/**
 * Tells of the ports that were active before a move and are not afterwards. It holds no booking,
 * and nothing of it is logged, so a new leader watches only later landings.
 */
final class PortWatch {
  private static final Duration PERIOD = Duration.ofSeconds(30);

  private record Watched(Booking booking, Stopwatch sinceLook, String warning) {}

  private final CloudClient cloud;
  private final Ticker ticker;
  private final Map<String, Watched> byPort = new ConcurrentHashMap<>();

  PortWatch(CloudClient cloud, Ticker ticker) {
    this.cloud = cloud;
    this.ticker = ticker;
  }

  void landed(Booking booking, List<String> ports) {
    ports.forEach(
        port -> byPort.put(port, new Watched(booking, Stopwatch.createStarted(ticker), "")));
  }

  /** Looks at each port that is due. */
  List<String> warnings() {
    byPort.forEach((port, watched) -> {
      if (watched.sinceLook().elapsed().compareTo(PERIOD) >= 0) {
        String warning = look(port, watched.booking());
        if (warning.isEmpty()) {
          byPort.remove(port, watched);
        } else {
          byPort.replace(
              port,
              watched,
              new Watched(watched.booking(), Stopwatch.createStarted(ticker), warning));
          if (!warning.equals(watched.warning())) {
            EventLog.warn("cloud_port_down", "why", warning);
          }
        }
      }
    });
    List<String> all =
        byPort.values().stream()
            .map(Watched::warning)
            .filter(one -> !one.isEmpty())
            .sorted()
            .toList();
    return all.size() <= 1
        ? all
        : List.of(
            "%s; the leader's log names %,d more such ports"
                .formatted(all.getFirst(), all.size() - 1));
  }

  private String look(String port, Booking booking) {
    String start =
        "%s may be cut off since its move to %s: its port %s "
            .formatted(booking.getVm(), booking.getDestination(), port);
    try {
      JsonNode found = cloud.find(NEUTRON, "/v2.0/ports/" + port);
      return found != null
              && !found.at("/port/status").asText().equals("ACTIVE")
              && found.at("/port/admin_state_up").asBoolean()
              && found.at("/port/device_id").asText().equals(booking.getUuid())
              && Server.find(cloud, booking.getUuid()) instanceof Server server
              && server.running()
          ? start
              + "is %s in Neutron. See that host's network agent"
                  .formatted(found.at("/port/status").asText())
          : "";
    } catch (IOException e) {
      return start + "could not be checked, as " + e.getMessage();
    }
  }
}
