package waves.lab;

import static waves.audit.evidence.EvidenceWriter.nowS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.lab.client.ByHand;
import waves.lab.client.Client;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.GuestLocations;
import waves.lab.cluster.LabLayout;
import waves.lab.cluster.LabPlan;
import waves.lab.cluster.Watcher;
import waves.lab.fault.LabFaultInjector;
import waves.lab.fault.Sentry;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;

/** A launcher as a witness: it moves the chatter after each switchover, and reads the status. */
final class Observer implements AutoCloseable {
  private static final Duration FOLLOW = Duration.ofMillis(10);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** The time that sources get to drop their stopped copies. */
  private static final double SETTLE_S = 10;

  private static final Duration HISTORY_GAP = Duration.ofSeconds(2);
  private static final Duration RACKS_GAP = Duration.ofSeconds(1);

  /** Work that goes on until it is interrupted. */
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  final EvidenceWriter evidence;
  final GuestLocations guests;

  /** Hears what the hypervisors and the clients record. */
  volatile Consumer<Event> listener = _ -> {};

  private final Cluster cluster;
  private final ApiClient historian;
  private final BlockingQueue<String> unread = new LinkedBlockingQueue<>();
  private final ExecutorService tasks = Executors.newVirtualThreadPerTaskExecutor();

  Observer(Cluster cluster) throws IOException {
    this.cluster = cluster;
    LabPlan plan = cluster.plan();
    evidence =
        new EvidenceWriter(plan.folder().path(), plan.layout().launcherOn(plan.layout().here()));
    guests = cluster.guests();
    historian = cluster.client(PATIENCE);
    start(this::follow);
    start(this::readSwitchovers);
    start(this::readRacks);
  }

  /** Runs a task beside the others. Its failure fails the run. */
  void start(Task task) {
    tasks.execute(() -> {
      try {
        task.run();
      } catch (InterruptedException closed) {
        Thread.currentThread().interrupt();
      } catch (IOException | RuntimeException e) {
        cluster.fail("a client of the lab failed: " + e);
      }
    });
  }

  Client client(Duration patience) throws IOException {
    return new Client(
        cluster.client(patience),
        evidence.andThen(event -> listener.accept(event)),
        cluster.plan().world()::site);
  }

  /** Says which witnesses must leave a record. */
  void declareRun(int shrink) {
    LabPlan plan = cluster.plan();
    LabLayout layout = plan.layout();
    List<String> names = new ArrayList<>();
    names.add(layout.launcherOn(layout.here()));
    layout.hostMachines().forEach(machine -> names.add(layout.launcherOn(machine)));
    layout.hostMachines().forEach(machine -> names.add(layout.hallNetworkOn(machine)));
    layout.hypervisors().forEach(hypervisor -> names.add(hypervisor.name()));
    layout.links().forEach(link -> names.add(link.witness()));
    evidence.accept(
        new Event.Run(
            nowS(),
            names.stream().distinct().toList(),
            shrink,
            plan.world().site().limits().allowStaging(),
            plan.scale(),
            plan.roundTripS(),
            cluster.sparePct() / 100));
  }

  /** Reads every VM's status, once the moves that are ending have been cleared away. */
  void readLast(Client client) throws IOException, InterruptedException {
    double settledByS = nowS() + SETTLE_S;
    while (!guests.settled() && nowS() < settledByS) {
      Thread.sleep(FOLLOW);
    }
    client.readAll();
  }

  /**
   * Witnesses a whole lab that people steer and break by hand. When it is interrupted, it takes the
   * last readings that the audit needs.
   */
  void attend(int shrink, boolean withFaults, Watcher watcher, Runnable onReady)
      throws IOException, InterruptedException {
    declareRun(shrink);
    var byHand = new ByHand(cluster.plan().folder());
    start(new Sentry(cluster.processes(), evidence)::watch);
    start(() -> {
      while (true) {
        readHistory(byHand);
        Thread.sleep(HISTORY_GAP);
      }
    });
    try (var changes = new HallChanges(cluster, guests, evidence)) {
      start(changes::serve);
      onReady.run();
      standBy(withFaults, watcher);
    } finally {
      Thread.interrupted();
      readHistory(byHand);
      try (Client client = client(PATIENCE)) {
        readLast(client);
      } catch (IOException noLeader) {
        System.err.println("No last status was read: " + noLeader.getMessage());
      }
    }
  }

  /** Starts the night once someone else has asked for it, and goes on until it is interrupted. */
  void standBy(boolean withFaults, Watcher watcher) throws IOException, InterruptedException {
    double zeroS = awaitAcknowledgement();
    cluster.startNight(zeroS);
    try (var _ =
        withFaults ? new LabFaultInjector(cluster, guests, evidence, watcher, zeroS) : null) {
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  @Override
  public void close() throws IOException {
    tasks.shutdownNow();
    tasks.close();
    historian.close();
    guests.close();
    evidence.close();
  }

  private void readHistory(ByHand byHand) throws IOException {
    List<Action> history;
    try {
      history = historian.actions();
    } catch (IOException noLeader) {
      return;
    }
    byHand.noteUnwitnessed(history, evidence);
  }

  private double awaitAcknowledgement() throws IOException, InterruptedException {
    try (ApiClient api = cluster.client(PATIENCE)) {
      Long acknowledgedMs;
      while ((acknowledgedMs = acknowledgedMs(api)) == null) {
        Thread.sleep(POLL);
      }
      return acknowledgedMs / 1000.0;
    }
  }

  private static @Nullable Long acknowledgedMs(ApiClient api) {
    try {
      return api.status().acknowledgedEpochMs();
    } catch (IOException noLeader) {
      return null;
    }
  }

  private void follow() throws IOException, InterruptedException {
    while (true) {
      guests
          .follow((vm, host) -> {
            cluster.switched(vm, host);
            unread.add(vm);
          })
          .forEach(listener);
      Thread.sleep(FOLLOW);
    }
  }

  private void readRacks() throws IOException, InterruptedException {
    try (Client client = client(PATIENCE)) {
      while (true) {
        try {
          client.readRacks();
          Thread.sleep(RACKS_GAP);
        } catch (IOException noLeader) {
          Thread.sleep(POLL);
        }
      }
    }
  }

  private void readSwitchovers() throws IOException, InterruptedException {
    try (Client client = client(PATIENCE)) {
      while (true) {
        String vm = unread.take();
        while (!client.read(vm)) {
          Thread.sleep(POLL);
        }
      }
    }
  }
}
