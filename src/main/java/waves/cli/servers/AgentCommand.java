package waves.cli.servers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.agent.Agent;
import waves.agent.AgentConfig;
import waves.agent.HealthChecks;
import waves.agent.HealthProbe;
import waves.agent.HookProgram;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.sflow.SflowCollector;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Exit;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.ProcessClock;
import waves.site.BadInput;

@Command(
    name = "agent",
    description = "Run one host's agent, which carries its migrations under the leader's leases.",
    sortOptions = false)
public sealed class AgentCommand implements Callable<Integer> permits LabAgentCommand {
  @Option(
      names = "--host",
      required = true,
      paramLabel = "NAME",
      description = "This host's name in hosts.csv.")
  String host;

  @Option(
      names = "--hall",
      paramLabel = "NAME",
      defaultValue = "${env:WAVES_HALL:-}",
      description = "Its hall, for `survey --write-site`. Default: WAVES_HALL.")
  String hall;

  @Option(
      names = "--rack",
      paramLabel = "NAME",
      defaultValue = "${env:WAVES_RACK:-}",
      description = "Its rack, likewise. Default: WAVES_RACK.")
  String rack;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      defaultValue = ClusterOptions.FILE_FROM_ENVIRONMENT,
      description = ClusterOptions.FILE_HELP)
  Path cluster;

  @Option(
      names = "--hypervisor",
      required = true,
      paramLabel = "URI",
      description =
          "This host's hypervisor: libvirt:SOCKET?folder=FOLDER, or qemu:FOLDER?start=PROGRAM.")
  URI hypervisor;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "ADDRESS:PORT",
      description = "Where to take migration streams.")
  String listen;

  @Option(
      names = "--advertise",
      paramLabel = "PATH=ADDRESS:PORT",
      description =
          "What a source dials to reach this host over a link or path, or over every other if PATH"
              + " is *. Default: the listening address.")
  Map<String, String> advertise = new LinkedHashMap<>();

  @Option(
      names = "--local-address",
      paramLabel = "ADDRESS",
      description = "The address to dial from. Default: the one that the routes pick.")
  @Nullable InetAddress localAddress;

  @Option(
      names = "--sflow",
      paramLabel = "ADDRESS:PORT",
      description = "Where to take sFlow from this host's virtual switch. Default: 127.0.0.1:6343.")
  @Nullable String sflow;

  @Option(
      names = "--on-resume",
      paramLabel = "PROGRAM",
      defaultValue = "${env:WAVES_ON_RESUME}",
      description =
          "Run PROGRAM VM HOST when a guest has resumed here after a move. It must be safe to"
              + " repeat. Default: WAVES_ON_RESUME.")
  @Nullable Path onResume;

  @Option(
      names = "--on-resume-timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "When to kill that program. Default: ${DEFAULT-VALUE}.")
  String onResumeTimeout;

  @Option(
      names = "--verify",
      paramLabel = "PROBE",
      description =
          "A stricter check of each guest that leaves than the default one: announcement, ping,"
              + " tcp:PORT, or the path of a program to run with VM HOST. May be repeated.")
  List<String> verify = List.of();

  @Option(
      names = "--verify-timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long a guest has to pass. Default: ${DEFAULT-VALUE}.")
  String verifyTimeout;

  @Option(
      names = "--allow-emulation",
      description =
          "Also migrate guests that run under software emulation, which can lose their writes to"
              + " memory. For trials only. WAVES_ALLOW_EMULATION=1 does the same.")
  boolean allowEmulation;

  @Option(
      names = "--check",
      description =
          "Check the options, the certificate and the port, then exit. It touches no guest.")
  boolean check;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Agent agent = open()) {
      collectFlows(agent);
      if (check) {
        agent.warmUp();
        return Exit.OK;
      }
      agent.run();
    }
    // After any other status its unit would start it again, and it would take the host back.
    throw new BadInput("another agent has taken over host " + host + "; run only one for it");
  }

  /** How many bytes one real byte stands for. */
  int scale() {
    return 1;
  }

  ProcessClock clock() {
    return ProcessClock.machine();
  }

  HypervisorDriver driver() {
    HypervisorDriver driver = HypervisorDriver.of(hypervisor);
    return allowEmulation ? driver.allowingEmulation() : driver;
  }

  /** Another collector may have the usual port, and moves need no samples. */
  private void collectFlows(Agent agent) {
    try {
      agent.collectFlows(sflow == null ? SflowCollector.USUAL : Address.parse(sflow));
    } catch (IOException | IllegalArgumentException e) {
      if (sflow != null) {
        throw new BadInput("--sflow %s: %s".formatted(sflow, e.getMessage()));
      }
      LoggerFactory.getLogger(Agent.class)
          .warn(
              "takes no flow samples; give another --sflow address={} cause=\"{}\"",
              SflowCollector.USUAL,
              e.getMessage());
    }
  }

  private Agent open() throws IOException {
    try {
      driver().check(hypervisor);
      Map<String, Address> advertised = new LinkedHashMap<>();
      advertise.forEach((link, address) -> advertised.put(link, Address.parse(address)));
      Duration limit = ClusterOptions.patience(verifyTimeout);
      return new Agent(
          new AgentConfig(
              host,
              hall,
              rack,
              ClusterFile.read(cluster),
              hypervisor,
              driver(),
              Address.parse(listen),
              advertised,
              localAddress,
              scale(),
              clock(),
              onResume == null
                  ? null
                  : new HookProgram(onResume, ClusterOptions.patience(onResumeTimeout)),
              new HealthChecks(
                  verify.stream().map(probe -> HealthProbe.parse(probe, limit)).toList(), limit)));
    } catch (IllegalArgumentException e) {
      throw new BadInput(String.valueOf(e.getMessage()));
    }
  }
}
