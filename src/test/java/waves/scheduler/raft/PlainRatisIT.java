package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.raft.Cluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.scheduler.raft.Replicas.Applied;

/** The faults of Ratis without this package's guards. If one stops failing, a guard can go. */
class PlainRatisIT {
  private static final List<String> IDS = List.of("s0", "s1", "s2");

  private final Map<String, PlainRatis> running = new TreeMap<>();
  private final Network network;
  private final Path root;

  PlainRatisIT(@TempDir Path root) throws IOException {
    this.root = root;
    network = new Network(root, IDS);
  }

  @AfterEach
  void stopAll() throws IOException {
    network.close();
    running.values().parallelStream().forEach(server -> IOUtils.cleanup(null, server));
  }

  @Test
  void anOldDiskVotesAtOnceAndAcknowledgedWritesAreLost() throws IOException {
    start(IDS);
    String leader = leaderAmong(IDS);
    List<String> followers = without(leader);
    await().until(() -> followers.stream().allMatch(id -> info(id).getLastAppliedIndex() >= 0));
    stop(followers.get(0));
    network.backUp(followers.get(1));
    for (int i = 0; i < 100; i++) {
      assertThat(write(leader).join().isSuccess()).isTrue();
    }
    stop(leader);
    stop(followers.get(1));

    network.rewind(followers.get(1));
    start(followers);

    assertThat(read(leaderAmong(followers))).isZero();
  }

  @Test
  void aBusyLeaderThatIsCutOffServesStaleReads() throws IOException {
    start(IDS);
    String old = leaderAmong(IDS);
    assertThat(read(old)).isZero();
    network.cut(old, true);

    await()
        .until(() -> {
          write(old);
          return without(old).stream().anyMatch(id -> info(id).isLeaderReady());
        });
    CompletableFuture<RaftClientReply> acknowledged = write(leaderAmong(without(old)));
    await().until(() -> !write(old).isDone() && acknowledged.isDone());

    assertThat(acknowledged.join().isSuccess()).isTrue();
    assertThat(read(old)).isZero();
  }

  /** On waking, its reader races with its stepping down, and nearly always wins. */
  @Test
  void aLeaderThatWasFrozenServesStaleReads() throws IOException {
    Path folder = Files.createDirectory(root.resolve("processes"));
    try (var replicas = new Replicas(folder, 3, 0, 0, "-XX:TieredStopAtLevel=1")) {
      replicas.main = PlainReplicaMain.class;
      replicas.startAll();

      assertThat(IntStream.range(0, 30).anyMatch(_ -> readsStaleOnWaking(replicas))).isTrue();
    }
  }

  private static boolean readsStaleOnWaking(Replicas replicas) {
    Applied old = replicas.next(_ -> true);
    replicas.freeze(old.id(), true);
    Applied fresh =
        replicas.next(read -> read.count() > old.count() || !read.id().equals(old.id()));
    int from = replicas.mark();
    replicas.freeze(old.id(), false);
    long laterNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(500);
    replicas.next(read -> read.askedNanos() > laterNanos);
    return replicas.since(from).stream()
        .anyMatch(read -> read.askedNanos() > fresh.seenNanos() && read.count() < fresh.count());
  }

  private void start(List<String> ids) throws IOException {
    for (String id : ids) {
      running.put(id, new PlainRatis(network.plugIn(id, IDS)));
    }
  }

  private void stop(String id) throws IOException {
    network.unplug(id);
    Objects.requireNonNull(running.remove(id)).close();
  }

  private static List<String> without(String id) {
    return IDS.stream().filter(other -> !other.equals(id)).toList();
  }

  private String leaderAmong(List<String> ids) {
    return await()
        .until(
            () -> ids.stream().filter(id -> info(id).isLeaderReady()).findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  private DivisionInfo info(String id) {
    return ratis(id).info();
  }

  private CompletableFuture<RaftClientReply> write(String id) throws IOException {
    return ratis(id).send(RaftClientRequest.writeRequestType());
  }

  private int read(String id) throws IOException {
    return PlainRatis.count(ratis(id).send(RaftClientRequest.readRequestType()).join());
  }

  private PlainRatis ratis(String id) {
    return Objects.requireNonNull(running.get(id));
  }
}
