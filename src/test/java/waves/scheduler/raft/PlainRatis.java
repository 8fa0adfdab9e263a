package waves.scheduler.raft;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import org.apache.ratis.server.RaftServerConfigKeys.Read;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.TimeDuration;

/** A Ratis server with none of this package's guards, and its strictest reads. It counts writes. */
final class PlainRatis implements Closeable {
  private final RaftServer server;

  PlainRatis(ReplicaConfig config) throws IOException {
    RaftProperties properties =
        RatisSettings.properties(config.listen(), config.dataFolder(), 1000);
    Rpc.setTimeoutMin(properties, TimeDuration.valueOf(400, TimeUnit.MILLISECONDS));
    Rpc.setTimeoutMax(properties, TimeDuration.valueOf(600, TimeUnit.MILLISECONDS));
    Read.setOption(properties, Read.Option.LINEARIZABLE);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.id()))
            .setGroup(RatisSettings.group(config.cluster()))
            .setProperties(properties)
            .setStateMachine(new Counter())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    server.start();
  }

  static int count(RaftClientReply read) {
    return Integer.parseInt(read.getMessage().getContent().toStringUtf8());
  }

  DivisionInfo info() {
    try {
      return server.getDivision(RatisSettings.GROUP).getInfo();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CompletableFuture<RaftClientReply> send(RaftClientRequest.Type type) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(ClientId.randomId())
            .setServerId(server.getId())
            .setGroupId(RatisSettings.GROUP)
            .setMessage(Message.valueOf("one"))
            .setType(type)
            .build());
  }

  @Override
  public void close() throws IOException {
    server.close();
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
