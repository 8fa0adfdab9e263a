package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuProcess;

/**
 * The process that a {@link Deputy} starts. It takes the {@link Tickets} that are out, and resumes
 * their guests. It attaches to the hypervisor as a new agent would, so the old agent can do no
 * more, and the next one, after {@linkplain #await waiting} for it, cuts it off in turn. It keeps
 * trying until then.
 */
public final class Rescue {
  private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
  private static final Duration FIRST_WAIT = Duration.ofMillis(250);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(4);

  private static final Duration ATTACHES_WITHIN = Duration.ofMinutes(1);
  private static final Duration AWAITED_FOR = Duration.ofSeconds(10);

  private Rescue() {}

  /**
   * Gives this host's rescue, if one is under way, some time to end. An agent that cut it off would
   * resume nothing until it had a leader.
   */
  static void await(URI hypervisor, String host) throws IOException {
    String ending = String.join("\0", "", encode(hypervisor), encode(host), "");
    for (long pid : ProcessHandle.allProcesses().mapToLong(ProcessHandle::pid).toArray()) {
      var _ =
          Polling.holdsWithin(
              AWAITED_FOR,
              () -> {
                String line = QemuProcess.commandLine(pid);
                // A deputy's shell has the same words after its own.
                return !line.endsWith(ending)
                    || !line.startsWith("/")
                    || !line.contains(Rescue.class.getName());
              });
    }
  }

  private static String encode(Object name) {
    return URLEncoder.encode(name.toString(), UTF_8);
  }

  /** Names are passed in ASCII, which arrives whatever the locale. */
  static List<String> command(Path tickets, HypervisorDriver driver, URI hypervisor, String host) {
    return List.of(
        AgentJvm.java(),
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:-UsePerfData",
        "-Xmx64m",
        "-cp",
        System.getProperty("java.class.path"),
        Rescue.class.getName(),
        tickets.toString(),
        driver.getClass().getName(),
        encode(hypervisor),
        encode(host));
  }

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var tickets = new Tickets(Path.of(args[0]));
    Map<Long, String> stopped = tickets.takeAll();
    if (!stopped.isEmpty()) {
      HypervisorDriver driver =
          Class.forName(args[1]).asSubclass(HypervisorDriver.class).getConstructor().newInstance();
      URI uri = URI.create(URLDecoder.decode(args[2], UTF_8));
      String host = URLDecoder.decode(args[3], UTF_8);
      var lost = new CountDownLatch(1);
      try (Hypervisor hypervisor = attach(driver, uri, host, lost);
          ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        stopped.forEach((attempt, vm) ->
            threads.execute(() -> insist(() -> resume(hypervisor, vm, attempt, tickets), lost)));
      } catch (IOException e) {
        LOG.warn("the deputy cannot reach the hypervisor cause=\"{}\"", e.toString());
      }
    }
    System.exit(0);
  }

  /** Its daemon may be restarting. */
  private static Hypervisor attach(
      HypervisorDriver driver, URI uri, String host, CountDownLatch lost) throws IOException {
    var waited = Stopwatch.createStarted();
    for (boolean first = true; ; first = false) {
      try {
        return driver.attach(uri, host, lost::countDown);
      } catch (IOException e) {
        if (waited.elapsed().compareTo(ATTACHES_WITHIN) > 0) {
          throw e;
        } else if (first) {
          LOG.warn("the deputy waits for the hypervisor cause=\"{}\"", e.toString());
        }
        Polling.sleep(FIRST_WAIT);
      }
    }
  }

  /** A hypervisor may be slow to answer, or its storage away, and no agent may come. */
  private static void insist(BooleanSupplier done, CountDownLatch lost) {
    Duration wait = FIRST_WAIT;
    while (!done.getAsBoolean() && !Uninterruptibles.awaitUninterruptibly(lost, wait)) {
      wait = Comparators.min(wait.multipliedBy(2), LONGEST_WAIT);
    }
  }

  /** Returns whether nothing is left to try. */
  private static boolean resume(Hypervisor host, String vm, long attempt, Tickets tickets) {
    try {
      for (Hypervisor hypervisor : ShutOffGuests.withMover(host)) {
        if (!hypervisor.owns(vm, attempt)) {
          continue;
        }
        hypervisor.cancel(vm);
        Instant began = Instant.now();
        hypervisor.resume(vm, attempt);
        if (hypervisor.turnedAt(vm).orElse(null) instanceof Instant at && at.isAfter(began)) {
          tickets.noteResume(attempt, at);
        }
        LOG.warn("kept by the deputy of a dead or frozen agent vm={} attempt={}", vm, attempt);
      }
      return true;
    } catch (IOException e) {
      LOG.warn("not kept by the deputy vm={} attempt={} cause=\"{}\"", vm, attempt, e.toString());
      return false;
    }
  }
}
