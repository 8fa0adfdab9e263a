package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.raft.Cluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The faults of Ratis without this package's guards. If one stops failing, a guard can go. */
class PlainRatisIT {
  private static final List<String> IDS = List.of("s0", "s1", "s2");

  private final Map<String, RaftServer> running = new TreeMap<>();
  private final Network network;

  PlainRatisIT(@TempDir Path root) throws IOException {
    network = new Network(root, IDS);
  }

  @BeforeEach
  void startAll() throws IOException {
    for (String id : IDS) {
      start(id);
    }
  }

  @AfterEach
  void stopAll() throws IOException {
    network.close();
    running.values().parallelStream().forEach(server -> IOUtils.cleanup(null, server));
  }

  @Test
  void anOldDiskVotesAtOnceAndAcknowledgedWritesAreLost() throws IOException {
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
    start(followers.get(0));
    start(followers.get(1));

    assertThat(read(leaderAmong(followers))).isZero();
  }

  @Test
  void aBusyLeaderThatIsCutOffServesStaleReads() throws IOException {
    String old = leaderAmong(IDS);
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

  /** Ours, but with Ratis's own election timer in charge. */
  static RaftProperties properties(ReplicaConfig config) {
    RaftProperties properties =
        RatisSettings.properties(config.listen(), config.dataFolder(), 1000);
    Rpc.setTimeoutMin(properties, TimeDuration.valueOf(400, TimeUnit.MILLISECONDS));
    Rpc.setTimeoutMax(properties, TimeDuration.valueOf(600, TimeUnit.MILLISECONDS));
    return properties;
  }

  private void start(String id) throws IOException {
    ReplicaConfig config = network.plugIn(id, IDS);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(id))
            .setGroup(RatisSettings.group(config.cluster()))
            .setProperties(properties(config))
            .setStateMachine(new Counter())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    running.put(id, server);
    server.start();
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
    try {
      return Objects.requireNonNull(running.get(id)).getDivision(RatisSettings.GROUP).getInfo();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private CompletableFuture<RaftClientReply> write(String id) throws IOException {
    return send(id, RaftClientRequest.writeRequestType());
  }

  private int read(String id) throws IOException {
    Message count = send(id, RaftClientRequest.readRequestType()).join().getMessage();
    return Integer.parseInt(count.getContent().toStringUtf8());
  }

  private CompletableFuture<RaftClientReply> send(String id, RaftClientRequest.Type type)
      throws IOException {
    return Objects.requireNonNull(running.get(id))
        .submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(ClientId.randomId())
                .setServerId(RaftPeerId.valueOf(id))
                .setGroupId(RatisSettings.GROUP)
                .setMessage(Message.valueOf("one"))
                .setType(type)
                .build());
  }

  private static final class Counter extends BaseStateMachine {
    private final AtomicInteger count = new AtomicInteger();

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      count.incrementAndGet();
      return super.applyTransaction(transaction);
    }

    @Override
    public CompletableFuture<Message> query(Message request) {
      return CompletableFuture.completedFuture(Message.valueOf(count.toString()));
    }
  }
}
