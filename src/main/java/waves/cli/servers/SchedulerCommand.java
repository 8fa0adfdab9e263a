package waves.cli.servers;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import waves.cli.common.CloudOptions;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Exit;
import waves.control.ControlPlane;
import waves.control.Tuning;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;
import waves.planner.dispatch.WaveDispatcher;
import waves.scheduler.QueuedOutput;
import waves.scheduler.Scheduler;
import waves.scheduler.counters.CounterSource;
import waves.scheduler.counters.Endpoint;
import waves.scheduler.counters.ExporterCounters;
import waves.scheduler.counters.PrometheusCounters;
import waves.scheduler.logging.EventLog;
import waves.scheduler.openstack.CloudClient;
import waves.scheduler.openstack.Nova;
import waves.scheduler.raft.ReplicaConfig;
import waves.site.BadInput;

@Command(name = "scheduler", description = "Run one scheduler.", sortOptions = false)
public sealed class SchedulerCommand implements Callable<Integer> permits LabSchedulerCommand {
  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "Its id in the cluster file.")
  String id;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      defaultValue = ClusterOptions.FILE_FROM_ENVIRONMENT,
      description = ClusterOptions.FILE_HELP)
  Path clusterFile;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The log and its snapshots.")
  Path data;

  @Option(
      names = "--runtime",
      required = true,
      paramLabel = "DIR",
      description = "A folder off the data disk, such as /run/waves, that proves that disk intact.")
  Path runtime;

  @Option(
      names = "--counters",
      paramLabel = "URL",
      description = "A page of live link counters, in Prometheus's text format. May be repeated.")
  List<String> counters = List.of();

  @Option(
      names = "--counters-auth",
      paramLabel = "FILE",
      description = "Credentials for those pages: Basic USER:PASSWORD, or Bearer TOKEN.")
  @Nullable Path countersAuth;

  @Option(
      names = "--prometheus",
      paramLabel = "URL",
      description = "A Prometheus server to ask for link counters.")
  @Nullable String prometheus;

  @Option(
      names = "--prometheus-auth",
      paramLabel = "FILE",
      description = "Credentials for that server: Basic USER:PASSWORD, or Bearer TOKEN.")
  @Nullable Path prometheusAuth;

  @Option(
      names = "--prometheus-octets",
      paramLabel = "SELECTOR",
      description = "All that each link carries out of the hall. Default: ${DEFAULT-VALUE}.")
  String octets = CounterSource.OCTETS;

  @Option(
      names = "--prometheus-migration-octets",
      paramLabel = "SELECTOR",
      description = "Migration's part, if it is counted. Default: ${DEFAULT-VALUE}.")
  String migrationOctets = CounterSource.MIGRATION_OCTETS;

  @Option(
      names = "--prometheus-in-octets",
      paramLabel = "SELECTOR",
      description = "All that each link carries into the hall. Default: ${DEFAULT-VALUE}.")
  String inOctets = CounterSource.IN_OCTETS;

  @Option(
      names = "--prometheus-in-migration-octets",
      paramLabel = "SELECTOR",
      description = "Migration's part of that. Default: ${DEFAULT-VALUE}.")
  String inMigrationOctets = CounterSource.IN_MIGRATION_OCTETS;

  @Option(
      names = "--prometheus-speed",
      paramLabel = "QUERY",
      description = "Each link's bits a second, 0 when down. Default: ${DEFAULT-VALUE}.")
  String speed = CounterSource.SPEED;

  @Option(
      names = "--prometheus-label",
      paramLabel = "LABEL",
      description = "The label that names the link. Default: ${DEFAULT-VALUE}.")
  String label = CounterSource.LINK_LABEL;

  @Mixin CloudOptions cloud;

  @Option(
      names = "--listen-raft",
      paramLabel = "HOST:PORT",
      description = "Default: as in the cluster file.")
  @Nullable String listenRaft;

  @Option(
      names = "--listen-agents",
      paramLabel = "HOST:PORT",
      description = "Default: as in the cluster file.")
  @Nullable String listenAgents;

  @Option(
      names = "--listen-api",
      paramLabel = "HOST:PORT",
      description = "Default: as in the cluster file.")
  @Nullable String listenApi;

  @Option(
      names = "--spare-pct",
      paramLabel = "PCT",
      description =
          "How much of each budget is left unused, for hosts whose clocks run fast or links whose"
              + " records are coarse. Default: 0.")
  double sparePct;

  @Option(
      names = "--snapshot-entries",
      paramLabel = "N",
      description = "The fewest log entries between snapshots. Default: ${DEFAULT-VALUE}.")
  int snapshotEntries = ReplicaConfig.SNAPSHOT_EVERY_ENTRIES;

  @Override
  public Integer call() throws IOException {
    Scheduler scheduler = new Scheduler(config());
    scheduler.warmUpBy(new SimulatedLead());
    QueuedOutput errors = QueuedOutput.ofStandardError();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              scheduler.close();
              errors.drain();
            }));
    try {
      EventLog.error("failed", scheduler.awaitFailure());
      errors.drain();
    } finally {
      // Its state cannot be trusted, and closing the log could wait on a full disk for ever.
      Runtime.getRuntime().halt(Exit.FAILED);
    }
    return Exit.FAILED;
  }

  Tuning tuning() {
    return Tuning.forScale(1);
  }

  ProcessClock clock() {
    return ProcessClock.machine();
  }

  private Scheduler.Config config() {
    if (!(sparePct >= 0 && sparePct <= 50)) {
      throw new BadInput("--spare-pct must be from 0 to 50.");
    }
    ClusterFile cluster = ClusterOptions.read(clusterFile);
    ProcessClock clock = clock();
    try {
      ClusterFile.Scheduler own = cluster.scheduler(id);
      Credentials credentials = Credentials.load(cluster.credentials(), Identity.scheduler(id));
      CloudClient client = cloud.client();
      return new Scheduler.Config(
          new ReplicaConfig(cluster, credentials, address(listenRaft, own.raft()), data, runtime)
              .snapshottingEvery(snapshotEntries),
          address(listenAgents, own.agent()),
          address(listenApi, own.api()),
          tuning().sparing(sparePct / 100),
          WaveDispatcher::new,
          clock,
          sources(clock),
          client == null ? ControlPlane.NONE : new Nova(client, Ticker.systemTicker()));
    } catch (NoSuchFileException e) {
      throw new BadInput(e.getFile() + ": no such file", e);
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInput(Objects.toString(e.getMessage()), e);
    }
  }

  private List<CounterSource> sources(ProcessClock clock) throws IOException {
    if ((countersAuth != null && counters.isEmpty())
        || (prometheusAuth != null && prometheus == null)) {
      throw new BadInput("--counters-auth needs --counters, and --prometheus-auth --prometheus.");
    }
    List<CounterSource> sources = new ArrayList<>();
    for (String url : counters) {
      sources.add(new ExporterCounters(Endpoint.of(url, countersAuth), clock::nowS));
    }
    if (prometheus != null) {
      var queries =
          new PrometheusCounters.Queries(
              octets, migrationOctets, inOctets, inMigrationOctets, speed, label);
      sources.add(
          new PrometheusCounters(Endpoint.of(prometheus, prometheusAuth), queries, clock::nowS));
    }
    return sources;
  }

  private static Address address(@Nullable String given, Address otherwise) {
    return given == null ? otherwise : Address.parse(given);
  }
}
