package waves.lab;

import static waves.audit.evidence.EvidenceWriter.nowS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Evacuate;
import waves.lab.LabSettings.Chaos;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.LabLayout;
import waves.lab.cluster.LabPlan;
import waves.lab.cluster.Watcher;
import waves.simulation.ScriptedCommand;
import waves.site.BadInput;
import waves.site.Vm;

/** Runs a lab in this process, which its other processes cannot outlive. */
public final class Lab {
  private static final Duration STOP_LIMIT = Duration.ofSeconds(45);

  private interface Use {
    void of(Cluster cluster) throws IOException, InterruptedException;
  }

  private Lab() {}

  /** Starts every process, empties the hall under its faults, and stops everything. */
  public static void run(
      LabSettings settings,
      Evacuate options,
      double prepareS,
      List<ScriptedCommand> commands,
      @Nullable Chaos chaos,
      Watcher watcher)
      throws IOException {
    LabPlan plan = settings.plan(chaos);
    if (!plan.world().faults().isEmpty() && plan.layout().schedulersHere().isEmpty()) {
      throw new BadInput(
          "to apply faults, use `lab run` on the schedulers' machine and `lab up` here");
    }
    if (!plan.world().script().churn().isEmpty()
        && (settings.qemu() != null || settings.machines() != null)) {
      throw new BadInput("lab/churn.csv needs stand-in guests, on one machine");
    }
    if (settings.qemu() != null && plan.world().site().vms().stream().anyMatch(Vm::isShutOff)) {
      throw new BadInput(
          "a lab boots all its real guests; empty the state column of vms.csv, or use stand-in"
              + " guests");
    }
    plan.folder().claim(false);
    with(
        plan,
        watcher,
        cluster -> {
          double startedS = nowS();
          cluster.start();
          cluster.publish();
          cluster.awaitReady();
          watcher.note("Ready after %.0f s.".formatted(nowS() - startedS));
          try (var observer = new Observer(cluster)) {
            new LabOperator(cluster, observer, watcher, settings.shrink(), chaos)
                .run(options, prepareS, commands);
          }
        });
  }

  /** Starts every process, says so, and keeps the world going until this process is told to end. */
  static void keep(LabSettings settings, boolean faults, Watcher watcher, Runnable onReady)
      throws IOException {
    with(
        settings.plan(null),
        watcher,
        cluster -> {
          cluster.start();
          cluster.publish();
          if (settings.machines() == null) {
            cluster.awaitReady();
            try (var observer = new Observer(cluster)) {
              observer.attend(settings.shrink(), faults, watcher, onReady);
            }
            return;
          }
          onReady.run();
          if (!cluster.plan().layout().agentsHere().isEmpty()) {
            try (var observer = new Observer(cluster)) {
              observer.standBy(faults, watcher);
            }
          }
          new CountDownLatch(1).await();
        });
  }

  /** On Ctrl-C or SIGTERM, lets the witnesses close their records before this process ends. */
  private static void with(LabPlan plan, Watcher watcher, Use use) throws IOException {
    LabLayout layout = plan.layout();
    watcher.note(
        "Starting %d schedulers, %d agents and %d links; one real byte stands for %d."
            .formatted(
                layout.schedulersHere().size(),
                layout.agentsHere().size(),
                layout.linksHere().size(),
                plan.scale()));
    var stopped = new CountDownLatch(1);
    Thread launcher = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              if (stopped.getCount() > 0) {
                launcher.interrupt();
                var _ = Uninterruptibles.awaitUninterruptibly(stopped, STOP_LIMIT);
              }
            }));
    try (var cluster = new Cluster(plan, watcher)) {
      use.of(cluster);
    } catch (InterruptedException e) {
      throw new IOException("interrupted; every process has been stopped", e);
    } finally {
      stopped.countDown();
    }
  }
}
