package waves.scheduler.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.scheduler.scale.Timetable.PHASE_S;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Inventory;
import waves.control.proto.MoveVms;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Status;
import waves.scheduler.api.Transport;
import waves.site.Site;

/** Runs the start of a very large night on three scheduler processes, and prints what it costs. */
public final class ScaleBench {
  private static final double PATIENCE_S = 600;
  private static final long SNAPSHOT_EVERY_BYTES = 64 << 20;
  private static final Extent EXTENT = Extent.valueOf(System.getProperty("extent", "WHOLE"));
  private static final int READERS = 4;
  private static final double READ_EVERY_S = 0.1;

  /** How much of the benchmark is run. */
  private enum Extent {
    READS,
    STEADY,
    WHOLE
  }

  private final Site site;
  private final Ground ground;
  private final Crowds crowds;
  private final ApiClient client;
  private final Transport raw;

  private ScaleBench(Ground ground, BigHall hall, Site site) throws IOException {
    this.site = site;
    this.ground = ground;
    ground.issue(site.hosts().stream().map(host -> Identity.agent(host.name())).toList());
    client = ground.client();
    raw = ground.transport(ground.cluster().schedulers());
    client.status();
    crowds = new Crowds(ground, hall, site.hosts().size());
  }

  /**
   * Arguments: a scratch folder, the launcher, the number of VMs, and the shrink. Across machines
   * also the schedulers' machines, the authority's folder, and this machine.
   */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> fail(e));
    Path folder = Path.of(args[0]);
    var hall = new BigHall(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    Site site = hall.world().site();
    boolean alone = args.length == 4;
    Ground ground =
        alone
            ? Ground.onLoopback(folder)
            : Ground.across(List.of(args[4].split(",")), Path.of(args[5]), folder);
    Map<String, Keeper> keepers = new HashMap<>();
    List<Thread> threads = new ArrayList<>();
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      if (alone || one.api().host().equals(args[6])) {
        var keeper = new Keeper(one.id(), ground, args[1], site.links());
        keepers.put(one.id(), keeper);
        if (EXTENT != Extent.STEADY) {
          threads.add(Thread.ofPlatform().start(() -> follow(keeper)));
        }
      }
    }
    if (alone || keepers.isEmpty()) {
      new ScaleBench(ground, hall, site).run(keepers);
    }
    for (Thread thread : threads) {
      thread.join();
    }
    System.exit(0);
  }

  private static void follow(Keeper keeper) {
    try {
      keeper.followTimetable();
    } catch (IOException | InterruptedException e) {
      fail(e);
    }
  }

  static void fail(Throwable cause) {
    cause.printStackTrace();
    System.exit(1);
  }

  private void run(Map<String, Keeper> keepers) throws Exception {
    int hosts = site.hosts().size();
    System.out.printf(
        "%n%,d VMs, %,d agents, %d links%n", site.vms().size(), hosts, site.links().size());
    show("all agents connect", untilS(() -> fewestAgents() == hosts), "s");
    show("  for a scheduler's CPU time, start included, of", cpuS("s0"), "s");
    show("  in term", client.replica("s0").term(), "");
    show("survey acknowledged", timeS(() -> client.survey(site)), "s");
    untilS(() -> client.status().hosts().connected() == hosts);
    show("evacuate acknowledged", timeS(() -> client.evacuate(site)), "s");
    show("then until bytes are leased", untilS(() -> crowds.bytesPerS() > 0), "s");
    var timetable = new Timetable(Objects.requireNonNull(client.status().acknowledgedEpochMs()));
    show("then until every guest is measured", untilS(this::isMeasured), "s");
    reads("status while it warms up");
    reads("status");
    if (EXTENT == Extent.READS) {
      surveyed();
      System.exit(0);
    }
    steady();
    var cordon = Cordon.newBuilder().setHost(site.hosts().getLast().name());
    steered(
        "cordons",
        () ->
            client.command(
                Command.newBuilder().setCordon(cordon.setCordoned(!cordon.getCordoned()))));
    if (EXTENT == Extent.STEADY) {
      Keeper leader = Objects.requireNonNull(keepers.get(client.status().leader()));
      show("leader's resident memory", leader.residentMib(), "MiB");
      show("  its live objects", leader.liveMib(), "MiB");
      System.exit(0);
    }
    var vms = site.vms().reversed().iterator();
    steered(
        "moves put first",
        () ->
            client.command(
                Command.newBuilder()
                    .setMove(MoveVms.newBuilder().setFirst(true).addVms(vms.next().name()))));
    show("longest turn of the loop, in 2 minutes", metric("waves_loop_turns_seconds_max"), "s");
    String dead = failover(timetable);
    surveyed();
    catchUp(dead, timetable);
    Status end = client.status();
    show("terms (the kill and the return cost one each)", client.replica(end.leader()).term(), "");
    show("VMs blocked", end.vms().blocked(), "");
    // The next hall's agents must not find this one's schedulers.
    Timetable.await(Timetable.plus(timetable.end(), 3));
  }

  private boolean isMeasured() throws Exception {
    Thread.sleep(2_000);
    return client.measurements().guests().size() >= 0.95 * site.vms().size();
  }

  private int fewestAgents() throws InterruptedException {
    int fewest = Integer.MAX_VALUE;
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      fewest = Math.min(fewest, agents(one.id()));
    }
    return fewest;
  }

  private int agents(String id) throws InterruptedException {
    Thread.sleep(100);
    try {
      return client.replica(id).agents();
    } catch (IOException busy) {
      return 0;
    }
  }

  private void steady() throws Exception {
    Status before = client.status();
    String leader = before.leader();
    String follower = leader.equals("s0") ? "s1" : "s0";
    double leaderS = cpuS(leader);
    double followerS = cpuS(follower);
    double loopS = metric("waves_loop_turns_seconds_sum");
    double aborts = metric("waves_log_entries_total{kind=\"abort\"}");
    long index = client.replica(leader).appliedIndex();
    double bytes = crowds.leasedBytes();
    double spanS = timeS(() -> sleep(PHASE_S));
    double budget = before.links().stream().mapToDouble(Status.LinkStatus::budgetBytesPerS).sum();
    show("leased", 100 * (crowds.leasedBytes() - bytes) / spanS / budget, "% of the budgets");
    show("leader's CPU", (cpuS(leader) - leaderS) / spanS, "cores");
    show("a follower's CPU", (cpuS(follower) - followerS) / spanS, "cores");
    show("decision loop busy", 100 * (metric("waves_loop_turns_seconds_sum") - loopS) / spanS, "%");
    show("log entries committed", (client.replica(leader).appliedIndex() - index) / spanS, "a s");
    Status after = client.status();
    show("VMs committed", (after.vms().moved() - before.vms().moved()) / spanS, "a s");
    show("aborts", metric("waves_log_entries_total{kind=\"abort\"}") - aborts, "");
    show("moves in flight", after.vms().moving(), "");
  }

  /** Reads go on while an operator gives a command every two seconds. */
  private void steered(String what, Callable<?> command) throws Exception {
    String leader = client.status().leader();
    double cpuS = cpuS(leader);
    try (var operator = Executors.newSingleThreadExecutor()) {
      Future<List<Double>> commands = operator.submit(() -> repeat(command, 2, 0));
      reads("status among " + what);
      show("  a command", commands.get());
    }
    show("  leader's CPU meanwhile", (cpuS(leader) - cpuS) / PHASE_S, "cores");
  }

  private String failover(Timetable timetable) throws Exception {
    Timetable.await(Timetable.plus(timetable.kill(), -6));
    double bytes = crowds.leasedBytes();
    double spanS = timeS(() -> sleep(5));
    double usual = (crowds.leasedBytes() - bytes) / spanS;
    String leader = client.status().leader();
    long term = client.replica(leader).term();
    Timetable.await(timetable.kill());
    bytes = crowds.leasedBytes();
    double killedS = nowS();
    try (var reader = Executors.newSingleThreadExecutor()) {
      Future<Double> answered =
          reader.submit(() -> timeS(() -> sleep(0.1) && client.status() != null));
      show("leader killed: until bytes are leased", untilS(() -> crowds.term() > term), "s");
      untilS(() -> crowds.bytesPerS() >= 0.9 * usual);
      show("  until 90% as many are", nowS() - killedS, "s");
      show("  until status answers", answered.get(), "s");
    }
    untilS(() -> sleep(0.2) && client.status().waves() > 0);
    show("  until there is a plan", nowS() - killedS, "s");
    sleep(PHASE_S);
    show("  link time lost", nowS() - killedS - (crowds.leasedBytes() - bytes) / usual, "s");
    return leader;
  }

  /** New inventories come in mid-night. They also make the log long enough for a snapshot. */
  private void surveyed() throws Exception {
    Inventory inventory = Inventories.encode(site);
    int last = inventory.getHostsCount() - 1;
    List<Double> tookS = new ArrayList<>();
    try (var pinger = Executors.newSingleThreadExecutor()) {
      Future<List<Double>> pings =
          pinger.submit(() -> repeat(() -> get("/v1/status"), READ_EVERY_S, 0));
      for (long bytes = 0; bytes < SNAPSHOT_EVERY_BYTES; bytes += inventory.getSerializedSize()) {
        Inventory.Builder next = inventory.toBuilder();
        next.getHostsBuilder(last).setCores(inventory.getHosts(last).getCores() + tookS.size() + 1);
        tookS.add(timeS(() -> client.command(Command.newBuilder().setSurvey(next))));
      }
      show("a changed survey, one after another", tookS);
      show("status among surveys", pings.get());
    }
    show("longest turn of the new leader's loop", metric("waves_loop_turns_seconds_max"), "s");
    show("its aborts", metric("waves_log_entries_total{kind=\"abort\"}"), "");
  }

  private void catchUp(String id, Timetable timetable) throws Exception {
    Timetable.await(timetable.comeback());
    double startedS = nowS();
    long index = client.replica(client.status().leader()).appliedIndex();
    untilS(() -> agents(id) > 0 && hasApplied(id, index));
    show("a replica on an empty disk catches up", nowS() - startedS, "s");
    untilS(() -> agents(id) == site.hosts().size());
    show("  and has all agents", nowS() - startedS, "s");
    show("  for CPU time of", cpuS(id), "s");
  }

  private boolean hasApplied(String id, long index) {
    try {
      return client.replica(id).appliedIndex() >= index;
    } catch (IOException busy) {
      return false;
    }
  }

  private void reads(String what) throws Exception {
    List<Future<List<Double>>> readers = new ArrayList<>();
    List<Double> all = new ArrayList<>();
    try (var pool = Executors.newFixedThreadPool(READERS)) {
      for (int i = 0; i < READERS; i++) {
        double delayS = i * READ_EVERY_S / READERS;
        readers.add(pool.submit(() -> repeat(() -> get("/v1/status"), READ_EVERY_S, delayS)));
      }
      for (Future<List<Double>> reader : readers) {
        all.addAll(reader.get());
      }
    }
    show(what, all);
  }

  /** Each call is timed from when it was due, so that a stall counts for all that it held up. */
  static List<Double> repeat(Callable<?> call, double everyS, double delayS) throws Exception {
    List<Double> tookS = new ArrayList<>();
    double beganS = nowS() + delayS;
    for (double dueS = beganS; dueS < beganS + PHASE_S; dueS += everyS) {
      sleep(dueS - nowS());
      call.call();
      tookS.add(nowS() - dueS);
    }
    return tookS;
  }

  private byte[] get(String path) throws IOException {
    return get(raw, path);
  }

  static byte[] get(Transport from, String path) throws IOException {
    var response = from.toLeader(path, HttpRequest.Builder::GET);
    if (response.statusCode() != 200) {
      throw new IOException(path + " answered " + response.statusCode());
    }
    return response.body();
  }

  private double cpuS(String id) throws IOException {
    try (Transport to = ground.transport(List.of(ground.cluster().scheduler(id)))) {
      return metric(to, "process_cpu_time_ns_total") / 1e9;
    }
  }

  private double metric(String name) throws IOException {
    get("/v1/status"); // Finds the leader, since any scheduler serves metrics.
    return metric(raw, name);
  }

  static double metric(Transport from, String name) throws IOException {
    return new String(get(from, "/metrics"), UTF_8)
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  static void show(String what, double value, String unit) {
    System.out.printf("%-50s %9.2f %s%n", what, value, unit);
  }

  static void show(String what, List<Double> tookS) {
    if (tookS.isEmpty()) {
      System.out.printf("%-50s      none%n", what);
      return;
    }
    Collections.sort(tookS);
    System.out.printf(
        "%-50s %9.2f ms median, %.1f p99, %.1f at most%n",
        what,
        1000 * tookS.get(tookS.size() / 2),
        1000 * tookS.get(tookS.size() * 99 / 100),
        1000 * tookS.getLast());
  }

  static double untilS(Callable<Boolean> done) throws Exception {
    double beganS = nowS();
    while (!done.call()) {
      if (nowS() - beganS > PATIENCE_S) {
        throw new IllegalStateException("gave up after " + PATIENCE_S + " s");
      }
      sleep(0.01);
    }
    return nowS() - beganS;
  }

  static double timeS(Callable<?> call) throws Exception {
    double beganS = nowS();
    call.call();
    return nowS() - beganS;
  }

  static boolean sleep(double seconds) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((long) (seconds * 1e9)));
    return true;
  }

  private static double nowS() {
    return System.nanoTime() / 1e9;
  }
}
