package waves.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.RememberedDefinitions.Examination;
import waves.control.proto.GuestDisk;

/**
 * Measures the movable disks of shut-off guests aside, once for each examination of their
 * definitions. That can start a program for each image, so a listing waits only briefly for it.
 */
final class ShutOffDisks {
  private static final Logger LOG = LoggerFactory.getLogger(ShutOffDisks.class);
  static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int THREADS = 4;

  /** It may take long. */
  interface Measurer {
    List<GuestDisk> movableDisks(String vm) throws IOException;
  }

  private record Measured(Examination examination, List<GuestDisk> disks) {}

  private final Measurer measurer;
  private final Executor aside;
  private final Map<String, Measured> measured = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();

  /** A measurement has found something that the last listing lacks. */
  private volatile boolean hasNews;

  ShutOffDisks(Measurer measurer) {
    this.measurer = measurer;
    var threads =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("shut-off-disks").daemon().factory());
    threads.allowCoreThreadTimeOut(true);
    aside = threads;
  }

  /**
   * Follows a listing's definitions, which are given by name. It does not wait if it is still at
   * work for an earlier listing.
   *
   * @param all says to measure even those that have not been examined again
   */
  void renew(Map<String, Examination> listed, boolean all) {
    measured.keySet().retainAll(listed.keySet());
    underWay.values().removeIf(CompletableFuture::isDone);
    boolean isBehind = underWay.size() >= THREADS;
    List<CompletableFuture<?>> begun = new ArrayList<>();
    listed.forEach((vm, examination) -> {
      boolean isCurrent =
          measured.get(vm) instanceof Measured last && last.examination.equals(examination);
      if ((all || !isCurrent) && !underWay.containsKey(vm)) {
        CompletableFuture<?> job =
            CompletableFuture.runAsync(() -> measure(vm, examination), aside);
        underWay.put(vm, job);
        begun.add(job);
      }
    });
    CompletableFuture.allOf(begun.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, isBehind ? 0 : PATIENCE.toNanos(), NANOSECONDS)
        .join();
    hasNews = false;
  }

  private void measure(String vm, Examination examination) {
    try {
      var now = new Measured(examination, measurer.movableDisks(vm));
      if (!(measured.put(vm, now) instanceof Measured last
          && last.disks.equals(now.disks)
          && last.examination.version() == examination.version())) {
        hasNews = true;
      }
    } catch (IOException e) {
      LOG.info("cannot list the movable disks vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  /** Empty unless they have been measured since the definition last changed. */
  Optional<List<GuestDisk>> of(String vm, Examination examination) {
    return Optional.ofNullable(measured.get(vm))
        .filter(last -> last.examination.version() == examination.version())
        .map(Measured::disks);
  }

  boolean hasNews() {
    return hasNews;
  }
}
