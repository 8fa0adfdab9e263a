package waves.scheduler.scale;

import static waves.scheduler.scale.ScaleBench.repeat;
import static waves.scheduler.scale.ScaleBench.show;
import static waves.scheduler.scale.ScaleBench.sleep;
import static waves.scheduler.scale.ScaleBench.untilS;
import static waves.scheduler.scale.Timetable.PHASE_S;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.scheduler.LocalCluster;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Status;
import waves.scheduler.api.Transport;
import waves.site.Site;
import waves.site.Vm;

/** Prints what operators' commands and reads cost an evacuation whose leader has few cores. */
public final class OperatorsBench {
  private static final int COMMANDS_PER_S = Integer.getInteger("commands", 2);
  private static final int READS_PER_S = Integer.getInteger("reads", 5);

  /** This share of the commands names the VM of the command before. */
  private static final double SAME_VM_SHARE = 0.3;

  private final Site site;
  private final List<Vm> moving;
  private final Ground ground;
  private final ApiClient client;
  private final Transport raw;
  private final Map<String, Keeper> keepers = new HashMap<>();
  private final Crowds crowds;
  private final Random random = new Random(1);
  private String named;

  private OperatorsBench(Path folder, String launcher, BigHall hall) throws Exception {
    site = hall.world().site();
    moving = List.copyOf(site.moving());
    named = moving.getFirst().name();
    ground = new Ground(new LocalCluster(folder, Integer.getInteger("schedulers", 3)).file, folder);
    ground.issue(site.hosts().stream().map(host -> Identity.agent(host.name())).toList());
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      keepers.put(one.id(), new Keeper(one.id(), ground, launcher, site.links()));
    }
    client = ground.client();
    raw = ground.transport(ground.cluster().schedulers());
    client.survey(site);
    pinAround(client.status().leader());
    crowds = new Crowds(ground, hall, site.hosts().size());
  }

  /** Arguments: a scratch folder, the launcher, the number of VMs, and the shrink. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> ScaleBench.fail(e));
    var hall = new BigHall(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    new OperatorsBench(Path.of(args[0]), args[1], hall).run();
    System.exit(0);
  }

  private void run() throws Exception {
    untilS(() -> sleep(1) && client.status().hosts().connected() == site.hosts().size());
    client.evacuate(site);
    untilS(() -> crowds.bytesPerS() > 0);
    sleep(PHASE_S);
    for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
      phase("calm", () -> sleep(PHASE_S));
      phase("busy", this::operate);
    }
    Objects.requireNonNull(keepers.get(client.status().leader())).cutPower();
    phase("a new leader's first moments, as busy", this::operate);
  }

  /** Gives the leader its own cores, and every other scheduler the rest. */
  private void pinAround(String leader) throws IOException, InterruptedException {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      boolean leads = child.info().commandLine().orElse("").contains("--id=" + leader);
      String cores = System.getenv(leads ? "LEADER_CORES" : "OTHER_CORES");
      new ProcessBuilder("taskset", "-apc", cores, Long.toString(child.pid()))
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
      if (leads) {
        Files.writeString(ground.folder().resolve("leader.pid"), child.pid() + "\n");
      }
    }
  }

  private void phase(String name, Callable<?> load) throws Exception {
    Status before = client.status();
    pinAround(before.leader());
    Keeper leader = Objects.requireNonNull(keepers.get(before.leader()));
    double cpuS = leader.cpuS();
    double loopS = loopS();
    double bytes = crowds.leasedBytes();
    var _ = crowds.takePausesS();
    Instant began = Instant.now();
    System.out.printf("%n%s, under %s%n", name, before.leader());
    load.call();
    Instant ended = Instant.now();
    double spanS = seconds(began, ended);
    double budget = before.links().stream().mapToDouble(Status.LinkStatus::budgetBytesPerS).sum();
    show("  leased", 100 * (crowds.leasedBytes() - bytes) / spanS / budget, "% of the budgets");
    show("  leader's CPU", (leader.cpuS() - cpuS) / spanS, "cores");
    show("  decision loop busy", 100 * (loopS() - loopS) / spanS, "%");
    List<Instant> landings = logged("commit", began, ended);
    show("  landings", landings.size() / spanS, "a s");
    show("  longest time without one", longestGapS(began, landings, ended), "s");
    show("  aborts", logged("abort", began, ended).size(), "");
    show("  turns of 100 ms or more", logged("slow_turn", began, ended).size(), "");
    show("  pauses", crowds.takePausesS());
  }

  private boolean operate() throws Exception {
    try (var operators = Executors.newCachedThreadPool()) {
      List<Future<List<Double>>> commands = new ArrayList<>();
      List<Future<List<Double>>> reads = new ArrayList<>();
      // Each operator acts once a second, so a slow answer holds back none of the others.
      for (int i = 0; i < COMMANDS_PER_S; i++) {
        double delayS = (double) i / COMMANDS_PER_S;
        commands.add(operators.submit(() -> repeat(this::command, 1, delayS)));
      }
      for (int i = 0; i < READS_PER_S; i++) {
        double delayS = (i + 0.5) / READS_PER_S;
        reads.add(operators.submit(() -> repeat(this::readStatus, 1, delayS)));
      }
      show("  a command, and a read of its VM", gathered(commands));
      show("  status", gathered(reads));
    }
    return true;
  }

  private byte[] readStatus() throws IOException {
    return ScaleBench.get(raw, "/v1/status");
  }

  private Object command() throws IOException {
    String vm = nextVm();
    int kind = random.nextInt(3);
    try {
      client.command(
          kind == 0
              ? Command.newBuilder().setCancel(Cancel.newBuilder().addVms(vm))
              : Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setFirst(kind == 1)));
    } catch (ApiClient.Refused refused) {
      return refused;
    }
    return client.vm(vm);
  }

  private synchronized String nextVm() {
    if (random.nextDouble() >= SAME_VM_SHARE) {
      named = moving.get(random.nextInt(moving.size())).name();
    }
    return named;
  }

  private static List<Double> gathered(List<Future<List<Double>>> operators) throws Exception {
    List<Double> tookS = new ArrayList<>();
    for (Future<List<Double>> operator : operators) {
      tookS.addAll(operator.get());
    }
    return tookS;
  }

  private double loopS() throws IOException {
    var _ = readStatus(); // Finds the leader, since any scheduler serves metrics.
    return ScaleBench.metric(raw, "waves_loop_turns_seconds_sum");
  }

  /** When any scheduler wrote this event to its log, in order. */
  private List<Instant> logged(String event, Instant from, Instant until) throws IOException {
    List<Instant> times = new ArrayList<>();
    for (String id : keepers.keySet()) {
      Files.readAllLines(ground.folder().resolve(id + ".log")).stream()
          .filter(line -> line.contains(" event=" + event + " "))
          .map(line -> OffsetDateTime.parse(Splitter.on(' ').splitToList(line).getFirst()))
          .map(OffsetDateTime::toInstant)
          .filter(time -> time.isAfter(from) && time.isBefore(until))
          .forEach(times::add);
    }
    return times.stream().sorted().toList();
  }

  private static double longestGapS(Instant from, List<Instant> times, Instant until) {
    double longestS = 0;
    Instant last = from;
    for (Instant time : times) {
      longestS = Math.max(longestS, seconds(last, time));
      last = time;
    }
    return Math.max(longestS, seconds(last, until));
  }

  private static double seconds(Instant from, Instant until) {
    return Duration.between(from, until).toNanos() / 1e9;
  }
}
