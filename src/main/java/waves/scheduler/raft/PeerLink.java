package waves.scheduler.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.InputStream;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusException;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import waves.net.Address;
import waves.net.Credentials;
import waves.net.Identity;
import waves.scheduler.raft.wire.DefinitionsFound;
import waves.scheduler.raft.wire.DefinitionsWanted;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.Report;

/**
 * A connection to one other replica, for polls and votes. Polls keep it open, so an election waits
 * neither for a handshake nor for gRPC's reconnection back-off, which grows to two minutes.
 */
final class PeerLink implements AutoCloseable {
  static final String SERVICE = "waves.replica.Replica";
  static final MethodDescriptor<Poll, Report> POLL = method("Poll", Poll.parser(), Report.parser());
  static final MethodDescriptor<DefinitionsWanted, DefinitionsFound> DEFINITIONS =
      method("Definitions", DefinitionsWanted.parser(), DefinitionsFound.parser());
  private static final long DEFINITIONS_TIMEOUT_S = 60;
  private static final long TIMEOUT_MS = 2_000;
  private static final int POLLS_OF_PATIENCE = 2;

  /** It may carry all that an earlier release could revoke: 10,000 names of a kilobyte. */
  private static final int MOST_REPORT_BYTES = 16 << 20;

  private final Address address;
  private final ManagedChannel channel;
  private ConnectivityState failedIn = ConnectivityState.IDLE;
  private int failedPolls;

  PeerLink(String peer, Address address, Credentials credentials) {
    this.address = address;
    channel = channel(peer, address, credentials);
  }

  private static <Q extends MessageLite, A extends MessageLite> MethodDescriptor<Q, A> method(
      String name, Parser<Q> request, Parser<A> answer) {
    return MethodDescriptor.newBuilder(new Codec<>(request), new Codec<>(answer))
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
        .build();
  }

  Address address() {
    return address;
  }

  static ManagedChannel channel(String peer, Address address, Credentials credentials) {
    return NettyChannelBuilder.forAddress(address.host(), address.port())
        .sslContext(
            GrpcUtil.buildSslContextForClient(
                RatisSettings.tls(credentials, Identity.scheduler(peer)::equals)))
        .proxyDetector(_ -> null)
        .disableRetry()
        .maxInboundMessageSize(MOST_REPORT_BYTES)
        .build();
  }

  /** Called from one thread. */
  Report poll(Poll poll) throws StatusException {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    try {
      Report report = ClientCalls.blockingUnaryCall(channel, POLL, options, poll);
      failedPolls = 0;
      return report;
    } catch (StatusRuntimeException e) {
      redialIfStuck();
      throw e.getStatus().asException();
    }
  }

  /** One of the peer's files of guests' definitions, or with an empty name all their names. */
  DefinitionsFound definitions(String name) throws StatusException {
    try {
      return ClientCalls.blockingUnaryCall(
          channel,
          DEFINITIONS,
          CallOptions.DEFAULT.withDeadlineAfter(DEFINITIONS_TIMEOUT_S, TimeUnit.SECONDS),
          DefinitionsWanted.newBuilder().setName(name).build());
    } catch (StatusRuntimeException e) {
      throw e.getStatus().asException();
    }
  }

  Future<RequestVoteReplyProto> requestVote(RequestVoteRequestProto request) {
    return RaftServerProtocolServiceGrpc.newFutureStub(channel).requestVote(request);
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  /**
   * Patient with a slow peer: on a starved machine, a handshake begun anew each time never ends.
   */
  private void redialIfStuck() {
    ConnectivityState state = channel.getState(false);
    failedPolls = state == failedIn ? failedPolls + 1 : 1;
    failedIn = state;
    if (state == ConnectivityState.TRANSIENT_FAILURE || failedPolls >= POLLS_OF_PATIENCE) {
      failedPolls = 0;
      channel.enterIdle();
    }
  }

  /** Ratis's gRPC is bound to its own relocated protobuf, so ours needs a marshaller. */
  private record Codec<M extends MessageLite>(Parser<M> parser)
      implements MethodDescriptor.Marshaller<M> {
    @Override
    public InputStream stream(M message) {
      return message.toByteString().newInput();
    }

    @Override
    public M parse(InputStream in) {
      try {
        return parser.parseFrom(in);
      } catch (InvalidProtocolBufferException e) {
        throw Status.INVALID_ARGUMENT.withCause(e).asRuntimeException();
      }
    }
  }
}
