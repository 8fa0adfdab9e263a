package waves.cli.install;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.cli.servers.AgentCommand;
import waves.cli.servers.SchedulerCommand;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Keys;
import waves.net.Role;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.JoinToken;
import waves.site.BadInput;

@Command(
    name = "join",
    header = "Make this machine a host or a scheduler of a cluster, and start its service.",
    description =
        "A host makes its own key, which never leaves it. It is safe to repeat, and then keeps the"
            + " settings that you do not give again. A host that has joined may leave out the"
            + " invitation.",
    sortOptions = false)
final class JoinCommand implements Callable<Integer> {
  private static final int STREAM_PORT = 7410;
  private static final List<String> OPTIONS_OF_A_HOST =
      List.of("--hall", "--rack", "--hypervisor", "--disks", "--store", "--listen");

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "INVITATION",
      description = "What `waves invite` made: a token, a file, or - for standard input.")
  @Nullable String invitation;

  @Parameters(
      index = "1..*",
      paramLabel = "OPTION",
      description = "After --, more options for `waves agent` or `waves scheduler`.")
  List<String> more = List.of();

  @Option(names = "--hall", paramLabel = "NAME", description = "The hall that this host is in.")
  @Nullable String hall;

  @Option(names = "--rack", paramLabel = "NAME", description = "The rack that this host is in.")
  @Nullable String rack;

  @Option(names = "--host", paramLabel = "NAME", description = "Default: this machine's name.")
  @Nullable String host;

  @Mixin HypervisorOptions hypervisor;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS:PORT",
      description =
          "Where to take streams. Default: port 7410 of the address towards the schedulers.")
  @Nullable String listen;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Write the files here and not to /etc/waves, and start nothing.")
  @Nullable Path out;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try the schedulers. Default: ${DEFAULT-VALUE}.")
  String timeout;

  @Option(
      names = "--print-key",
      description =
          "Only make this host's key, and print it for `waves invite --host`. That token is then of"
              + " no use on another machine.")
  boolean printKey;

  @Mixin Output output;

  @Spec CommandSpec spec;

  private @Nullable Path newDiskFolder;

  record Applicant(String invite) {}

  record Member(String identity, String folder, boolean started) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    var folder = out == null ? MachineFolder.SERVICES : new MachineFolder(out);
    if (invitation != null && invitation.startsWith("--")) {
      // With no invitation, the first word after -- has taken its place.
      more = Stream.concat(Stream.of(invitation), more.stream()).toList();
      invitation = null;
    }
    if (printKey && invitation == null) {
      String bound = JoinToken.boundTo(hostName(folder), Keys.kept(newKeyFile(folder)).getPublic());
      output.print(new Applicant(bound), words -> words.println(bound));
      return Exit.OK;
    } else if (printKey || (invitation == null && folder.setting(Role.AGENT, "HOST").isEmpty())) {
      throw new BadInput(
          !printKey && folder.schedulerId().isPresent()
              ? "This machine is a scheduler. To change its options, edit OPTIONS in %s, and restart its service."
                  .formatted(folder.path().resolve("scheduler.env"))
              : "Give either an INVITATION from `waves invite`, or --print-key.");
    }
    Path starter =
        Path.of(System.getProperty("java.class.path")).resolveSibling("lib/start-service");
    if (out == null && !Files.isExecutable(starter)) {
      throw new BadInput("Services run from the package or the archive. From a clone, give --out.");
    }
    String text = invitation == null ? null : read(invitation);
    Identity joined;
    if (text == null) {
      joined = changeSettings(folder);
    } else if (text.startsWith("{")) {
      SchedulerKeys keys = SchedulerKeys.parse(text);
      refuseOptionsOfAHost();
      Map<String, String> options =
          options(
              folder.options(Role.SCHEDULER),
              new SchedulerCommand(),
              "--id=x",
              "--cluster=x",
              "--data=x",
              "--runtime=x");
      keys.writeTo(folder);
      folder.set(Role.SCHEDULER, options);
      joined = Identity.scheduler(keys.id());
    } else {
      joined = joinAsHost(text, folder);
    }
    if (out == null) {
      var start = new ProcessBuilder(starter.toString(), joined.role().word()).inheritIO();
      if (newDiskFolder != null) {
        start.command().add(newDiskFolder.toString());
      }
      if (start.start().waitFor() != 0) {
        throw new IOException(
            "The files are in %s, but the service did not start.".formatted(folder.path()));
      }
    }
    output.print(
        new Member(joined.toString(), folder.path().toString(), out == null),
        words -> words.printf("Joined as %s. Its settings are in %s.%n", joined, folder.path()));
    return Exit.OK;
  }

  private void refuseOptionsOfAHost() {
    for (String option : OPTIONS_OF_A_HOST) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new BadInput(
            "%s is for a host, and this invitation is a scheduler's. To say where a scheduler stands, give it a hall and a rack in the cluster file."
                .formatted(option));
      }
    }
  }

  /** A token that was mailed or pasted may have been wrapped, or saved with a byte order mark. */
  private static String read(String invitation) throws IOException {
    String text;
    if (invitation.equals("-")) {
      text = decode(System.in.readAllBytes());
    } else {
      text =
          new File(invitation).exists()
              ? decode(Files.readAllBytes(Path.of(invitation)))
              : invitation;
    }
    text = text.replace("\ufeff", "").strip();
    return text.startsWith("{") ? text : text.replaceAll("[\\s\\h]", "");
  }

  /** Windows PowerShell saves what it redirects as UTF-16, with a byte order mark. */
  private static String decode(byte[] text) {
    return new String(text, text.length > 0 && (text[0] & 0xfe) == 0xfe ? UTF_16 : UTF_8);
  }

  private Identity joinAsHost(String signed, MachineFolder folder) throws IOException {
    JoinToken token;
    SSLContext tls;
    try {
      token = JoinToken.read(signed);
      tls = Credentials.anonymous(token.authority());
    } catch (GeneralSecurityException e) {
      throw new BadInput("This is not a whole token from `waves invite`, nor a file with one.", e);
    }
    folder.requireOpenTo(token.authority());
    ClusterFile cluster = ClusterFile.parse(token.cluster().getBytes(UTF_8), folder.clusterFile());
    String name = hostName(folder);
    Map<String, String> settings = checkedSettings(name, cluster, folder);

    Identity agent = Identity.agent(name);
    Path file = agent.file(folder.credentials());
    // The cluster may log the key though its answer is lost, and then takes no other.
    Path offered = newKeyFile(folder);
    boolean offeredBefore = Files.exists(offered);
    KeyPair made = Keys.kept(offered);
    String key = Base64.getEncoder().encodeToString(made.getPublic().getEncoded());
    Keys.Held held = Keys.certifiedIn(file).orElse(null);
    var request =
        new JoinToken.JoinRequest(signed, name, key, held == null ? null : held.certificates());
    try (var client = new ApiClient(cluster, tls, ClusterOptions.patience(timeout))) {
      String certificates = client.join(request).certificates();
      boolean isNew = Keys.certified(certificates).equals(made.getPublic());
      folder.writeCluster(token.cluster(), token.authority());
      Keys.write(file, certificates, isNew || held == null ? made.getPrivate() : held.key());
    } catch (ApiClient.Refused e) {
      if (!offeredBefore) {
        Files.delete(offered);
      }
      throw e;
    } catch (GeneralSecurityException e) {
      throw new IOException("The scheduler's answer holds no certificate.", e);
    }
    Files.delete(offered);
    folder.set(Role.AGENT, settings);
    return agent;
  }

  /** A host that has joined needs no invitation to change how its agent runs. */
  private Identity changeSettings(MachineFolder folder) throws IOException {
    String name = folder.setting(Role.AGENT, "HOST").orElseThrow();
    if (!name.equals(hostName(folder))) {
      throw new BadInput(
          "This host has joined as %s. For another name, give an INVITATION from `waves invite`."
              .formatted(name));
    }
    folder.set(
        Role.AGENT, checkedSettings(name, ClusterOptions.read(folder.clusterFile()), folder));
    return Identity.agent(name);
  }

  private Map<String, String> checkedSettings(
      String name, ClusterFile cluster, MachineFolder folder) throws IOException {
    try {
      return settings(name, cluster, folder);
    } catch (IllegalArgumentException e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    }
  }

  /** The variables that change: those that were given, and defaults for those that are missing. */
  private Map<String, String> settings(String name, ClusterFile cluster, MachineFolder folder)
      throws IOException {
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("HOST", name);
    var driven = hypervisor.choose(folder.setting(Role.AGENT, "HYPERVISOR").map(URI::create));
    settings.put("HYPERVISOR", driven.uri().toString());
    newDiskFolder = driven.newDiskFolder();
    settings.put("LISTEN", listenAddress(cluster, folder));
    settings.putAll(
        options(
            folder.options(Role.AGENT),
            new AgentCommand(),
            "--host=x",
            "--cluster=x",
            "--hypervisor=x",
            "--listen=x"));
    if (hall != null) {
      settings.put("WAVES_HALL", hall);
    }
    if (rack != null) {
      settings.put("WAVES_RACK", rack);
    }
    return settings;
  }

  /** The variable for the further options, once the service's own command has accepted them. */
  private Map<String, String> options(ServiceOptions earlier, Object service, String... ofItsUnit) {
    if (more.isEmpty()) {
      return Map.of();
    }
    ServiceOptions all = earlier.with(more);
    try {
      new CommandLine(service)
          .setExpandAtFiles(false)
          .parseArgs(
              Stream.concat(Stream.of(ofItsUnit), all.words().stream()).toArray(String[]::new));
    } catch (ParameterException e) {
      throw new BadInput("After --: " + e.getMessage(), e);
    }
    return Map.of("OPTIONS", all.text());
  }

  private String hostName(MachineFolder folder) throws IOException {
    return host != null ? host : folder.setting(Role.AGENT, "HOST").orElse(machineName());
  }

  private static Path newKeyFile(MachineFolder folder) {
    return folder.path().resolve("joining.key");
  }

  private static String machineName() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
  }

  private String listenAddress(ClusterFile cluster, MachineFolder folder) throws IOException {
    if (listen != null) {
      return Address.parse(listen).toString();
    }
    Optional<String> earlier = folder.setting(Role.AGENT, "LISTEN");
    Optional<String> usual =
        cluster.schedulers().stream()
            .flatMap(scheduler -> addressTowards(scheduler.agent()).stream())
            .findFirst();
    if (more.stream().anyMatch(word -> word.startsWith("--advertise"))) {
      return earlier.filter(_ -> !earlier.equals(usual)).orElse("0.0.0.0:" + STREAM_PORT);
    }
    return earlier
        .or(() -> usual)
        .orElseThrow(() ->
            new IOException(
                "This machine has no route to any scheduler, or cannot look their names up."));
  }

  /** Connecting a datagram socket only consults the routes, and sends nothing. */
  private static Optional<String> addressTowards(Address scheduler) {
    try (var socket = new DatagramSocket()) {
      socket.connect(scheduler.resolve());
      return Optional.of(
          new Address(socket.getLocalAddress().getHostAddress(), STREAM_PORT).toString());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
