package waves.scheduler;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import waves.scheduler.logging.EventLog;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Json;

/**
 * Makes a status for nobody a few hundred times, so that its code is compiled before this replica
 * leads or is asked. It waits for a hall in which that matters.
 */
final class WarmReads implements AutoCloseable {
  private static final int READS = 300;
  private static final Duration BETWEEN_READS = Duration.ofMillis(25);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final Thread thread;

  /** {@code onLoop} has a dry run take its snapshot of the ledger. */
  WarmReads(Supplier<Optional<StatusSnapshot>> onLoop) {
    thread = Thread.ofVirtual().name("warm-reads").start(() -> run(onLoop));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void run(Supplier<Optional<StatusSnapshot>> onLoop) {

    try {
      for (int done = 0; done < READS; ) {
        Optional<StatusSnapshot> snapshot = onLoop.get();
        if (snapshot.isPresent()) {
          Json.MAPPER.writeValue(OutputStream.nullOutputStream(), snapshot.get().status());
          done++;
        }
        Thread.sleep(snapshot.isPresent() ? BETWEEN_READS : BETWEEN_LOOKS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        EventLog.error("warm_up_failed", e);
      }
    }
  }
}
