package waves.scheduler.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Ratis's gRPC transport. Votes leave through the {@link VoteRequests}, and all arrives through the
 * {@link RaftIntake}.
 */
final class RaftTransport implements RpcType {

  /** Ratis makes this class by name, so its collaborators travel in the parameters. */
  static void provide(
      Parameters parameters,
      VoteRequests voteRequests,
      Peers peers,
      RaftIntake intake,
      DiskIdentity identity) {
    parameters.put(
        Factory.class.getName(),
        new Factory(parameters, voteRequests, peers, intake, identity),
        Factory.class);
  }

  @Override
  public String name() {
    return RaftTransport.class.getName();
  }

  @Override
  public ServerFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(Factory.class.getName(), Factory.class);
  }

  private record Factory(
      Parameters parameters,
      VoteRequests voteRequests,
      Peers peers,
      RaftIntake intake,
      DiskIdentity identity)
      implements ServerFactory {
    @Override
    public RpcType getRpcType() {
      return new RaftTransport();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      GrpcServicesImpl grpc =
          (GrpcServicesImpl) new GrpcFactory(parameters).newRaftServerRpc(intake.before(server));
      return new Rpc(grpc, new AppendLinks(grpc), voteRequests, peers);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
      return new Appender(server, leader, follower, identity);
    }
  }

  record Rpc(GrpcServicesImpl grpc, AppendLinks links, VoteRequests voteRequests, Peers peers)
      implements RaftServerRpc {
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      return voteRequests.ask(request);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> members) {
      for (RaftPeer member : members) {
        String id = member.getId().toString();
        links.add(RatisSettings.peer(id, peers.addressOf(id, member.getAddress())));
      }
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
      return grpc.appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
      return grpc.installSnapshot(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) throws IOException {
      return grpc.startLeaderElection(request);
    }

    @Override
    public void handleException(RaftPeerId peer, Exception cause, boolean reconnect) {
      grpc.handleException(peer, cause, reconnect);
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
      return grpc.getInetSocketAddress();
    }

    @Override
    public RpcType getRpcType() {
      return new RaftTransport();
    }

    @Override
    public void start() throws IOException {
      grpc.start();
    }

    @Override
    public void close() throws IOException {
      grpc.close();
    }
  }
}
