package waves.lab.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static waves.audit.evidence.EvidenceWriter.nowS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Scope;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.Consoles.Trapped;
import waves.lab.cluster.GuestLocations;
import waves.lab.cluster.RunFolder;
import waves.lab.cluster.Watcher;
import waves.lab.fault.Damage.Repair;
import waves.lab.relay.Cut;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.world.Fault;
import waves.world.Fault.Action;

/** Applies the world's faults at their times, each on a thread of its own, and records them. */
public final class LabFaultInjector implements AutoCloseable {
  /** How much older than the fault a rewound disk is, at most. */
  private static final double REWIND_S = 20;

  private static final double LOOK_AGAIN_S = 0.2;
  private static final int MOST_NAMES_SHOWN = 5;

  /** Whom a fault hits, and the switchover that is held for it. */
  private record Aim(List<String> names, GuestLocations.@Nullable Copy copy, Runnable release) {}

  private final Cluster cluster;
  private final GuestLocations guests;
  private final Consumer<Event> evidence;
  private final Watcher watcher;
  private final double zeroS;
  private final ApiClient api;
  private final FaultTargets targets;
  private final Damage damage;
  private final CountDownLatch over = new CountDownLatch(1);
  private final AtomicInteger active = new AtomicInteger();
  private final List<Thread> threads = new ArrayList<>();

  public LabFaultInjector(
      Cluster cluster,
      GuestLocations guests,
      Consumer<Event> evidence,
      Watcher watcher,
      double zeroS)
      throws IOException {
    this.cluster = cluster;
    this.guests = guests;
    this.evidence = evidence;
    this.watcher = watcher;
    this.zeroS = zeroS;
    api = cluster.client(Duration.ZERO);
    targets = new FaultTargets(cluster.plan().layout(), api);
    damage = new Damage(cluster);
    for (Fault fault : cluster.plan().world().faults()) {
      int id = threads.size();
      threads.add(Thread.ofVirtual().start(() -> runOrFail(id, fault)));
    }
  }

  /** Whether any fault is in force. */
  public boolean active() throws IOException {
    damage.reviveStragglers();
    return active.get() > 0;
  }

  /** Ends the faults in force, and drops those still to come. */
  @Override
  public void close() {
    over.countDown();
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    api.close();
  }

  private void runOrFail(int id, Fault fault) {
    try {
      run(id, fault);
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.fail("could not apply %s to %s: %s".formatted(word(fault), fault.target(), e));
    }
  }

  private void run(int id, Fault fault) throws IOException, InterruptedException {
    Backup backup = null;
    if (fault.action() == Action.REWIND
        && sleepUntil(zeroS + Math.max(fault.atS() / 2, fault.atS() - REWIND_S))) {
      backup = new Backup(cluster.plan(), id);
    }
    Aim aim = sleepUntil(zeroS + fault.atS()) ? aim(id, fault) : null;
    if (aim == null) {
      return;
    }
    active.incrementAndGet();
    double beganS = nowS();
    Scope scope = scope(fault);
    List<String> names = scope == Scope.NETWORK ? List.of() : aim.names();
    evidence.accept(new Event.FaultBegan(beganS, id, word(fault), scope, names, List.of()));
    Repair repair;
    try {
      repair = apply(fault, aim, backup);
    } finally {
      aim.release().run();
    }
    watcher.note(describe(fault, names, beganS));
    sleepUntil(beganS + fault.forS());
    repair.run();
    evidence.accept(new Event.FaultEnded(nowS(), id));
    active.decrementAndGet();
  }

  /** Waits for the target to exist, and for the step if the fault has one. Null if the run ends. */
  private @Nullable Aim aim(int id, Fault fault) throws InterruptedException {
    boolean schedulers = fault.target().kind().isScheduler();
    do {
      List<GuestLocations.Copy> busy = guests.busy();
      GuestLocations.Copy copy = busy.isEmpty() ? null : busy.get(id % busy.size());
      List<String> names = targets.resolve(fault.target(), copy);
      if (fault.step() == null && !names.isEmpty()) {
        return new Aim(names, copy, () -> {});
      }
      if (fault.step() != null && !names.isEmpty()) {
        // Schedulers are found beforehand, since asking them would keep the guest stopped.
        Optional<Trapped> trapped = trap(fault.step());
        if (trapped.isPresent()) {
          copy = guests.copyOf(trapped.get().vm()).orElse(null);
          names = schedulers ? names : targets.resolve(fault.target(), copy);
          return new Aim(names, copy, trapped.get().release());
        }
        continue;
      }
      sleepUntil(nowS() + LOOK_AGAIN_S);
    } while (over.getCount() > 0);
    return null;
  }

