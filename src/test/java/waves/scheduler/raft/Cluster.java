package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Replicas in one JVM, on real sockets and disks. It remembers every acknowledged write. */
final class Cluster implements AutoCloseable {
  static final String SPARE = "spare";
  static final int SNAPSHOT_EVERY = 200;

  private record Replica(ReplicatedLog log, Journal journal) {}

  final Network network;
  final List<String> ids;
  final List<String> acknowledged = new ArrayList<>();
  private final Map<String, Replica> running = new TreeMap<>();
  private final int snapshotEvery;
  private int written;

  Cluster(Path root, int size) throws IOException {
    this(root, size, SNAPSHOT_EVERY);
  }

  Cluster(Path root, int size, int snapshotEvery) throws IOException {
    this.snapshotEvery = snapshotEvery;
    ids = IntStream.range(0, size).mapToObj(i -> "s" + i).toList();
    List<String> machines = new ArrayList<>(ids);
    machines.add(SPARE);
    network = new Network(root, machines);
  }

  static Cluster started(Path root, int size) throws IOException {
    Cluster cluster = new Cluster(root, size);
    cluster.start(cluster.ids);
    cluster.awaitAgreement();
    return cluster;
  }

  static ConditionFactory await() {
    return Awaitility.await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofSeconds(30));
  }

  void start(List<String> replicas) throws IOException {
    for (String id : replicas) {
      start(id, ids);
    }
  }

  void start(String id) throws IOException {
    start(id, ids);
  }

  void start(String id, List<String> members) throws IOException {
    Journal journal = new Journal();
    running.put(
        id,
        new Replica(
            RatisLog.start(network.plugIn(id, members).snapshottingEvery(snapshotEvery), journal),
            journal));
  }

  /** Side by side, since Ratis takes up to a second to close. */
  void stop(String... replicas) {
    try (ExecutorService closing = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String id : replicas) {
        network.unplug(id);
        closing.execute(Objects.requireNonNull(running.remove(id)).log()::close);
      }
    }
  }

  ReplicatedLog log(String id) {
    return Objects.requireNonNull(running.get(id)).log();
  }

  Journal journal(String id) {
    return Objects.requireNonNull(running.get(id)).journal();
  }

  /** Waits for a leader, and returns the one of the highest term. */
  String leader() {
    return await().until(this::currentLeader, Optional::isPresent).orElseThrow();
  }

  List<String> followers() {
    String leader = leader();
    return running.keySet().stream().filter(id -> !id.equals(leader)).toList();
  }

  /** Commits fresh entries, going on with the next leader if this one falls. */
  void write(int count) {
    int goal = acknowledged.size() + count;
    while (acknowledged.size() < goal) {
      String leader = leader();
      Journal journal = journal(leader);
      long term = journal.leadingTerm();
      List<String> sent = new ArrayList<>();
      while (sent.size() < goal - acknowledged.size()) {
        sent.add("entry " + written++);
        log(leader).submit(term, sent.getLast().getBytes(UTF_8));
      }
      await()
          .until(() -> journal.entries().contains(sent.getLast()) || journal.leadingTerm() != term);
      sent.retainAll(journal.entries());
      acknowledged.addAll(sent);
    }
  }

  /** Waits until every running replica is ready and has the same entries, none of them lost. */
  void awaitAgreement() {
    await()
        .untilAsserted(() -> {
          List<String> entries = journal(leader()).entries();
          assertThat(entries.stream().filter(acknowledged::contains).toList())
              .isEqualTo(acknowledged);
          running.forEach((id, replica) -> {
            ReplicaHealth health = replica.log().health();
            assertThat(health.ready()).as("%s is %s", id, health).isTrue();
            assertThat(replica.journal().entries()).as(id).isEqualTo(entries);
          });
        });
  }

  @Override
  public void close() throws IOException {
    network.close();
    stop(running.keySet().toArray(String[]::new));
  }

  private Optional<String> currentLeader() {
    long term = running.values().stream().mapToLong(r -> r.log().health().term()).max().orElse(0);
    return running.keySet().stream().filter(id -> journal(id).leadsIn(term)).findFirst();
  }
}
