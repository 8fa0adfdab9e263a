package waves.scheduler;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import waves.scheduler.logging.EventLog;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Json;

/**
 * Makes statuses for nobody, in a large cluster. A read costs as much as has changed since the last
 * one, so a leader makes a few each second: no client's read then has a backlog of changes to take
 * in on the decision loop. A follower makes a few hundred, so that the code is compiled before it
 * leads.
 */
final class WarmReads implements AutoCloseable {
  private static final int DRY_RUNS = 300;
  private static final Duration BETWEEN_DRY_RUNS = Duration.ofMillis(25);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /** A leader rests this many times as long as a status took, so this takes little of a core. */
  private static final int REST_FOR_WORK = 10;

  private final Thread thread;

  /** Either supplier gives nothing while the cluster is too small for this to matter. */
  WarmReads(
      BooleanSupplier leads,
      Supplier<Optional<StatusSnapshot>> asLeader,
      Supplier<Optional<StatusSnapshot>> dryRun) {
    thread =
        Thread.ofPlatform().name("warm-reads").daemon().start(() -> run(leads, asLeader, dryRun));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void run(
      BooleanSupplier leads,
      Supplier<Optional<StatusSnapshot>> asLeader,
      Supplier<Optional<StatusSnapshot>> dryRun) {
    try {
      for (int dryRuns = 0; ; ) {
        Duration rest = BETWEEN_LOOKS;
        if (leads.getAsBoolean()) {
          rest = Comparators.max(rest, timeToMake(asLeader).multipliedBy(REST_FOR_WORK));
        } else if (dryRuns < DRY_RUNS && write(dryRun.get())) {
          dryRuns++;
          rest = BETWEEN_DRY_RUNS;
        }
        Thread.sleep(rest);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        EventLog.error("warm_up_failed", e);
      }
    }
  }

  /** It includes the time on the decision loop and the wait for it, so a busy leader rests more. */
  private static Duration timeToMake(Supplier<Optional<StatusSnapshot>> snapshot)
      throws IOException {
    Stopwatch watch = Stopwatch.createStarted();
    var _ = write(snapshot.get());
    return watch.elapsed();
  }

  /** Returns whether there was a snapshot to write. */
  private static boolean write(Optional<StatusSnapshot> snapshot) throws IOException {
    if (snapshot.isPresent()) {
      Json.MAPPER.writeValue(OutputStream.nullOutputStream(), snapshot.get().status());
    }
    return snapshot.isPresent();
  }
}
