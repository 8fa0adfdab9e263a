package waves.lab;

import static waves.audit.evidence.EvidenceWriter.nowS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.lab.LabSettings.Chaos;
import waves.lab.client.Churn;
import waves.lab.client.Client;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.Watcher;
import waves.lab.fault.LabFaultInjector;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.simulation.ScriptPlayer;
import waves.simulation.ScriptedCommand;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Vm;
import waves.world.World;

/** The lab as the operator: asks for the hall to be emptied, and watches until that is over. */
final class LabOperator {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration READ_PATIENCE = Duration.ofSeconds(2);
  private static final Duration REQUEST_PATIENCE = Duration.ofMinutes(5);
  private static final Duration READ_GAP = Duration.ofMillis(50);
  private static final int READERS = 2;

  /** How long all that is left must stay blocked, with no change to come, for the run to end. */
  private static final double BLOCKED_S = 15;

  /** The least time without a switchover after which a run is given up. */
  private static final double LEAST_STALL_S = 120;

  private final Cluster cluster;
  private final Observer observer;
  private final Watcher watcher;
  private final int shrink;
  private final @Nullable Chaos chaos;
  private final World world;
  private final Site site;
  private volatile boolean churning;
  private double zeroS;
  private double deadlineS;

  LabOperator(
      Cluster cluster, Observer observer, Watcher watcher, int shrink, @Nullable Chaos chaos) {
    this.cluster = cluster;
    this.observer = observer;
    this.watcher = watcher;
    this.shrink = shrink;
    this.chaos = chaos;
    world = cluster.plan().world();
    site = world.site();
  }

  void run(Evacuate options, double prepareS, List<ScriptedCommand> commands)
      throws IOException, InterruptedException {
    observer.declareRun(shrink);
    try (Client client = observer.client(REQUEST_PATIENCE);
        ApiClient api = cluster.client(READ_PATIENCE)) {
      var script = new ScriptedHall(cluster, observer, client, commands, watcher);
      if (prepareS > 0) {
        prepare(client, api, prepareS);
      }
      evacuate(client, options);
      script.start(zeroS);
      if (chaos != null) {
        startChurn(chaos.seed());
      }
      try (var faults =
          new LabFaultInjector(cluster, observer.guests, observer.evidence, watcher, zeroS)) {
        watch(api, faults, script.player);
      }
      observer.readLast(client);
    }
  }

  private void prepare(Client client, ApiClient api, double spanS)
      throws IOException, InterruptedException {
    for (Command.Builder command :
        List.of(
            Command.newBuilder().setSurvey(Inventories.encode(site)),
            Command.newBuilder().setSetPreparing(true))) {
      Ack ack = client.request(command).ack();
      if (!ack.accepted()) {
        throw new BadInput("the preparation was refused: " + ack.message());
      }
    }
    for (double untilS = nowS() + spanS; nowS() < untilS; Thread.sleep(POLL)) {
      cluster.check();
      if (statusOrNull(api) instanceof Status status) {
        watcher.update(1 - (untilS - nowS()) / spanS, status.disks().words());
      }
    }
  }

  private void evacuate(Client client, Evacuate options) throws IOException {
    var request = options.toBuilder().setInventory(Inventories.encode(site)).setAnyway(true);
    Client.Answer answer =
        client.request(
            site.hasEvacuation()
                ? Command.newBuilder().setEvacuate(request)
                : Command.newBuilder().setSurvey(request.getInventory()));
    if (!answer.ack().accepted()) {
      throw new BadInput("the evacuation was refused: " + answer.ack().message());
    }
    zeroS = answer.atS();
    deadlineS = site.evacuation().deadlineEpochMs(Math.round(zeroS * 1000)) / 1000.0 - zeroS;
    cluster.startNight(zeroS);
  }

  private void startChurn(long seed) {
    churning = true;
    observer.start(() -> {
      try (Client client = observer.client(REQUEST_PATIENCE)) {
        new Churn(client, observer.guests, site, seed).until(zeroS + LabSettings.chaosSpanS(world));
      }
      churning = false;
    });
    List<Vm> vms = site.moving();
    var seeds = new SplittableRandom(seed);
    for (int i = 0; i < READERS && !vms.isEmpty(); i++) {
      SplittableRandom random = seeds.split();
      observer.start(() -> {
        try (Client client = observer.client(READ_PATIENCE)) {
          while (true) {
            client.read(vms.get(random.nextInt(vms.size())).name());
            Thread.sleep(READ_GAP);
          }
        }
      });
    }
  }

