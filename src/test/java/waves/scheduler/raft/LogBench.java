package waves.scheduler.raft;

import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import waves.scheduler.raft.Replicas.Applied;

/** Commit latency, failover times and a soak under random faults. {@code bench/log} runs it. */
final class LogBench {
  private enum Fault {
    KILL,
    FREEZE,
    CUT,
    WIPE,
    REWIND
  }

  private LogBench() {}

  /** Takes a scratch folder, the number of replicas, and the number of faults of each kind. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Path root = Path.of(args[0]);
    int size = Integer.parseInt(args[1]);
    int rounds = Integer.parseInt(args[2]);
    System.out.println("| case | count | median ms | p99 ms | worst ms |");
    if (rounds == 0) {
      starved(root, size);
      return;
    }
    try (Replicas replicas =
        new Replicas(Files.createTempDirectory(root, "big"), size, 0.4, 30 << 20)) {
      latency(replicas, "commit of 30 MiB");
    }
    try (Replicas replicas =
        new Replicas(Files.createTempDirectory(root, "small"), size, 500, 200)) {
      latency(replicas, "commit of 200 bytes, 500 a second");
      Random random = new Random(1);
      for (Fault fault : Fault.values()) {
        List<Long> nanos = new ArrayList<>();
        for (int i = 0; i < rounds; i++) {
          nanos.add(failover(replicas, fault, random));
        }
        print(fault + " of the leader, to the next commit", nanos);
      }
      killsInInstalls(replicas, rounds, random);
      System.out.println("divergent entries: " + replicas.divergent().size());
      System.exit(replicas.divergent().isEmpty() ? 0 : 1);
    }
  }

  private static void latency(Replicas replicas, String name)
      throws IOException, InterruptedException {
    replicas.startAll();
    replicas.next(Applied::byLeader);
    Thread.sleep(Duration.ofSeconds(5));
    int from = replicas.mark();
    Thread.sleep(Duration.ofSeconds(20));
    List<Applied> commits = replicas.since(from).stream().filter(Applied::byLeader).toList();
    long elections = commits.getLast().term() - commits.getFirst().term();
    print(
        name + " (" + elections + " elections)",
        commits.stream().map(Applied::latencyNanos).toList());
  }

  private static long failover(Replicas replicas, Fault fault, Random random)
      throws IOException, InterruptedException {
    Applied before = replicas.next(Applied::byLeader);
    String victim = before.id();
    if (fault == Fault.REWIND) {
      replicas.freeze(victim, true);
      replicas.network.backUp(victim);
      replicas.freeze(victim, false);
    }
    Thread.sleep(500 + random.nextInt(500));
    Applied last = replicas.next(Applied::byLeader);
    long began = System.nanoTime();
    switch (fault) {
      case FREEZE -> replicas.freeze(victim, true);
      case CUT -> replicas.network.cut(victim, true);
      default -> replicas.kill(victim);
    }
    Applied after =
        replicas.next(a -> a.byLeader() && (a.term() > last.term() || !victim.equals(last.id())));
    switch (fault) {
      case FREEZE -> replicas.freeze(victim, false);
      case CUT -> replicas.network.cut(victim, false);
      case WIPE -> replicas.network.wipe(victim);
      case REWIND -> replicas.network.rewind(victim);
      case KILL -> {}
    }
    if (fault != Fault.FREEZE && fault != Fault.CUT) {
      replicas.start(victim);
    }
    long rejoinedAfter = replicas.next(a -> a.id().equals(victim)).seenNanos();
    long current = replicas.next(a -> a.byLeader() && a.seenNanos() > rejoinedAfter).count();
    replicas.next(a -> a.id().equals(victim) && a.count() > current);
    return after.seenNanos() - began;
  }

  /** Wipes a follower, and kills it again within moments of the first sign of a snapshot. */
  private static void killsInInstalls(Replicas replicas, int rounds, Random random)
      throws IOException, InterruptedException {
    List<Long> nanos = new ArrayList<>();
    for (int i = 0; i < rounds; i++) {
      String victim = replicas.next(a -> !a.byLeader()).id();
      replicas.kill(victim);
      replicas.network.wipe(victim);
      replicas.start(victim);
      Path incoming = replicas.network.disk(victim).resolve(victim + "/incoming");
      Cluster.await().pollInterval(Duration.ofMillis(1)).until(() -> Files.exists(incoming));
      Thread.sleep(random.nextInt(60));
      replicas.kill(victim);
      long began = System.nanoTime();
      replicas.start(victim);
      long current = replicas.next(Applied::byLeader).count();
      nanos.add(
          replicas.next(a -> a.id().equals(victim) && a.count() > current).seenNanos() - began);
    }
    print("KILL of a follower in a snapshot's install, to its catching up", nanos);
  }

  /** With no faults, but 40 busy threads for each core. */
  private static void starved(Path root, int size) throws IOException, InterruptedException {
    try (Replicas replicas =
        new Replicas(Files.createTempDirectory(root, "starved"), size, 20, 200)) {
      replicas.startAll();
      replicas.next(Applied::byLeader);
      Thread.sleep(Duration.ofSeconds(5));
      Applied first = replicas.next(Applied::byLeader);
      int from = replicas.mark();
      long until = System.nanoTime() + Duration.ofSeconds(60).toNanos();
      try (var busy = Executors.newCachedThreadPool()) {
        for (int i = 0; i < 40 * Runtime.getRuntime().availableProcessors(); i++) {
          busy.execute(() -> {
            while (System.nanoTime() < until) {
              Thread.onSpinWait();
            }
          });
        }
      }
      Applied last = replicas.next(Applied::byLeader);
      List<Long> gaps = new ArrayList<>();
      long before = first.seenNanos();
      for (Applied commit : replicas.since(from).stream().filter(Applied::byLeader).toList()) {
        gaps.add(commit.seenNanos() - before);
        before = commit.seenNanos();
      }
      print("between commits, starved (" + (last.term() - first.term()) + " new terms)", gaps);
    }
  }

  private static void print(String name, List<Long> nanos) {
    Map<Integer, Double> at = Quantiles.percentiles().indexes(50, 99, 100).compute(nanos);
    System.out.printf("| %s | %d |", name, nanos.size());
    at.values().forEach(value -> System.out.printf(" %.1f |", value / 1e6));
    System.out.println();
  }
}