  private Optional<Trapped> trap(Fault.Step step) {
    CompletableFuture<Trapped> trapped = cluster.consoles().trap(step);
    long waitMs = Math.round(LOOK_AGAIN_S * 1000);
    return Optional.ofNullable(trapped.completeOnTimeout(null, waitMs, MILLISECONDS).join());
  }

  private Repair apply(Fault fault, Aim aim, @Nullable Backup backup) throws IOException {
    boolean schedulers = fault.target().kind().isScheduler();
    List<String> nodes =
        schedulers
            ? aim.names()
            : aim.names().stream().map(host -> Identity.agent(host).toString()).toList();
    Cut outward = new Cut(Set.copyOf(nodes), Set.of());
    Cut inward = new Cut(Set.of(), Set.copyOf(nodes));
    return switch (fault.action()) {
      case KILL -> damage.kill(nodes);
      case PAUSE -> damage.freeze(nodes);
      case CUT -> damage.cut(List.of(outward, inward));
      case CUT_IN -> damage.cut(List.of(inward));
      case CUT_OUT -> damage.cut(List.of(outward));
      case CUT_HALLS -> damage.cut(betweenHalls());
      case FULL_DISK -> damage.fillDisk(nodes);
      case CLOCK_JUMP -> damage.skew(nodes, fault.amount(), 0);
      case CLOCK_DRIFT -> damage.skew(nodes, 0, fault.amount());
      case SLOW -> damage.slow(aim.names(), fault.amount());
      case WIPE, REWIND -> {
        Repair restart = damage.kill(nodes);
        for (String scheduler : schedulers ? nodes : List.<String>of()) {
          RunFolder.delete(cluster.plan().folder().data(scheduler));
          if (backup != null) {
            backup.restore(scheduler);
          }
        }
        yield restart;
      }
      case KILL_LIBVIRT -> damage.killLibvirt(aim.names());
      case KILL_HYPERVISOR -> {
        aim.names().forEach(host -> crash(host, aim.copy()));
        yield () -> {};
      }
    };
  }

  /** Kills the host's copy of the guest that was aimed at, or else of any that it is moving. */
  private void crash(String host, GuestLocations.@Nullable Copy aimedAt) {
    Stream.concat(Stream.ofNullable(aimedAt), guests.busy().stream())
        .filter(copy -> copy.source().equals(host) || copy.destination().equals(host))
        .findFirst()
        .ifPresent(copy -> cluster.consoles().crash(copy.vm(), host));
  }

  private List<Cut> betweenHalls() {
    Map<String, String> halls = cluster.plan().hallByNode();
    return halls.values().stream()
        .distinct()
        .map(hall -> Set.copyOf(Maps.filterValues(halls, hall::equals).keySet()))
        .map(inside -> new Cut(inside, Set.copyOf(Sets.difference(halls.keySet(), inside))))
        .filter(cut -> !cut.to().isEmpty())
        .toList();
  }

  private String describe(Fault fault, List<String> names, double beganS) {
    String hit =
        names.size() > MOST_NAMES_SHOWN ? names.size() + " hosts" : String.join(", ", names);
    return "%.1f s: %s %s%s%s for %.1f s"
        .formatted(
            beganS - zeroS,
            word(fault),
            fault.target(),
            hit.isEmpty() || hit.equals(fault.target().name()) ? "" : " (" + hit + ")",
            fault.step() == null ? "" : " at the step " + Fault.word(fault.step()),
            fault.forS());
  }

  /** False if the run ended first. */
  private boolean sleepUntil(double atS) throws InterruptedException {
    return !over.await(Math.round((atS - nowS()) * 1000), MILLISECONDS);
  }

  private static Scope scope(Fault fault) {
    return switch (fault.action()) {
      case CUT_HALLS -> Scope.NETWORK;
      case KILL_HYPERVISOR, KILL_LIBVIRT -> Scope.HYPERVISORS;
      // A disk's repair takes an election.
      case WIPE, REWIND -> fault.target().kind().isScheduler() ? Scope.SCHEDULERS : Scope.AGENTS;
      default -> scope(fault.target().kind());
    };
  }

  private static Scope scope(Fault.Kind target) {
    return switch (target) {
      case FOLLOWER -> Scope.FOLLOWERS;
      default -> target.isScheduler() ? Scope.SCHEDULERS : Scope.AGENTS;
    };
  }

  private static String word(Fault fault) {
    return Fault.word(fault.action());
  }
}
