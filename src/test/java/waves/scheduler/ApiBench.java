package waves.scheduler;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.net.Role;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Transport;
import waves.scheduler.raft.ReplicaHealth;
import waves.site.Host;
import waves.site.Site;
import waves.site.SiteWriter;
import waves.site.Vm;
import waves.world.generate.Generator;

/** Times every endpoint and command against three real schedulers, with an idle agent a host. */
public final class ApiBench {
  private final Path folder;
  private final String launcher;
  private final Site site;
  private final String vm;
  private LocalCluster cluster;
  private final Map<String, Process> schedulers = new LinkedHashMap<>();

  private ApiBench(Path folder, String launcher, int vms) throws IOException {
    this.folder = folder;
    this.launcher = launcher;
    site = Generator.hall(vms, 1).site();
    vm = site.moving().getLast().name();
    SiteWriter.write(site, folder.resolve("site"));
    cluster = new LocalCluster(folder, 3);
  }

  /** Arguments: a scratch folder, the launcher, and the number of VMs. */
  public static void main(String[] args) throws Exception {
    var bench = new ApiBench(Path.of(args[0]), args[1], Integer.parseInt(args[2]));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> bench.schedulers.values().forEach(Process::destroyForcibly)));
    try {
      bench.run();
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private void run() throws Exception {
    System.out.printf(
        "%n%,d VMs, %,d hosts%n%-36s %9s %9s%n",
        site.vms().size(), site.hosts().size(), "", "median ms", "p99 ms");
    for (ClusterFile.Scheduler one : cluster.file.schedulers()) {
      start(one.id(), "run-");
    }
    try (ApiClient client = cluster.client(LocalCluster.OPERATOR);
        var raw =
            new Transport(
                cluster.file, cluster.credentials(LocalCluster.VIEWER), Duration.ofMinutes(1))) {
      client.status();
      time("POST survey, first", 1, 1, () -> client.survey(site));
      time("connect the agents", 1, 1, () -> connect(client));
      // These agents move nothing, so the evacuation is planned and held at its start.
      var later =
          Evacuate.newBuilder()
              .setAnyway(true)
              .setInventory(Inventories.encode(site))
              .setStartEpochMs(System.currentTimeMillis() + 3_600_000);
      var checked = Command.newBuilder().setEvacuate(later.clone().setAnyway(false));
      time("POST evacuate, with the fit check", 1, 1, () -> client.command(checked));
      time(
          "POST evacuate, again",
          1,
          1,
          () -> client.command(Command.newBuilder().setEvacuate(later)));
      while (client.status().waves() == 0) {
        Thread.sleep(200);
      }
      endpoints(client, raw);
      metrics(raw);
      commands();
      replace(failover(client));
    }
    vouch();
  }

  private void start(String id, String runtime) throws IOException {
    var start =
        waves(
            "scheduler",
            "--id",
            id,
            "--data",
            folder + "/" + id,
            "--runtime",
            folder + "/" + runtime + id);
    schedulers.put(id, start.redirectError(folder.resolve(id + ".log").toFile()).start());
  }

  private void kill(String id) throws InterruptedException {
    Objects.requireNonNull(schedulers.remove(id)).destroyForcibly().waitFor();
  }

  private int connect(ApiClient client) throws Exception {
    Map<String, List<Vm>> byHost = site.vms().stream().collect(groupingBy(Vm::host));
    // This process holds three sockets an agent.
    List<Host> hosts = site.hosts().stream().limit(Long.getLong("agents", 6_000)).toList();
    for (Host host : hosts) {
      new IdleAgent(cluster, host.name(), byHost.getOrDefault(host.name(), List.of()));
    }
    while (client.status().hosts().connected() < hosts.size()) {
      Thread.sleep(200);
    }
    System.out.printf("(%,d agents)%n", hosts.size());
    return hosts.size();
  }

  private void endpoints(ApiClient client, Transport raw) throws Exception {
    for (int i = 0; i < 300; i++) {
      client.status();
    }

    BlockingQueue<ApiClient> viewers = new LinkedBlockingQueue<>();
    for (int i = 0; i < 8; i++) {
      viewers.add(cluster.client(new Identity(Role.VIEWER, "viewer-" + i)));
    }
    ThreadLocal<ApiClient> own = ThreadLocal.withInitial(viewers::remove);
    time("GET /v1/status, 8 clients", 8, 200, () -> own.get().status());
    Thread.sleep(5_000); // The warm-up has spent the first client's burst.
    time("GET /v1/status", 1, 300, client::status);
    time("GET /v1/vm", 1, 300, () -> client.vm(vm));
    var cordon = Cordon.newBuilder().setHost(site.hosts().getLast().name());
    time("POST /v1/commands", 1, 100, () -> client.command(Command.newBuilder().setCordon(cordon)));
    for (String path :
        List.of(
            "/v1/hosts",
            "/v1/actions",
            "/v1/measurements",
            "/v1/vms",
            "/v1/night",
            "/v1/report",
            "/v1/report?vms=true",
            "/v1/openapi.json",
            "/healthz",
            "/readyz",
            "/v1/replica",
            "/metrics")) {
      time("GET " + path, 1, 20, () -> raw.toLeader(path, HttpRequest.Builder::GET));
    }
    time("POST /v1/paths", 1, 5, client::paths);
  }

  private void commands() throws Exception {
    Map<String, String> names =
        Map.of(
            "VM",
            vm,
            "SITE",
            folder + "/site",
            "OUT",
            folder + "/report",
            "LINK",
            site.links().getFirst().name(),
            "GROUP",
            site.moving().stream()
                .map(Vm::affinityGroup)
                .filter(group -> !group.isEmpty())
                .findFirst()
                .orElseThrow(),
            "HOST",
            site.hosts().getLast().name());
    for (String line :
        List.of(
            "status",
            "status --list waiting",
            "why VM",
            "racks",
            "history",
            "replicas",
            "pause",
            "resume",
            "cancel VM",
            "move VM --first",
            "budget LINK 1",
            "budget LINK --reset",
            "cordon HOST",
            "cordon HOST --undo",
            "exclude VM --undo",
            "limits VM --max-throttle-pct 99",
            "schedule --deadline +9h",
            "staging GROUP",
            "token",
            "revoke viewer:lost",
            "resolve VM",
            "resolve --host-off HOST",
            "report --out OUT",
            "plan SITE",
            "evacuate SITE",
            "survey SITE --for 0s")) {
      String[] args =
          Arrays.stream(line.split(" "))
              .map(word -> names.getOrDefault(word, word))
              .toArray(String[]::new);
      // No guest is in doubt here and every agent answers, so a resolve is logged as refused.
      boolean mayFail = line.contains("SITE") || line.startsWith("resolve");
      time("waves " + line, 1, 3, () -> command(mayFail, args));
    }
  }

  private int command(boolean mayFail, String... args) throws IOException, InterruptedException {
    int exit = waves(args).redirectError(Redirect.DISCARD).start().waitFor();
    if (exit != 0 && !mayFail) {
      throw new IOException("waves " + String.join(" ", args) + " exited with " + exit);
    }
    return exit;
  }

  private static void metrics(Transport raw) throws IOException {
    raw.toLeader("/v1/status", HttpRequest.Builder::GET); // Any scheduler serves metrics.
    byte[] page = raw.toLeader("/metrics", HttpRequest.Builder::GET).body();
    new String(page, StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.startsWith("waves_loop_turns"))
        .forEach(System.out::println);
  }

  /** Returns the scheduler that it leaves dead. */
  private String failover(ApiClient client) throws Exception {
    String pid =
        Long.toString(Objects.requireNonNull(schedulers.get(client.status().leader())).pid());
    new ProcessBuilder("kill", "-STOP", pid).start().waitFor();
    time("status past a frozen leader", 1, 1, client::status);
    new ProcessBuilder("kill", "-CONT", pid).start().waitFor();
    Thread.sleep(8_000);
    String leader = client.status().leader();
    Objects.requireNonNull(schedulers.remove(leader)).destroyForcibly();
    time("status past a killed leader", 1, 1, client::status);
    return leader;
  }

  private void replace(String dead) throws Exception {
    cluster = cluster.replacing(dead, "new");
    start("new", "run-");
    Thread.sleep(8_000);
    time(
        "waves replicas --replace",
        1,
        1,
        () -> command(false, "replicas", "--replace", dead, "--with", "new"));
  }

  /** One scheduler is down, and another has lost the mark that would prove its disk. */
  private void vouch() throws Exception {
    List<String> ids = List.copyOf(schedulers.keySet());
    kill(ids.get(0));
    kill(ids.get(1));
    start(ids.get(1), "rebooted-");
    Thread.sleep(8_000);
    try (ApiClient client = cluster.client(LocalCluster.OPERATOR)) {
      if (client.replica(ids.get(1)).state() != ReplicaHealth.State.WAITING) {
        throw new IOException(ids.get(1) + " needs nobody to vouch for it");
      }
      time("waves replicas --vouch", 1, 1, () -> command(false, "replicas", "--vouch", ids.get(1)));
      time("status after it", 1, 1, client::status);
    }
  }

  private ProcessBuilder waves(String... args) {
    List<String> line = new ArrayList<>(List.of(launcher));
    line.addAll(List.of(args));
    line.add("--cluster=" + cluster.path);
    return new ProcessBuilder(line).redirectOutput(Redirect.DISCARD);
  }

  /** Keeps a client within the API's rates, so that the figures are not of waits for a turn. */
  private static long restMs(Object answer) {
    if (answer instanceof HttpResponse<?> response && response.body() instanceof byte[] body) {
      return 20L + (body.length >> 15);
    }
    return answer instanceof Ack ? 100 : 20;
  }

  private static void time(String what, int clients, int each, Callable<?> call) throws Exception {
    Callable<double[]> client =
        () -> {
          double[] ms = new double[each];
          for (int i = 0; i < each; i++) {
            long began = System.nanoTime();
            Object answer = call.call();
            ms[i] = (System.nanoTime() - began) / 1e6;
            Thread.sleep(restMs(answer));
          }
          return ms;
        };
    List<Double> all = new ArrayList<>();
    try (var pool = Executors.newFixedThreadPool(clients)) {
      for (Future<double[]> done : pool.invokeAll(Collections.nCopies(clients, client))) {
        Arrays.stream(done.get()).forEach(all::add);
      }
    }
    all.sort(null);
    String p99 = all.size() >= 100 ? "%.1f".formatted(all.get(all.size() * 99 / 100)) : "";
    System.out.printf("%-36s %9.1f %9s%n", what, all.get(all.size() / 2), p99);
  }
}
