package waves.cli.install;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Role;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.WholeFile;

/** The folder from which a machine's services read their settings: {@code /etc/waves}. */
record MachineFolder(Path path) {
  static final MachineFolder SERVICES = new MachineFolder(Path.of("/etc/waves"));
  private static final Path CREDENTIALS = Path.of("credentials");

  /** A cluster file as it is written on each machine. */
  static String clusterText(List<ClusterFile.Scheduler> schedulers) {
    return Json.pretty(new ClusterFile(schedulers, CREDENTIALS).toJson()) + "\n";
  }

  static String authority(ClusterFile cluster) throws IOException {
    return Files.readString(cluster.credentials().resolve(Credentials.AUTHORITY_FILE));
  }

  Path clusterFile() {
    return path.resolve("cluster.json");
  }

  Path credentials() {
    return path.resolve(CREDENTIALS);
  }

  /** Refuses a folder that cannot be written, or whose files are of another cluster. */
  void requireOpenTo(String authority) throws IOException {
    if (!Files.isWritable(Files.createDirectories(path))) {
      throw new BadInput(path + " cannot be written. Run this as root.");
    }
    Path trusted = credentials().resolve(Credentials.AUTHORITY_FILE);
    if (Files.exists(trusted) && !Files.readString(trusted).equals(authority)) {
      throw new BadInput(path + " belongs to another cluster. To leave that one, move it away.");
    }
  }

  void writeCluster(String cluster, String authority) throws IOException {
    requireOpenTo(authority);
    write(Files.createDirectories(credentials()).resolve(Credentials.AUTHORITY_FILE), authority);
    write(clusterFile(), cluster);
  }

  /** The scheduler as which this machine has joined. */
  Optional<String> schedulerId() throws IOException {
    return setting(Role.SCHEDULER, "ID");
  }

  /** A variable of a service's environment file. */
  Optional<String> setting(Role role, String name) throws IOException {
    return lines(role).reversed().stream()
        .filter(line -> line.startsWith(name + "="))
        .map(line -> line.substring(name.length() + 1).strip())
        .map(value -> value.replaceFirst("^([\"'])(.*)\\1$", "$2").replaceAll("\\\\(.)", "$1"))
        .findFirst();
  }

  ServiceOptions options(Role role) throws IOException {
    return ServiceOptions.parse(setting(role, "OPTIONS").orElse(""));
  }

  /** Sets variables in a service's environment file, and keeps its other lines. */
  void set(Role role, Map<String, String> settings) throws IOException {
    List<String> lines = new ArrayList<>(lines(role));
    settings.forEach((name, value) -> {
      lines.removeIf(line -> line.startsWith(name + "="));
      lines.add(name + "=\"" + value.replaceAll("[\"\\\\$`]", "\\\\$0") + "\"");
    });
    write(environment(role), String.join("\n", lines) + "\n");
  }

  private List<String> lines(Role role) throws IOException {
    return Files.exists(environment(role)) ? Files.readAllLines(environment(role)) : List.of();
  }

  private Path environment(Role role) {
    return path.resolve(role.word() + ".env");
  }

  private static void write(Path file, String text) throws IOException {
    WholeFile.write(file, partial -> Files.writeString(partial, text));
  }
}
