package waves.scheduler.raft;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What this process has spent on its own work since it started. A successor would spend it too.
 *
 * @param pausedMs how long the garbage collector has stopped it
 * @param cores how many it may use
 */
record OwnWork(long cpuMs, long pausedMs, int cores) {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** Concurrent collectors also count their cycles, during which the process runs on. */
  private static final List<GarbageCollectorMXBean> PAUSES =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  static OwnWork soFar() {
    return new OwnWork(
        TimeUnit.NANOSECONDS.toMillis(SYSTEM.getProcessCpuTime()),
        PAUSES.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum(),
        CORES);
  }
}
