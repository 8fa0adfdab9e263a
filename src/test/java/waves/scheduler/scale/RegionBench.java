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
import java.util.Collections;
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
import waves.control.ledger.Inventories;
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
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * Empties a hall of a region on three scheduler processes, beside rolling drains and churn, and
 * prints what commands, reads and faults cost meanwhile.
 */
public final class RegionBench {
  private static final int ROLLING_DRAINS = 25;
  private static final int CHURN_A_SECOND = 30;
  private static final String LOOP_S = "waves_loop_turns_seconds_sum";
  private static final int BURST = 500;
  private static final int BURST_EVERY_S = 50;
  private static final int MOST_CUT_OFF = 5_000;

  /** Links count as full from this share of their budgets. */
  private static final double FULL = 0.9;

  private final Site site;
  private final Map<String, Keeper> keepers = new TreeMap<>();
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

  private RegionBench(Ground ground, String launcher, BigHall hall) throws IOException {
    site = hall.world().site();
    others =
        site.hosts().stream()
            .filter(host ->
                !host.hall().equals(site.evacuation().from())
                    && !site.evacuation().targets().contains(host.hall()))
            .toList();
    budgetBytesPerS = site.crossings().stream().mapToDouble(site::budgetBytesPerS).sum();
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      keepers.put(one.id(), new Keeper(one.id(), ground, launcher, site.links()));
    }
    ground.issue(site.hosts().stream().map(host -> Identity.agent(host.name())).toList());
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      direct.put(one.id(), ground.transport(List.of(one)));
    }
    client = ground.client();
    raw = ground.transport(ground.cluster().schedulers());
    client.status();
    crowds = new Crowds(ground, hall, site.hosts().size());
  }

  /** Arguments: a scratch folder, the launcher, and the VMs of the hall. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> ScaleBench.fail(e));
    new RegionBench(
            Ground.onLoopback(Path.of(args[0])), args[1], new BigHall(Integer.parseInt(args[2]), 1))
        .run();
    System.exit(0);
  }

  private void run() throws Exception {
    System.out.printf(
        "%,d VMs, %,d flows, %,d agents%n",
        site.vms().size(), site.traffic().size(), site.hosts().size());
    for (String id : keepers.keySet()) {
      untilS(() -> isWhole(id));
    }
    sleep(PHASE_S / 4);
    cores("idle agents", () -> sleep(PHASE_S / 3));
    show("first survey: acknowledged", timeS(() -> note(client.survey(site))), "s");
    show(
        "  then until every host is checked",
        untilS(() -> sleep(0.5) && client.measurements().uncheckedHosts() == 0),
        "s");
    keep(this::churn);
    keep(this::roll);
    sleep(PHASE_S);
    show("evacuate: acknowledged", timeS(() -> note(client.evacuate(site))), "s");
    keep(this::watchLinks);
    show("  then until the links are full", untilS(this::isFull), "s");
    cores("the night's start", this::reads);
    cores("the night", this::reads);
    show("longest turn of the loop", ScaleBench.metric(raw, "waves_loop_turns_seconds_max"), "s");
    page();
    urgentDrains();
    laterSurveys();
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

  private static void keep(Callable<?> work) {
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

  /** A third of it comes in bursts, and a tenth of the hosts have half of it. */
  private Void churn() throws Exception {
    var random = new Random(1);
    List<Host> hosts = new ArrayList<>(site.hosts());
    Collections.shuffle(hosts, random);
    int steady = CHURN_A_SECOND * BURST_EVERY_S - BURST;
    while (true) {
      for (int i = 0; i < steady + BURST; i++) {
        crowds.order(
            "churn", hosts.get((int) (hosts.size() * Math.pow(random.nextDouble(), 3.3))).name());
        sleep(i < steady ? (double) BURST_EVERY_S / steady : 0);
      }
    }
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

  private Keeper keeper(String id) {
    return requireNonNull(keepers.get(id));
  }

  /** Any scheduler serves metrics, so a slow leader's must be asked of it alone. */
  private double loopS(String id) throws IOException {
    return ScaleBench.metric(requireNonNull(direct.get(id)), LOOP_S);
  }

  private void cores(String what, Callable<?> meanwhile) throws Exception {
    System.out.println(what);
    String id = client.status().leader();
    Keeper leader = keeper(id);
    Keeper follower = keeper(id.equals("s0") ? "s1" : "s0");
    double leaderS = leader.cpuS();
    double followerS = follower.cpuS();
    double loopS = loopS(id);
    double spanS = timeS(meanwhile);
    show(
        "  the leader",
        (leader.cpuS() - leaderS) / spanS,
        "cores, %.1f GiB; loop %.0f%%"
            .formatted(leader.residentMib() / 1024, 100 * (loopS(id) - loopS) / spanS));
    show(
        "  a follower",
        (follower.cpuS() - followerS) / spanS,
        "cores, %.1f GiB".formatted(follower.residentMib() / 1024));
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
      List<HostStatus> kind = byKind.get(turn % 2 == 0);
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
    List<Host> cut = others.subList(0, Math.min(MOST_CUT_OFF, others.size() / 2));
    for (Host host : cut) {
      crowds.order("cut", host.name());
    }
    sleep(5);
    show(
        "%,d agents come back".formatted(cut.size()),
        timeS(() -> {
          for (Host host : cut) {
            crowds.order("heal", host.name());
          }
          return untilS(
              () -> sleep(0.2) && client.status().hosts().connected() == site.hosts().size());
        }),
        "s");
    for (String id : keepers.keySet()) {
      untilS(() -> isWhole(id));
    }
    show("  pauses", crowds.takePausesS());
  }

  private void faults() throws Exception {
    String leader = client.status().leader();
    for (String id : Sets.difference(keepers.keySet(), Set.of(leader))) {
      keeper(id).restart("first");
      show("a follower restarts", untilS(() -> isWhole(id)), "s");
    }
    show("  pauses", crowds.takePausesS());
    Keeper frozen = keeper(client.status().leader());
    linkTimeLost(
        "leader frozen for 5 s",
        () -> {
          frozen.signal("STOP");
          sleep(5);
          frozen.signal("CONT");
          return true;
        });
    for (String id : keepers.keySet()) {
      untilS(() -> isWhole(id));
    }
    String killed = client.status().leader();
    linkTimeLost(
        "leader killed",
        () -> {
          keeper(killed).cutPower();
          return true;
        });
    crowds.takePausesS();
    keeper(killed).restart("second");
    show("it votes on an empty disk, with all agents", untilS(() -> isWhole(killed)), "s");
    show("  pauses", crowds.takePausesS());
  }

  /** Waits for full links, but so briefly that the later rows are still measured. */
  private boolean awaitFull() throws Exception {
    long endNanos = System.nanoTime() + Math.round(2 * PHASE_S * 1e9);
    untilS(() -> isFull() || System.nanoTime() > endNanos);
    return System.nanoTime() <= endNanos;
  }

  /** Against the rate just before. It says so if the links had not filled again by the end. */
  private void linkTimeLost(String what, Callable<?> fault) throws Exception {
    awaitFull();
    showLinks();
    double before = crowds.leasedBytes();
    double beforeS = timeS(() -> sleep(5));
    double bytes = crowds.leasedBytes();
    long beganNanos = System.nanoTime();
    fault.call();
    sleep(PHASE_S / 2);
    String end = awaitFull() ? "full again" : "NOT full again, so more was lost";
    double spanS = (System.nanoTime() - beganNanos) / 1e9;
    show(
        what + ": link time lost",
        spanS - beforeS * (crowds.leasedBytes() - bytes) / (bytes - before),
        "s; %.0f%% leased before; %s"
            .formatted(100 * (bytes - before) / beforeS / budgetBytesPerS, end));
    showLinks();
  }
}
