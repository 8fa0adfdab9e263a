package waves.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.control.proto.Command;
import waves.lab.client.ByHand;
import waves.lab.cluster.RunFolder;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Role;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Status;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Times;

/** How a command reaches a cluster, and in whose name. */
public final class ClusterOptions {
  public static final String FILE_FROM_ENVIRONMENT = "${env:WAVES_CLUSTER}";
  public static final String FILE_HELP = "The cluster file. Default: WAVES_CLUSTER.";

  /** Thirty years, which still fits a count of nanoseconds. */
  private static final double FOR_EVER_S = 1e9;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      defaultValue = FILE_FROM_ENVIRONMENT,
      description = FILE_HELP)
  public @Nullable Path file;

  @Option(
      names = "--as",
      paramLabel = "ROLE:NAME",
      defaultValue = "${env:WAVES_AS}",
      description =
          "The certificate to show. Default: WAVES_AS, else your login's, else the only one.")
  @Nullable String as;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to look for a leader. Default: ${DEFAULT-VALUE}.")
  String timeout;

  public ApiClient connect() throws IOException {
    // Readies the JSON library, which takes as long as the certificates and the handshake.
    new Ahead<>(() -> Json.MAPPER.readerFor(Status.class));
    ClusterFile cluster = cluster();
    return new ApiClient(cluster, credentials(cluster), patience(timeout));
  }

  public static Duration patience(String timeout) {
    return Duration.ofMillis(Math.round(Math.min(Times.seconds(timeout), FOR_EVER_S) * 1000));
  }

  public ClusterFile cluster() {
    if (file == null) {
      throw new BadInput("Name the cluster's file with --cluster FILE, or in WAVES_CLUSTER.");
    }
    return read(file);
  }

  /** The lab whose cluster this is, if its audit can be told what is asked of it. */
  @Nullable RunFolder lab() {
    Path folder = file == null ? null : file.toAbsolutePath().getParent();
    RunFolder lab = folder == null ? null : new RunFolder(folder);
    return lab != null && lab.isLab() && Files.isWritable(lab.path()) ? lab : null;
  }

  public static ClusterFile read(Path file) {
    try {
      return ClusterFile.read(file);
    } catch (IOException e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    }
  }

  public Credentials credentials(ClusterFile cluster) {
    try {
      Path folder = cluster.credentials();
      return Credentials.load(folder, as == null ? user(folder) : Identity.parse(as));
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    }
  }

  private static Identity user(Path folder) throws IOException {
    List<Identity> operators = readable(folder, Role.OPERATOR);
    List<Identity> viewers = readable(folder, Role.VIEWER);
    for (Identity user : Stream.concat(operators.stream(), viewers.stream()).toList()) {
      if (user.name().equals(System.getProperty("user.name"))) {
        return user;
      }
    }
    List<Identity> users = operators.isEmpty() ? viewers : operators;
    if (users.isEmpty()) {
      throw new BadInput(folder + " has no operator's or viewer's certificate: see `waves certs`.");
    } else if (users.size() > 1) {
      throw new BadInput("Say who you are with --as: one of " + users + ".");
    }
    return users.getFirst();
  }

  private static List<Identity> readable(Path credentials, Role role) throws IOException {
    Path folder = credentials.resolve(role.word());
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(Files::isReadable)
          .map(path -> path.getFileName().toString())
          .filter(name -> name.endsWith(".pem"))
          .sorted()
          .map(name ->
              new Identity(role, URLDecoder.decode(name.replaceFirst("\\.pem$", ""), UTF_8)))
          .toList();
    }
  }

  /** Sends a command. A lab also notes it for its audit. */
  public Ack send(ApiClient client, Command.Builder command) throws IOException {
    RunFolder lab = lab();
    return lab == null ? client.command(command) : new ByHand(lab).send(client, command);
  }
}