  private void watch(ApiClient api, LabFaultInjector faults, ScriptPlayer script)
      throws IOException, InterruptedException {
    double unblockedS = nowS();
    double advancedS = nowS();
    double lastOpeningS = site.lastOpeningS(Math.round(zeroS * 1000));
    int moved = 0;
    double leastDiskBytes = Double.POSITIVE_INFINITY;
    while (true) {
      cluster.check();
      boolean requestsToCome = churning || script.hasCommandsLeft();
      boolean disturbed = faults.active() || requestsToCome;
      Status status = statusOrNull(api);
      if (status == null) {
        watcher.update(0, "%.0f s: no leader answers".formatted(nowS() - zeroS));
      } else {
        show(status);
        resolveDoubts(api, status);
        boolean empty = status.state() == Status.State.DONE || status.state() == Status.State.IDLE;
        if (empty
            && !requestsToCome
            && !script.awaitsDrains()
            && !script.hasCommandsLeft()
            && status.drains().stream().allMatch(drain -> drain.left() == 0)) {
          return;
        }
        int movedNow =
            status.vms().moved() + status.drains().stream().mapToInt(DrainStatus::moved).sum();
        boolean seeding = status.disks().leftBytes() < leastDiskBytes;
        leastDiskBytes = Math.min(leastDiskBytes, status.disks().leftBytes());
        advancedS = movedNow == moved && !seeding ? advancedS : nowS();
        moved = movedNow;
      }
      if (disturbed || status == null || !blockedForGood(status)) {
        unblockedS = nowS();
      }
      advancedS = disturbed || nowS() - zeroS < lastOpeningS ? nowS() : advancedS;
      if (nowS() - unblockedS > BLOCKED_S) {
        return;
      }
      if (nowS() - advancedS > Math.max(LEAST_STALL_S, deadlineS)) {
        watcher.note("Giving up: no VM has moved for %.0f s.".formatted(nowS() - advancedS));
        return;
      }
      Thread.sleep(POLL);
    }
  }

  /** Whether all that is left is blocked, and neither it nor a link changes before the deadline. */
  private boolean blockedForGood(Status status) {
    double atS = nowS() - zeroS;
    return Set.of(Status.State.BLOCKED, Status.State.DONE, Status.State.IDLE)
            .contains(status.state())
        && status.drains().stream().noneMatch(drain -> drain.state() == DrainStatus.State.RUNNING)
        && world.nextLinkChange(atS) > deadlineS
        && status.blocked().stream()
            .allMatch(vm -> world.guest(vm.vm()).nextChange(atS) > deadlineS);
  }

  /** An operator would look at the destination and find the guest gone. The lab knows as much. */
  private void resolveDoubts(ApiClient api, Status status) {
    for (VmStatus vm : status.stopped()) {
      if (vm.state() == VmStatus.State.IN_DOUBT && observer.guests.crashedBeforeRunning(vm.vm())) {
        try {
          if (api.command(Command.newBuilder().setResolveVm(vm.vm())).accepted()) {
            watcher.note("%.1f s: resolved %s, as its operator".formatted(nowS() - zeroS, vm.vm()));
          }
        } catch (IOException noLeader) {
          return;
        }
      }
    }
  }

  private void show(Status status) {
    Status.Counts vms = status.vms();
    double bytes = status.bytesMoved() + status.bytesLeft();
    watcher.update(
        bytes > 0 ? status.bytesMoved() / bytes : 0,
        "%.0f s: %d of %d moved, %d moving, %d blocked"
            .formatted(nowS() - zeroS, vms.moved(), vms.due(), vms.moving(), vms.blocked()));
  }

  private static @Nullable Status statusOrNull(ApiClient api) {
    try {
      return api.status();
    } catch (IOException noLeader) {
      return null;
    }
  }
}
