package waves.agent.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a host knows of Ceph. A disk names only its cluster's monitors, though its data is on every
 * host that runs an OSD.
 *
 * @param root holds {@code etc} and {@code proc}
 */
record Ceph(Path root) {
  private static final Pattern MONITORS = Pattern.compile("(?m)^\\s*mon[ _]host\\s*=([^#\\n]*)");
  private static final Pattern MONITOR = Pattern.compile("\\[[\\p{XDigit}:]+]|[\\w.-]+");

  /** The far end of a line of {@code /proc/net/tcp}, if that is at a monitor's port. */
  private static final Pattern TO_MONITOR =
      Pattern.compile("(?m)^\\s*\\d+: \\S+ (\\p{XDigit}+):(?:0CE4|1A85) 01 ");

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

  /** The addresses of the monitors of each cluster for which this host runs an OSD. */
  Set<String> monitorsOfOwnOsds() throws IOException {
    Set<String> monitors = new TreeSet<>();
    for (Path process : MoreFiles.listFiles(root.resolve("proc"))) {
      if (process.getFileName().toString().matches("\\d+")
          && read(process.resolve("comm")).strip().matches("(ceph|crimson)-osd")) {
        String tables = read(process.resolve("net/tcp")) + read(process.resolve("net/tcp6"));
        for (MatchResult found : TO_MONITOR.matcher(tables).results().toList()) {
          monitors.add(Machine.text(address(found.group(1))));
        }
        break;
      }
    }
    return monitors;
  }

  /** The kernel prints each four bytes as a number in the machine's own order. */
  private static InetAddress address(String hex) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(hex.length() / 2).order(ByteOrder.nativeOrder());
    while (bytes.hasRemaining()) {
      bytes.putInt(HexFormat.fromHexDigits(hex, 2 * bytes.position(), 2 * bytes.position() + 8));
    }
    return InetAddress.getByAddress(bytes.array());
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException processEnded) {
      return "";
    }
  }
}
