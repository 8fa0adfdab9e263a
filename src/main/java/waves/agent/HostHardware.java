package waves.agent;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import waves.control.proto.HostDescription;
import waves.net.Address;
import waves.site.Units;

/** What this machine has to offer, as Linux describes it. */
final class HostHardware {
  private static final double MBPS = Units.GBPS / 1000;

  private HostHardware() {}

  static HostDescription describe(AgentConfig config) throws IOException {
    // The JVM's own figures are those of the agent's cores and control group.
    String total = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
    long threads =
        Files.readAllLines(Path.of("/proc/stat")).stream()
            .filter(line -> line.matches("cpu\\d.*"))
            .count();
    return HostDescription.newBuilder()
        .setHall(config.hall())
        .setRack(config.rack())
        .setMemoryBytes(Long.parseLong(total.replaceAll("\\D", "")) << 10)
        .setCores(threads)
        .setPortBytesPerS(slowestPortMbps(config) * MBPS)
        .build();
  }

  /** Of the ports at which it takes streams, or 0 if none of them tells its speed. */
  private static long slowestPortMbps(AgentConfig config) {
    return Stream.concat(Stream.of(config.listen()), config.advertised().values().stream())
        .mapToLong(HostHardware::portMbps)
        .filter(mbps -> mbps > 0)
        .min()
        .orElse(0);
  }

  private static long portMbps(Address address) {
    try {
      // A name is not looked up, since a stopped guest may be waiting for this agent to start.
      var port = NetworkInterface.getByInetAddress(InetAddress.ofLiteral(address.host()));
      return port == null
          ? 0
          : Long.parseLong(
              Files.readString(Path.of("/sys/class/net", port.getName(), "speed")).strip());
    } catch (IOException | IllegalArgumentException untold) {
      return 0;
    }
  }
}
