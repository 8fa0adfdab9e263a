package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceStub;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.StatusException;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import waves.net.Credentials;
import waves.net.Identity;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.Report;

/**
 * Plays the other replicas to one real one, message by message. Each answer says whether it agreed,
 * and a call that is turned away counts as a refusal.
 */
final class Puppets implements AutoCloseable {
  private static final int SNAPSHOT_MAGIC = 0x57_41_56_53;

  private final Network network;
  private final String real;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final AtomicLong calls = new AtomicLong();

  Puppets(Network network, String real) {
    this.network = network;
    this.real = real;
  }

  /** Appends entries of the leader's own term. */
  CompletableFuture<Boolean> append(
      String leader, long term, TermIndex previous, long commit, String... entries)
      throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(from(leader))
            .setLeaderTerm(term)
            .setLeaderCommit(commit);
    if (previous.getIndex() >= 0) {
      request.setPreviousLog(previous.toProto());
    }
    for (String entry : entries) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(previous.getIndex() + 1 + request.getEntriesCount())
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.randomId().toByteString())
                      .setLogData(Piece.split(term, entry.getBytes(UTF_8)).getFirst().content())));
    }
    var agreed = new CompletableFuture<Boolean>();
    stub(leader)
        .appendEntries(into(agreed, reply -> reply.getResult() == AppendResult.SUCCESS))
        .onNext(request.build());
    return agreed;
  }

  CompletableFuture<Boolean> askVote(String candidate, long term, TermIndex logEnd)
      throws IOException {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from(candidate))
            .setCandidateTerm(term)
            .setCandidateLastEntry(logEnd.toProto());
    var agreed = new CompletableFuture<Boolean>();
    stub(candidate)
        .requestVote(request.build(), into(agreed, reply -> reply.getServerReply().getSuccess()));
    return agreed;
  }

  Report poll(String puppet) throws IOException, StatusException {
    Credentials own = Credentials.load(network.credentials(), Identity.scheduler(puppet));
    try (var link = new PeerLink(real, network.address(puppet, real), own)) {
      return link.poll(Poll.getDefaultInstance());
    }
  }

  /** Sends a {@link Journal}'s snapshot. */
  CompletableFuture<Boolean> install(String leader, long term, TermIndex end, String... entries)
      throws IOException {
    return install(InstallSnapshotRequestProto.newBuilder(), leader, term, end, entries);
  }

  /** Sends a snapshot of one entry, from a leader that takes these to be the members. */
  CompletableFuture<Boolean> installAmong(
      List<String> members, String leader, long term, TermIndex end) throws IOException {
    var configuration = RaftConfigurationProto.newBuilder();
    for (String id : members) {
      configuration.addPeers(
          RatisSettings.peer(id, network.address(leader, real)).getRaftPeerProto());
    }
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setLastRaftConfigurationLogEntryProto(
                LogEntryProto.newBuilder().setTerm(term).setConfigurationEntry(configuration));
    return install(request, leader, term, end, "a");
  }

  private CompletableFuture<Boolean> install(
      InstallSnapshotRequestProto.Builder request,
      String leader,
      long term,
      TermIndex end,
      String... entries)
      throws IOException {
    byte[] file =
        Bytes.concat(
            Ints.toByteArray(SNAPSHOT_MAGIC),
            Ints.toByteArray(1),
            String.join("\n", entries).getBytes(UTF_8));
    var chunk =
        SnapshotChunkProto.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .setTermIndex(end.toProto())
            .setDone(true)
            .addFileChunks(
                FileChunkProto.newBuilder()
                    .setFilename("sm/snapshot." + end.getTerm() + "_" + end.getIndex())
                    .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(file)))
                    .setData(ByteString.copyFrom(file))
                    .setDone(true));
    var taken = List.of(InstallSnapshotResult.SUCCESS, InstallSnapshotResult.ALREADY_INSTALLED);
    var agreed = new CompletableFuture<Boolean>();
    stub(leader)
        .installSnapshot(into(agreed, reply -> taken.contains(reply.getResult())))
        .onNext(
            request
                .setServerRequest(from(leader))
                .setLeaderTerm(term)
                .setSnapshotChunk(chunk)
                .build());
    return agreed;
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  private RaftServerProtocolServiceStub stub(String puppet) throws IOException {
    Credentials own = Credentials.load(network.credentials(), Identity.scheduler(puppet));
    channels.add(PeerLink.channel(real, network.address(puppet, real), own));
    return RaftServerProtocolServiceGrpc.newStub(channels.getLast());
  }

  private RaftRpcRequestProto.Builder from(String puppet) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(puppet))
        .setReplyId(ByteString.copyFromUtf8(real))
        .setCallId(calls.incrementAndGet())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP));
  }

  private static <A> StreamObserver<A> into(
      CompletableFuture<Boolean> agreed, Function<A, Boolean> agrees) {
    return new StreamObserver<>() {
      @Override
      public void onNext(A reply) {
        agreed.complete(agrees.apply(reply));
      }

      @Override
      public void onError(Throwable cause) {
        agreed.complete(false);
      }

      @Override
      public void onCompleted() {}
    };
  }
}
