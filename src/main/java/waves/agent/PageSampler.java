package waves.agent;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.reference.BlockTable;
import waves.agent.reference.DiskSample;
import waves.agent.reference.Indexes;
import waves.control.proto.Compressibility;

/** Finds how guests' pages compress. A sample takes megabytes, so the guests take turns. */
final class PageSampler {
  /** More than one, so that a guest that does not answer holds up no other. */
  private static final int AT_ONCE = 2;

  /** The page cache lies in long stretches, so the few runs of one draw may miss it. */
  private static final int DRAWS_FOR_DISKS = 4;

  private final Machinery machinery;
  private final CompressionStage stage;
  private final Runnable afterEach;
  private final Semaphore turns = new Semaphore(AT_ONCE, true);
  private final Set<String> asked = ConcurrentHashMap.newKeySet();

  /** {@code afterEach} runs on the loop. */
  PageSampler(Machinery machinery, CompressionStage stage, Runnable afterEach) {
    this.machinery = machinery;
    this.stage = stage;
    this.afterEach = afterEach;
  }

  /** A request for a guest that already waits is answered with the earlier one. */
  void sample(String vm) {
    if (machinery.monitoring() instanceof GuestMonitoring monitoring && asked.add(vm)) {
      machinery
          .commands()
          .aside(
              () -> inTurn(monitoring, vm),
              failure ->
                  LoggerFactory.getLogger(PageSampler.class).debug("no sample vm={}", vm, failure));
    }
  }

  private void inTurn(GuestMonitoring monitoring, String vm) throws IOException {
    turns.acquireUninterruptibly();
    try {
      GuestMonitoring.Pages pages = monitoring.samplePages(vm, stage.sampleBytes());
      if (!pages.filled().isEmpty()) {
        Compressibility figures = measure(monitoring, vm, pages);
        machinery
            .loop()
            .post((core, _) -> {
              core.sampledCompression(vm, figures);
              afterEach.run();
            });
      }
    } finally {
      asked.remove(vm);
      turns.release();
    }
  }

  private Compressibility measure(
      GuestMonitoring monitoring, String vm, GuestMonitoring.Pages pages) throws IOException {
    Supplier<Codec> codecs = ReplaceableCodecs.of(machinery.hypervisor(), vm);
    CompressionStage.Sample all = stage.sample(pages.filled().toByteArray(), codecs);
    Compressibility.Builder figures =
        Compressibility.newBuilder().setPacked(all.packed()).setCoreBytesPerS(all.coreBytesPerS());
    if (machinery.hypervisor().capability(References.class).orElse(null)
        instanceof References own) {
      try (var table =
          BlockTable.load(
              new Indexes(own.indexFolder()), vm, machinery.hypervisor()::guest, _ -> true)) {
        if (table.awaitComplete()) {
          var sample = new DiskSample(table, stage, codecs);
          sample.add(pages);
          for (int i = 1; i < DRAWS_FOR_DISKS; i++) {
            sample.add(monitoring.samplePages(vm, stage.sampleBytes()));
          }
          figures.setDiskMatch(sample.match());
        }
      }
    }
    return figures.build();
  }
}
