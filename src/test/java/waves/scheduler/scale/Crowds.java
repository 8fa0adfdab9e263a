package waves.scheduler.scale;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The processes that hold the agents, and what is leased to them. */
final class Crowds {
  /** They share one thread, which more would keep busy after a failover. */
  private static final int MOST_HOSTS = 3_000;

  private final long[] terms;
  private final double[] rates;
  private final int[] stopped;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Map<String, Long> firstBytes = new HashMap<>();
  private final Map<String, Long> pauseEnds = new HashMap<>();
  private final List<Double> pausesS = new ArrayList<>();
  private int churned;
  private double leasedBytes;
  private long countedNanos = System.nanoTime();

  Crowds(Ground ground, BigHall hall, int hosts) throws IOException {
    int count = Math.ceilDiv(hosts, MOST_HOSTS);
    terms = new long[count];
    rates = new double[count];
    stopped = new int[count];
    for (int i = 0; i < count; i++) {
      int index = i;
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
          .start(() -> process.inputReader().lines().forEach(line -> hear(index, line.split(" "))));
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

  /** The pauses that have ended since the last call. */
  synchronized List<Double> takePausesS() {
    List<Double> taken = new ArrayList<>(pausesS);
    pausesS.clear();
    return taken;
  }

  private synchronized void hear(int index, String[] words) {
    switch (words[0]) {
      case "churned" -> churned++;
      case "sends" -> firstBytes.putIfAbsent(words[1], Long.parseLong(words[2]));
      case "stops", "runs" -> {
        // Two processes tell of a pause's ends, in either order.
        long nanos = Long.parseLong(words[2]);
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
