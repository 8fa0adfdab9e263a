package waves.cli.rehearse;

import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import waves.audit.Audit;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;
import waves.simulation.Simulation;
import waves.world.World;
import waves.world.WorldWriter;

/** Writes a simulation's site and evidence on a second thread, as the night goes. */
final class SimulationRecord implements AutoCloseable {
  /** Large, so that the first comes after the compiler's busiest seconds. */
  private static final int BATCH_EVENTS = 200_000;

  private final World world;
  private final Path outDir;
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final List<Future<?>> writes = new ArrayList<>();
  private int handedOver;
  private @Nullable SequenceWriter lines;

  SimulationRecord(World world, Path outDir) {
    this.world = world;
    this.outDir = outDir;
  }

  /** Takes all the evidence so far, and writes what is new once there is enough. */
  void follow(List<Event> evidence) {
    if (evidence.size() - handedOver >= BATCH_EVENTS) {
      write(evidence);
    }
  }

  /** Writes all that is new. */
  void write(List<Event> evidence) {
    List<Event> batch = new ArrayList<>(evidence.subList(handedOver, evidence.size()));
    handedOver = evidence.size();
    writes.add(thread.submit(() -> lines().writeAll(batch)));
  }

  private SequenceWriter lines() throws IOException {
    if (lines == null) {
      lines = EvidenceFiles.replace(outDir, Simulation.WITNESS);
      WorldWriter.write(world, outDir.resolve(Audit.SITE_FOLDER));
    }
    return lines;
  }

  /** Waits for the writing, and throws its first failure. */
  @Override
  public void close() throws IOException, InterruptedException {
    thread.close();
    try (var _ = lines) {
      for (Future<?> write : writes) {
        write.get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failed) {
        throw failed;
      }
      throw new IllegalStateException(e.getCause());
    }
  }
}
