package waves.agent.reference;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.References;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;

/** Builds a host's indexes as the leader orders, and deletes them. No method blocks. */
public final class DiskIndexer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskIndexer.class);
  private static final Duration SWEEP_EVERY = Duration.ofHours(1);

  private final References host;
  private final int scale;
  private final DoubleSupplier clock;
  private final Consumer<IndexState> onState;
  private final Map<String, IndexJob> jobs = new ConcurrentHashMap<>();

  /**
   * One real byte stands for {@code scale} in orders and states. {@code onState} must not block.
   */
  public DiskIndexer(
      References host, int scale, DoubleSupplier clock, Consumer<IndexState> onState) {
    this.host = host;
    this.scale = scale;
    this.clock = clock;
    this.onState = onState;
  }

  /** Replaces the VM's earlier order, and answers. */
  public void obey(IndexDisks order) {
    jobs.computeIfAbsent(order.getVm(), _ -> new IndexJob(host, scale, clock, onState)).obey(order);
  }

  /** Deletes the index of a guest that has moved away, here and on the shared stores. */
  public void forget(String vm) {
    if (jobs.remove(vm) instanceof IndexJob job) {
      job.stop();
    }
    List<Path> folders = new ArrayList<>(host.storeIndexFolders().values());
    folders.addFirst(host.indexFolder());
    Thread.ofPlatform()
        .daemon()
        .start(() -> folders.forEach(folder -> delete(new Indexes(folder).folderOf(vm))));
  }

  /**
   * Deletes the index of each guest that two sweeps in a row find absent, until the returned thread
   * is interrupted.
   */
  public Thread sweep(Hypervisor hypervisor) {
    return Thread.ofPlatform().daemon().name("index-sweeper").start(() -> keepSweeping(hypervisor));
  }

  private void keepSweeping(Hypervisor hypervisor) {
    List<Path> wereAbsent = List.of();
    while (true) {
      try {
        Thread.sleep(SWEEP_EVERY);
        List<String> vms = hypervisor.guests().stream().map(Guest::vm).toList();
        List<Path> absent = new Indexes(host.indexFolder()).others(vms);
        absent.stream().filter(wereAbsent::contains).forEach(DiskIndexer::delete);
        wereAbsent = absent;
      } catch (IOException e) {
        LOG.debug("cannot sweep the indexes", e);
      } catch (InterruptedException closed) {
        return;
      }
    }
  }

  private static void delete(Path folder) {
    try {
      Indexes.delete(folder);
    } catch (IOException e) {
      LOG.warn("cannot delete an index cause=\"{}\"", e.toString());
    }
  }

  @Override
  public void close() {
    jobs.values().forEach(IndexJob::stop);
  }
}
