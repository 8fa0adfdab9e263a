package waves.scheduler.scale;

import static java.util.Objects.requireNonNull;
import static waves.scheduler.scale.ScaleBench.show;
import static waves.scheduler.scale.ScaleBench.sleep;
import static waves.scheduler.scale.ScaleBench.untilS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Transport;
import waves.site.Site;

/**
 * Kills the leader, and then every scheduler over a stopped guest, and times how soon guests land
 * again. Operators give commands and read the status throughout.
 */
public final class RecoveryBench {
  private static final int ROUNDS = setting("ROUNDS", 3);
  private static final int SCHEDULERS = setting("SCHEDULERS", 3);
  private static final int COMMANDS_PER_S = setting("COMMANDS_PER_S", 2);
  private static final int READS_PER_S = setting("READS_PER_S", 5);
  private static final double OFF_S = 3;

  private final Site site;
  private final Map<String, Keeper> keepers = new TreeMap<>();
  private final ApiClient client;
  private final Crowds crowds;

  private RecoveryBench(Ground ground, BigHall hall, String launcher) throws IOException {
    site = hall.world().site();
    ground.issue(site.hosts().stream().map(host -> Identity.agent(host.name())).toList());
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      keepers.put(one.id(), new Keeper(one.id(), ground, launcher, site.links()));
    }
    client = ground.client();
    client.survey(site);
    crowds = new Crowds(ground, hall, site.hosts().size());
  }

  private static int setting(String name, int otherwise) {
    return System.getenv(name) instanceof String given ? Integer.parseInt(given) : otherwise;
  }

  /** Arguments: a scratch folder, the launcher, the number of VMs, and the shrink. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> ScaleBench.fail(e));
    var hall = new BigHall(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    Ground ground = Ground.onLoopback(Path.of(args[0]), SCHEDULERS);
    new RecoveryBench(ground, hall, args[1]).run(ground);
    System.exit(0);
  }

  private void run(Ground ground) throws Exception {
    untilS(() -> sleep(1) && client.status().hosts().connected() == site.hosts().size());
    client.evacuate(site);
    for (int i = 0; i < COMMANDS_PER_S; i++) {
      ApiClient operator = ground.client();
      var random = new Random(i);
      everySecond(() -> operator.command(anyCommand(random)));
    }
    for (int i = 0; i < READS_PER_S; i++) {
      Transport reader = ground.transport(ground.cluster().schedulers());
      everySecond(() -> ScaleBench.get(reader, "/v1/status"));
    }
    crowds.awaitLanding(System.nanoTime());
    watchLandings("no fault", System.nanoTime());
    for (int round = 0; round < ROUNDS; round++) {
      if (SCHEDULERS >= 3) {
        killLeader();
      }
      cutPower();
    }
  }

  private Command.Builder anyCommand(Random random) {
    String vm = site.moving().get(random.nextInt(site.moving().size())).name();
    int kind = random.nextInt(4);
    return kind == 0
        ? Command.newBuilder().setCancel(Cancel.newBuilder().addVms(vm))
        : Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setFirst(kind == 1));
  }

  private static void everySecond(Callable<?> request) {
    RegionBench.keep(() -> {
      while (true) {
        sleep(1 - ScaleBench.timeS(request));
      }
    });
  }

  private void killLeader() throws Exception {
    Keeper leader = requireNonNull(keepers.get(client.status().leader()));
    System.out.printf("killed at %s%n", Instant.now());
    long killedNanos = System.nanoTime();
    leader.cutPower();
    watchLandings("leader killed", killedNanos);
    leader.restart("first");
    watchLandings("it starts again", System.nanoTime());
  }

  private void cutPower() throws Exception {
    crowds.awaitStoppedGuest(false);
    crowds.awaitStoppedGuest(true);
    keepers.values().forEach(Keeper::cutPower);
    sleep(OFF_S);
    boolean caught = crowds.hasStoppedGuest();
    System.out.printf("started at %s%n", Instant.now());
    long startedNanos = System.nanoTime();
    for (Keeper keeper : keepers.values()) {
      keeper.restorePower();
    }
    double ranS = untilS(() -> !crowds.hasStoppedGuest());
    show("power back: the stopped guest runs", caught ? ranS : Double.NaN, "s");
    watchLandings("power back", startedNanos);
  }

  /** Watches until a phase has passed since the first landing after that moment. */
  private void watchLandings(String what, long sinceNanos) throws InterruptedException {
    crowds.awaitLanding(sinceNanos);
    sleep(Timetable.PHASE_S);
    List<Long> nanos = new ArrayList<>(crowds.landingsSince(sinceNanos));
    int landed = nanos.size();
    nanos.addFirst(sinceNanos);
    nanos.add(System.nanoTime());
    int worst = 1;
    for (int i = 2; i < nanos.size(); i++) {
      worst = nanos.get(i) - nanos.get(i - 1) > nanos.get(worst) - nanos.get(worst - 1) ? i : worst;
    }
    show(
        what + ": longest with no landing",
        (nanos.get(worst) - nanos.get(worst - 1)) / 1e9,
        "s, from %.1f s; %.1f a s"
            .formatted(
                (nanos.get(worst - 1) - sinceNanos) / 1e9,
                landed * 1e9 / (nanos.getLast() - sinceNanos)));
  }
}
