package waves.agent.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a host's own files and processes say about Ceph. What a cluster says of itself is in {@link
 * waves.agent.ceph.ClusterMap}.
 *
 * @param root holds {@code etc} and {@code proc}
 */
record Ceph(Path root) {
  private static final Pattern MONITORS = Pattern.compile("(?m)^\\s*mon[ _]host\\s*=([^#\\n]*)");
  private static final Pattern MONITOR = Pattern.compile("\\[[\\p{XDigit}:]+]|[\\w.-]+");

  /** Both ends of a line of {@code /proc/net/tcp}, if the far one is at a monitor's port. */
  private static final Pattern TO_MONITOR =
      Pattern.compile("(?m)^\\s*\\d+: (\\p{XDigit}+):\\S+ (\\p{XDigit}+):(?:0CE4|1A85) 01 ");

  /** The monitors in a configuration file, or in the usual one if that is empty. */
  List<String> monitors(String config) throws IOException {
    Path file = config.isEmpty() ? root.resolve("etc/ceph/ceph.conf") : RealPath.parse(config);
    Matcher line = MONITORS.matcher(Files.readString(file, ISO_8859_1));
    String hosts = line.find() ? line.group(1).replaceAll("v[12]:|/\\d+", "") : "";
    return MONITOR
        .matcher(hosts)
        .results()
        .map(MatchResult::group)
        .filter(word -> !word.matches("\\d+"))
        .distinct()
        .toList();
  }

  /**
   * If this host runs a Ceph daemon: by each monitor that it is connected to, the host's own
   * address. The monitor's clients then depend on this host at once, though their agents have yet
   * to read the new daemon in the cluster's maps, or cannot read those.
   */
  SetMultimap<String, String> ownDaemons() throws IOException {
    SetMultimap<String, String> byMonitor = TreeMultimap.create();
    var processes = new KernelProcesses(root.resolve("proc"));
    if (processes.named("ceph-(osd|mon|mds)|crimson-osd").findAny().orElse(null)
        instanceof Path daemon) {
      String tables =
          KernelProcesses.read(daemon.resolve("net/tcp"))
              + KernelProcesses.read(daemon.resolve("net/tcp6"));
      for (MatchResult found : TO_MONITOR.matcher(tables).results().toList()) {
        byMonitor.put(Machine.text(address(found.group(2))), Machine.text(address(found.group(1))));
      }
    }
    return byMonitor;
  }

  /** The kernel prints each four bytes as a number in the machine's own order. */
  private static InetAddress address(String hex) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(hex.length() / 2).order(ByteOrder.nativeOrder());
    while (bytes.hasRemaining()) {
      bytes.putInt(HexFormat.fromHexDigits(hex, 2 * bytes.position(), 2 * bytes.position() + 8));
    }
    return InetAddress.getByAddress(bytes.array());
  }
}
