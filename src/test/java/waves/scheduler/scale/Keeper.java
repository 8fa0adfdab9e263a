package waves.scheduler.scale;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.scheduler.counters.CounterSource.MIGRATION_OCTETS;
import static waves.scheduler.counters.CounterSource.OCTETS;
import static waves.scheduler.counters.CounterSource.SPEED;

import com.google.common.io.MoreFiles;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import waves.scheduler.api.ApiClient;
import waves.site.Link;

/**
 * Runs one scheduler, and its page of counters that shows links with few tenants. If that scheduler
 * leads when the {@link Timetable} says so, it is killed, and later started on an empty disk.
 */
final class Keeper {
  private static final double TENANTS_SHARE = 0.05;
  private static final double MIGRATION_SHARE = 0.7;

  private final String id;
  private final Ground ground;
  private final String launcher;
  private final HttpServer counters;
  private final Set<Process> killed = ConcurrentHashMap.newKeySet();
  private volatile Process process;

  Keeper(String id, Ground ground, String launcher, List<Link> links) throws IOException {
    this.id = id;
    this.ground = ground;
    this.launcher = launcher;
    long beganNanos = System.nanoTime();
    System.setProperty("sun.net.httpserver.nodelay", "true");
    counters = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    counters.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = page(links, (System.nanoTime() - beganNanos) / 1e9);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    counters.start();
    process = start("first");
    Runtime.getRuntime().addShutdownHook(new Thread(this::cutPower));
  }

  /** It counts a full budget of migration. Counters that miss the moves' bytes halve the room. */
  private static byte[] page(List<Link> links, double afterS) {
    var page = new StringBuilder();
    for (Link link : links) {
      String label = "{link=\"" + link.name() + "\"} ";
      page.append(SPEED + label + link.bytesPerS() * 8 + "\n");
      page.append(
          OCTETS
              + label
              + Math.round((TENANTS_SHARE + MIGRATION_SHARE) * link.bytesPerS() * afterS)
              + "\n");
      page.append(
          MIGRATION_OCTETS
              + label
              + Math.round(MIGRATION_SHARE * link.bytesPerS() * afterS)
              + "\n");
    }
    return page.toString().getBytes(UTF_8);
  }

  /** Kills the scheduler if it runs, and starts it on this disk. A new name is an empty one. */
  void restart(String disk) throws IOException {
    cutPower();
    process.onExit().join();
    process = start(disk);
  }

  void signal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, process.pid())).start().waitFor();
  }

  double cpuS() {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }

  void followTimetable() throws IOException, InterruptedException {
    try (ApiClient client = ground.client()) {
      Long acknowledged = null;
      while (acknowledged == null) {
        Thread.sleep(5_000);
        acknowledged = client.status().acknowledgedEpochMs();
      }
      var timetable = new Timetable(acknowledged);
      Timetable.await(Timetable.plus(timetable.kill(), -2));
      if (client.status().leader().equals(id)) {
        ScaleBench.show("leader's resident memory", residentMib(), "MiB");
        Timetable.await(timetable.kill());
        cutPower();
        Timetable.await(timetable.comeback());
        process = start("second");
        Timetable.await(timetable.end());
        ScaleBench.show("snapshot", largestSnapshot(own("second").toFile()) / 0x1p20, "MiB");
      } else {
        Timetable.await(timetable.end());
      }
    }
  }

  /** Kills the scheduler, without waiting. */
  void cutPower() {
    killed.add(process);
    process.destroyForcibly();
  }

  /** Starts it with no high-water mark, as after a reboot. */
  void restorePower() throws IOException {
    process.onExit().join();
    MoreFiles.deleteDirectoryContents(own("first").resolve("run"), ALLOW_INSECURE);
    process = start("first");
  }

  private Path own(String disk) {
    return ground.folder().resolve(id + "-" + disk);
  }

  private Process start(String disk) throws IOException {
    Path own = own(disk);
    var command =
        new ProcessBuilder(
            launcher,
            "scheduler",
            "--id=" + id,
            "--cluster=" + ground.clusterPath(),
            "--data=" + own.resolve("data"),
            "--runtime=" + own.resolve("run"),
            "--counters=http://127.0.0.1:" + counters.getAddress().getPort() + "/");
    if (System.getenv("SCHEDULER_CORES") instanceof String lists) {
      int index = ground.cluster().schedulers().indexOf(ground.cluster().scheduler(id));
      command.command().addAll(0, List.of("taskset", "-c", lists.split(" ", -1)[index]));
    }
    Redirect log = Redirect.appendTo(ground.folder().resolve(id + ".log").toFile());
    Process started = command.redirectErrorStream(true).redirectOutput(log).start();
    var _ = started.onExit().thenAccept(this::failUnlessKilled);
    return started;
  }

  private void failUnlessKilled(Process ended) {
    if (!killed.contains(ended)) {
      ScaleBench.fail(
          new IllegalStateException(
              "scheduler %s has exited with %d; see %s.log".formatted(id, ended.exitValue(), id)));
    }
  }

  /** Stops the scheduler for a full collection, and leaves a count by class beside its log. */
  double liveMib() throws IOException, InterruptedException {
    Path counts = ground.folder().resolve(id + ".classes");
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram")
        .redirectOutput(counts.toFile())
        .start()
        .waitFor();
    String total = Files.readAllLines(counts).getLast();
    return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1)) / 0x1p20;
  }

  double residentMib() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
            .filter(line -> line.startsWith("VmRSS:"))
            .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")))
            .sum()
        / 1024;
  }

  /** Files come and go meanwhile, which {@link Files#walk} would not bear. */
  private static long largestSnapshot(File file) {
    File[] within = file.listFiles();
    if (within != null) {
      return Stream.of(within).mapToLong(Keeper::largestSnapshot).max().orElse(0);
    }
    return file.getName().matches("snapshot\\.\\d+_\\d+") ? file.length() : 0;
  }
}
