package waves.scheduler.scale;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static waves.scheduler.scale.ScaleBench.repeat;
import static waves.scheduler.scale.ScaleBench.show;
import static waves.scheduler.scale.ScaleBench.sleep;
import static waves.scheduler.scale.ScaleBench.timeS;
import static waves.scheduler.scale.ScaleBench.untilS;
import static waves.scheduler.scale.Timetable.PHASE_S;

import com.google.common.base.Preconditions;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.SteerDrain;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.scheduler.api.Ack;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Replica;
import waves.scheduler.api.Status;
import waves.scheduler.api.Transport;
import waves.scheduler.raft.ReplicaHealth;
import waves.scheduler.scale.RegionPart.Step;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * Empties a hall of a region on three scheduler processes, beside rolling drains and churn, and
 * prints what commands, reads and faults cost meanwhile.
 */
public final class RegionBench {
  private static final int ROLLING_DRAINS = 25;
  private static final String LOOP_S = "waves_loop_turns_seconds_sum";

  /** Links count as full from this share of their budgets. */
  private static final double FULL = 0.9;

  private final Site site;
  private final RegionPart here;
  private final Crowds crowds;
  private final ApiClient client;
  private final Transport raw;
  private final Map<String, Transport> direct = new TreeMap<>();
  private final Queue<String> acknowledged = new ConcurrentLinkedQueue<>();

  /** The hosts that take no part in the night. */
  private final List<Host> others;

  private final double budgetBytesPerS;

  /** For each second since it was last shown, the tenths of the budgets that were leased. */
  private final Queue<Long> tenths = new ConcurrentLinkedQueue<>();

  private long acknowledgedEpochMs;

