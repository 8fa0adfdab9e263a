package waves.scheduler.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The processes that hold the agents, and what is leased to them. */
final class Crowds {
  /** They share one thread, which more would keep busy after a failover. */
  private static final int MOST_HOSTS = 3_000;

  private static final int PORT = 12_003;

  /** How far two machines' clocks may drift apart between two lines. */
  private static final long DRIFT_NANOS = 5_000;

  /** For each process, how far this machine's clock is ahead of its own. */
  private final long[] aheadNanos;

  private final long[] terms;
  private final double[] rates;
  private final int[] stopped;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Map<String, Long> firstBytes = new HashMap<>();
  private final Map<String, Long> pauseEnds = new HashMap<>();
  private final List<Double> pausesS = new ArrayList<>();
  private final NavigableSet<Long> landingsNanos = new TreeSet<>();
  private int churned;
  private double leasedBytes;
  private long countedNanos = System.nanoTime();

  Crowds(int hosts) {
    int count = Math.ceilDiv(hosts, MOST_HOSTS);
    aheadNanos = new long[count];
    terms = new long[count];
    rates = new double[count];
    stopped = new int[count];
  }

  Crowds(Ground ground, BigHall hall, int hosts) throws IOException {
    this(hosts);
    start(ground, hall);
  }

  void start(Ground ground, BigHall hall) throws IOException {
    launch(ground, hall, _ -> true, (line, index) -> hear(index, line.split(" ")));
  }

  /** Starts some of the processes, and passes what they print to the machine that listens. */
  void startFor(String listener, Ground ground, BigHall hall, IntPredicate own) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    ScaleBench.untilS(() -> {
      try {
        return sockets.add(new Socket(listener, PORT));
      } catch (ConnectException notYet) {
        return false;
      }
    });
    sockets.getFirst().setTcpNoDelay(true);
    var out = new PrintWriter(sockets.getFirst().getOutputStream(), true, UTF_8);
    launch(
        ground,
        hall,
        own,
        (line, index) -> out.println(index + " " + System.nanoTime() + " " + line));
  }

  /** Hears the processes of other machines. */
  void listen(String address) throws IOException {
    var server = new ServerSocket();
    server.bind(new InetSocketAddress(address, PORT));
    Arrays.fill(aheadNanos, Long.MAX_VALUE / 2);
    RegionBench.keep(() -> {
      while (true) {
        var in = new BufferedReader(new InputStreamReader(server.accept().getInputStream(), UTF_8));
        Thread.ofPlatform().daemon().start(() -> in.lines().forEach(this::hearFromAfar));
      }
    });
  }

  /** The line that came quickest tells how the clocks differ, but for its own time on the way. */
  private synchronized void hearFromAfar(String line) {
    String[] words = line.split(" ", -1);
    int index = Integer.parseInt(words[0]);
    aheadNanos[index] =
        Math.min(aheadNanos[index] + DRIFT_NANOS, System.nanoTime() - Long.parseLong(words[1]));
    hear(index, Arrays.copyOfRange(words, 2, words.length));
  }

  private void launch(Ground ground, BigHall hall, IntPredicate own, ObjIntConsumer<String> hearer)
      throws IOException {
    int count = terms.length;
    for (int index : IntStream.range(0, count).filter(own).toArray()) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx8g",
                  "-XX:+UseZGC",
                  "-Dorg.slf4j.simpleLogger.log.waves=error",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Crowd.class.getName(),
                  ground.clusterPath().toString(),
                  Integer.toString(hall.vms()),
                  Integer.toString(hall.shrink()),
                  Integer.toString(index),
                  Integer.toString(count))
              .redirectError(ground.folder().resolve("crowd-" + index + ".log").toFile())
              .start();
      processes.add(process);
      Thread.ofPlatform()
          .daemon()
          .start(() -> process.inputReader().lines().forEach(line -> hearer.accept(line, index)));
    }
  }

  /** Has a host {@code churn}, be {@code cut} off, or {@code heal}. */
  void order(String what, String host) throws IOException {
    for (Process process : processes) {
      process.outputWriter().append(what + " " + host + "\n").flush();
    }
  }

  /** When the host first sent a guest's memory, by {@link System#nanoTime}, if it has. */
  synchronized @Nullable Long firstByteNanos(String host) {
    return firstBytes.get(host);
  }

  synchronized int churned() {
    return churned;
  }

  /** When guests have run at their destinations since then, by {@link System#nanoTime}. */
  synchronized List<Long> landingsSince(long nanos) {
    return List.copyOf(landingsNanos.tailSet(nanos));
  }

  synchronized void awaitLanding(long sinceNanos) throws InterruptedException {
    while (landingsNanos.ceiling(sinceNanos) == null) {
      wait();
    }
  }

  /** The pauses that have ended since the last call. */
  synchronized List<Double> takePausesS() {
    List<Double> taken = new ArrayList<>(pausesS);
    pausesS.clear();
    return taken;
  }

  private synchronized void hear(int index, String[] words) {
    switch (words[0]) {
      case "churned" -> churned++;
      case "lands" -> landingsNanos.add(Long.parseLong(words[2]) + aheadNanos[index]);
      case "sends" ->
          firstBytes.putIfAbsent(words[1], Long.parseLong(words[2]) + aheadNanos[index]);
      case "stops", "runs" -> {
        // Two processes tell of a pause's ends, in either order.
        long nanos = Long.parseLong(words[2]) + aheadNanos[index];
        if (pauseEnds.putIfAbsent(words[1], nanos) instanceof Long other) {
          pausesS.add(Math.abs(nanos - other) / 1e9);
        }
      }
      default -> hearRate(index, words);
    }
  }

  private synchronized void hearRate(int index, String[] words) {
    leasedBytes();
    terms[index] = Long.parseLong(words[0]);
    rates[index] = Double.parseDouble(words[1]);
    stopped[index] = Integer.parseInt(words[2]);
    notifyAll();
  }

  /** Waits until some guest waits for an outcome, or until none does. */
  synchronized void awaitStoppedGuest(boolean some) throws InterruptedException {
    while (hasStoppedGuest() != some) {
      wait();
    }
  }

  synchronized boolean hasStoppedGuest() {
    return Arrays.stream(stopped).sum() > 0;
  }

  /** The newest term in which any agent holds a rate. */
  synchronized long term() {
    return Arrays.stream(terms).max().orElseThrow();
  }

  synchronized double bytesPerS() {
    if (!processes.stream().allMatch(Process::isAlive)) {
      throw new IllegalStateException("a process of agents has ended; see crowd-*.log");
    }
    return Arrays.stream(rates).sum();
  }

  /** All that has been leased so far. */
  synchronized double leasedBytes() {
    long nowNanos = System.nanoTime();
    leasedBytes += bytesPerS() * (nowNanos - countedNanos) / 1e9;
    countedNanos = nowNanos;
    return leasedBytes;
  }
}
