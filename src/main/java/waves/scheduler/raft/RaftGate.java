package waves.scheduler.raft;

import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import waves.net.Identity;
import waves.net.Revocations;
import waves.scheduler.raft.wire.DefinitionsWanted;
import waves.scheduler.raft.wire.Poll;

/**
 * Stands before everything that arrives at the Raft port. Polls pass, and so do members' requests
 * for the guests' definitions. Appends, snapshots and votes pass if the {@link DiskIdentity} and
 * the {@link Guard} admit them and they name their true sender. Nothing passes from a scheduler
 * that is revoked. Ratis's client and admin services are closed.
 */
final class RaftGate implements ServerInterceptor {
  private final String self;
  private final Guard guard;
  private final DiskIdentity identity;
  private final SharedRevocations revocations;

  RaftGate(String self, Guard guard, DiskIdentity identity, SharedRevocations revocations) {
    this.revocations = revocations;
    this.identity = identity;
    this.self = self;
    this.guard = guard;
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    Identity caller;
    long issuedEpochMs;
    try {
      SSLSession session =
          Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
      caller = Identity.of(session);
      issuedEpochMs = Revocations.issuedEpochMs((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw Status.UNAUTHENTICATED.withCause(e).asRuntimeException();
    }
    String peer = caller.name();
    GatedCall<Q, A> gated = new GatedCall<>(call);
    return new SimpleForwardingServerCallListener<>(next.startCall(gated, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q request) {
        refused = refused || revocations.covers(caller, issuedEpochMs) || !admits(peer, request);
        if (refused) {
          gated.close(
              Status.UNAVAILABLE.withDescription(
                  self + " does not take this from " + peer + " now"),
              new Metadata());
        } else {
          super.onMessage(request);
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }
    };
  }

  private boolean admits(String peer, Object request) {
    return switch (request) {
      case Poll poll -> poll.getSender().isEmpty() || poll.getSender().equals(peer);
      case DefinitionsWanted _ -> guard.members().containsKey(peer);
      case AppendEntriesRequestProto append ->
          admitsLeader(peer, append.getServerRequest(), append.getLeaderTerm());
      case InstallSnapshotRequestProto install ->
          admitsLeader(peer, install.getServerRequest(), install.getLeaderTerm());
      case RequestVoteRequestProto vote ->
          isFrom(peer, vote.getServerRequest())
              && identity.admitsCandidate(peer, Lineages.stampOf(vote.getServerRequest()))
              && guard.admitsCandidate(
                  vote.getCandidateTerm(),
                  vote.getPreVote(),
                  TermIndex.valueOf(vote.getCandidateLastEntry()));
      default -> false;
    };
  }

  private boolean admitsLeader(String peer, RaftRpcRequestProto request, long term) {
    return isFrom(peer, request)
        && identity.admitsLeader(peer, Lineages.stampOf(request))
        && guard.admitsLeader(term);
  }

  /** Checking the addressee too keeps a mistyped address from counting one replica twice. */
  private boolean isFrom(String peer, RaftRpcRequestProto request) {
    return request.getRequestorId().toStringUtf8().equals(peer)
        && request.getReplyId().toStringUtf8().equals(self);
  }

  /** Marks a vote before it leaves, and lets Ratis go on answering a call that was closed. */
  private final class GatedCall<Q, A> extends SimpleForwardingServerCall<Q, A> {
    private boolean closed;

    GatedCall(ServerCall<Q, A> call) {
      super(call);
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!closed) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(A reply) {
      if (reply instanceof RequestVoteReplyProto) {
        guard.mark();
      }
      if (!closed) {
        super.sendMessage(reply);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!closed) {
        closed = true;
        super.close(status, trailers);
      }
    }
  }
}