  private RegionBench(Ground ground, RegionPart here) throws IOException {
    this.here = here;
    site = here.site();
    crowds = here.crowds();
    others = here.others();
    budgetBytesPerS = site.crossings().stream().mapToDouble(site::budgetBytesPerS).sum();
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      direct.put(one.id(), ground.transport(List.of(one)));
    }
    client = ground.client();
    raw = ground.transport(ground.cluster().schedulers());
  }

  /**
   * Arguments: a scratch folder, the launcher, the VMs of the hall, and a shrink that is ignored.
   * Across machines also their addresses, the authority's folder, and this machine. The first three
   * have the schedulers, the last measures, and those between have the agents.
   */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> ScaleBench.fail(e));
    Path folder = Path.of(args[0]);
    var hall = new BigHall(Integer.parseInt(args[2]), 1);
    Site site = hall.world().site();
    boolean alone = args.length == 4;
    List<String> machines = alone ? List.of() : List.of(args[4].split(","));
    Ground ground =
        alone
            ? Ground.onLoopback(folder)
            : Ground.across(machines.subList(0, 3), Path.of(args[5]), folder);
    Map<String, Keeper> keepers = new TreeMap<>();
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      if (alone || one.api().host().equals(args[6])) {
        keepers.put(one.id(), new Keeper(one.id(), ground, args[1], site.links()));
      }
    }
    var crowds = new Crowds(site.hosts().size());
    boolean measures = alone || machines.getLast().equals(args[6]);
    if (alone || (keepers.isEmpty() && !measures)) {
      ground.issue(site.hosts().stream().map(host -> Identity.agent(host.name())).toList());
    }
    ApiClient client = ground.client();
    client.status();
    if (alone) {
      crowds.start(ground, hall);
    } else if (measures) {
      crowds.listen(args[6]);
    } else if (keepers.isEmpty()) {
      List<String> homes = machines.subList(3, machines.size() - 1);
      crowds.startFor(
          machines.getLast(), ground, hall, i -> homes.get(i % homes.size()).equals(args[6]));
    }
    var here = new RegionPart(site, keepers, crowds);
    if (measures) {
      new RegionBench(ground, here).run();
    } else {
      here.followTimetable(client);
    }
    System.exit(0);
  }

  /** Takes the step, or waits until the other machines take it. */
  private void take(Step step, String leader) throws Exception {
    approach(step, 0);
    here.take(step, leader);
  }

  private void approach(Step step, double earlyS) throws InterruptedException {
    if (here.keepers().isEmpty()) {
      step.await(acknowledgedEpochMs, earlyS);
    }
  }

  private void run() throws Exception {
    System.out.printf(
        "%,d VMs, %,d flows, %,d agents%n",
        site.vms().size(), site.traffic().size(), site.hosts().size());
    awaitAllWhole();
    sleep(PHASE_S / 4);
    cores("idle agents", () -> sleep(PHASE_S / 3));
    show("first survey: acknowledged", timeS(() -> note(client.survey(site))), "s");
    show(
        "  then until every host is checked",
        untilS(() -> sleep(0.5) && client.measurements().uncheckedHosts() == 0),
        "s");
    keep(here::churn);
    keep(this::roll);
    sleep(PHASE_S);
    show("evacuate: acknowledged", timeS(() -> note(client.evacuate(site))), "s");
    keep(this::watchLinks);
    show("  then until the links are full", untilS(this::isFull), "s");
    cores("the night's start", this::reads);
    cores("the night", this::reads);
    show("longest turn of the loop", ScaleBench.metric(raw, "waves_loop_turns_seconds_max"), "s");
    lists();
    page();
    urgentDrains();
    laterSurveys();
    acknowledgedEpochMs = requireNonNull(client.status().acknowledgedEpochMs());
    cutOff();
    faults();
    Set<String> logged = client.actions().stream().map(Action::id).collect(toSet());
    show(
        "acknowledged commands lost",
        (double) acknowledged.stream().filter(id -> !logged.contains(id) && !isLogged(id)).count(),
        "of " + acknowledged.size());
  }

  /** The rolling drains go on, so a command may be later than a list of the actions. */
  private boolean isLogged(String id) {
    try {
      return client.actions().stream().anyMatch(action -> action.id().equals(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void keep(Callable<?> work) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            work.call();
          } catch (Exception e) {
            ScaleBench.fail(e);
          }
        });
  }

  /**
   * A host needs minutes to empty. So that the drains roll, one is given back every two seconds.
   */
  private Void roll() throws Exception {
    for (int i = 0; i < ROLLING_DRAINS; i++) {
      String rack = others.get(i * others.size() / ROLLING_DRAINS).rack();
      ask(
          Command.newBuilder()
              .setDrain(AskDrain.newBuilder().setName("roll-" + i).addRacks(rack).setAtOnce(1)));
    }
    for (int turn = 0; sleep(2); turn++) {
      String name = "roll-" + turn % ROLLING_DRAINS;
      for (DrainStatus drain : client.status().drains()) {
        for (DrainStatus.DrainedHost host :
            drain.name().equals(name) ? drain.hosts() : List.<DrainStatus.DrainedHost>of()) {
          if (host.stage() == DrainStatus.Stage.EMPTYING
              || host.stage() == DrainStatus.Stage.EMPTY) {
            ask(
                Command.newBuilder()
                    .setSteerDrain(SteerDrain.newBuilder().setName(name).setSkip(host.host())));
          }
        }
      }
    }
    throw new AssertionError();
  }

  private Void watchLinks() throws Exception {
    while (true) {
      double bytes = crowds.leasedBytes();
      double spanS = timeS(() -> sleep(1));
      tenths.add(
          Math.min(9, (long) (10 * (crowds.leasedBytes() - bytes) / spanS / budgetBytesPerS)));
    }
  }

  /** Shows how full the links have been, and what the leader has to fill them with now. */
  private void showLinks() throws IOException {
    var digits = new StringBuilder();
    while (tenths.poll() instanceof Long tenth) {
      digits.append(tenth);
    }
    Status status = client.status();
    System.out.printf(
        "  tenths %s; room %.0f%%, %d moving, %d silent%n",
        digits,
        100
            * status.links().stream().mapToDouble(Status.LinkStatus::roomBytesPerS).sum()
            / budgetBytesPerS,
        status.vms().moving(),
        status.hosts().silentCount());
  }

  private Ack ask(Command.Builder command) throws IOException {
    return note(client.command(command));
  }

  private Ack note(Ack ack) {
    Preconditions.checkState(ack.accepted(), ack.message());
    acknowledged.add(ack.id());
    return ack;
  }

  private boolean isFull() {
    return crowds.bytesPerS() >= FULL * budgetBytesPerS;
  }

  /** Whether the scheduler votes, and has every agent. */
  private boolean isWhole(String id) throws InterruptedException {
    sleep(0.2);
    try {
      Replica replica = client.replica(id);
      return replica.agents() == site.hosts().size()
          && (replica.state() == ReplicaHealth.State.LEADER
              || replica.state() == ReplicaHealth.State.FOLLOWER);
    } catch (IOException busy) {
      return false;
    }
  }

  /** Any scheduler serves metrics, so a slow leader's must be asked of it alone. */
  private double metric(String id, String name) throws IOException {
    return ScaleBench.metric(requireNonNull(direct.get(id)), name);
  }

  private double cpuS(String id) throws IOException {
    return metric(id, "process_cpu_time_ns_total") / 1e9;
  }

  private void cores(String what, Callable<?> meanwhile) throws Exception {
    System.out.println(what);
    String leader = client.status().leader();
    String follower = leader.equals("s0") ? "s1" : "s0";
    double leaderS = cpuS(leader);
    double followerS = cpuS(follower);
    double loopS = metric(leader, LOOP_S);
    double spanS = timeS(meanwhile);
    show(
        "  the leader",
        (cpuS(leader) - leaderS) / spanS,
        "cores; loop %.0f%%".formatted(100 * (metric(leader, LOOP_S) - loopS) / spanS));
    show("  a follower", (cpuS(follower) - followerS) / spanS, "cores");
  }

  private boolean reads() throws Exception {
    var random = new Random(2);
    double bytes = crowds.leasedBytes();
    int churned = crowds.churned();
    crowds.takePausesS();
    double spanS =
        timeS(() -> {
          try (var reader = Executors.newSingleThreadExecutor()) {
            Future<List<Double>> whys =
                reader.submit(() ->
                    repeat(
                        () ->
                            ScaleBench.get(
                                raw,
                                "/v1/vm?name="
                                    + site.vms().get(random.nextInt(site.vms().size())).name()),
                        0.1,
                        0.05));
            show("  status", repeat(() -> ScaleBench.get(raw, "/v1/status"), 0.1, 0));
            show("  why", whys.get());
          }
          return true;
        });
    show("  pauses", crowds.takePausesS());
    show(
        "  leased",
        100 * (crowds.leasedBytes() - bytes) / spanS / budgetBytesPerS,
        "%%; %.0f VMs come or go a s".formatted((crowds.churned() - churned) / spanS));
    showLinks();
    return true;
  }

  private void lists() throws Exception {
    for (String path : List.of("/v1/racks", "/v1/fleet/hosts", "/v1/fleet/vms")) {
      List<Double> tookS = new ArrayList<>();
      for (int i = 0; i < 3 && sleep(0.5); i++) {
        tookS.add(timeS(() -> ScaleBench.get(raw, path)));
      }
      show(path, tookS);
    }
    show("racks that status calls safe", client.status().racks().safe().size(), "");
  }

  private void page() throws Exception {
    List<byte[]> pages = new ArrayList<>();
    show(
        "the live page's data",
        timeS(() -> pages.add(ScaleBench.get(raw, "/v1/report"))),
        "s, %.1f MiB".formatted(pages.getFirst().length / 0x1p20));
  }

  /** Every other one is of a host that the night is filling. Each ends once it has sent a byte. */
  private void urgentDrains() throws Exception {
    var random = new Random(3);
    List<HostStatus> occupied =
        client.hosts().stream()
            .filter(host -> host.vms() > 1 && !host.hall().equals(site.evacuation().from()))
            .toList();
    var byKind =
        Multimaps.index(occupied, host -> site.evacuation().targets().contains(host.hall()));
    List<Double> tookS = new ArrayList<>();
    long endNanos = System.nanoTime() + Math.round(PHASE_S * 1e9);
    for (int turn = 0; System.nanoTime() < endNanos && sleep(0.1); turn++) {
      List<HostStatus> kind = byKind.keySet().size() < 2 ? occupied : byKind.get(turn % 2 == 0);
      String host = kind.get(random.nextInt(kind.size())).host();
      if (crowds.firstByteNanos(host) == null) {
        long askedNanos = System.nanoTime();
        ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts(host).setPriority(10)));
        untilS(() -> crowds.firstByteNanos(host) != null);
        tookS.add((requireNonNull(crowds.firstByteNanos(host)) - askedNanos) / 1e9);
        ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setName(host).setEnd(true)));
      }
    }
    show(tookS.size() + " urgent drains, to the first byte", tookS);
  }

  /** Each drops a VM near the top of the files, and changes a hundred others. */
  private void laterSurveys() throws Exception {
    crowds.takePausesS();
    List<Double> tookS = new ArrayList<>();
    List<Vm> vms = new ArrayList<>(site.vms());
    for (int round = 0; round < 3; round++) {
      vms.remove(vms.size() / 8);
      for (int i = round; i < vms.size(); i += vms.size() / 100) {
        vms.set(i, vms.get(i).withLimits(0.4, 0.9));
      }
      Command.Builder survey =
          Command.newBuilder().setSurvey(Inventories.encode(site.withVms(vms)));
      tookS.add(timeS(() -> ask(survey)));
    }
    show("later surveys", tookS);
    show("  pauses", crowds.takePausesS());
  }

  private void cutOff() throws Exception {
    String leader = client.status().leader();
    take(Step.CUT, leader);
    sleep(5);
    show(
        "%,d agents come back".formatted(here.cutOff().size()),
        timeS(() -> {
          take(Step.HEAL, leader);
          return untilS(
              () -> sleep(0.2) && client.status().hosts().connected() == site.hosts().size());
        }),
        "s");
    awaitAllWhole();
    show("  pauses", crowds.takePausesS());
  }

  private void awaitAllWhole() throws Exception {
    for (String id : direct.keySet()) {
      untilS(() -> isWhole(id));
    }
  }

  private void faults() throws Exception {
    String leader = client.status().leader();
    var followers = Sets.difference(direct.keySet(), Set.of(leader)).iterator();
    for (Step step : List.of(Step.RESTART_ONE, Step.RESTART_OTHER)) {
      String id = followers.next();
      take(step, leader);
      show("a follower restarts", untilS(() -> isWhole(id)), "s");
    }
    show("  pauses", crowds.takePausesS());
    linkTimeLost("leader frozen for 5 s", Step.FREEZE);
    awaitAllWhole();
    String killed = linkTimeLost("leader killed", Step.KILL);
    approach(Step.REFILL, 0);
    crowds.takePausesS();
    take(Step.REFILL, killed);
    show("it votes on an empty disk, with all agents", untilS(() -> isWhole(killed)), "s");
    show("  pauses", crowds.takePausesS());
  }

  /** Waits for full links, but so briefly that the later rows are still measured. */
  private boolean awaitFull() throws Exception {
    long endNanos = System.nanoTime() + Math.round(2 * PHASE_S * 1e9);
    untilS(() -> isFull() || System.nanoTime() > endNanos);
    return System.nanoTime() <= endNanos;
  }

  /**
   * Shows the loss against the rate just before, and says so if the links had not filled again by
   * the end. Returns the leader that the fault struck.
   */
  private String linkTimeLost(String what, Step fault) throws Exception {
    if (!here.keepers().isEmpty()) {
      awaitFull();
    }
    approach(fault, 8);
    String leader = client.status().leader();
    showLinks();
    approach(fault, 5);
    double before = crowds.leasedBytes();
    double beforeS = timeS(() -> sleep(5));
    double bytes = crowds.leasedBytes();
    long beganNanos = System.nanoTime();
    take(fault, leader);
    if (fault == Step.FREEZE) {
      approach(fault, -5);
    }
    sleep(PHASE_S / 2);
    String end = awaitFull() ? "full again" : "NOT full again, so more was lost";
    double spanS = (System.nanoTime() - beganNanos) / 1e9;
    show(
        what + ": link time lost",
        spanS - beforeS * (crowds.leasedBytes() - bytes) / (bytes - before),
        "s; %.0f%% leased before; %s"
            .formatted(100 * (bytes - before) / beforeS / budgetBytesPerS, end));
    showLinks();
    return leader;
  }
}
