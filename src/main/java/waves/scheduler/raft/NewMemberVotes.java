package waves.scheduler.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Votes for a member that joined while this replica was away. Raft lets it, and it may be the only
 * one that can win. Ratis refuses a candidate that its own log does not list, so the vote is stored
 * as one for this replica itself, which then never stands in that term.
 */
final class NewMemberVotes {
  private record Lent(long term, String candidate) {}

  private final LocalRaft raft;
  private volatile @Nullable Lent lent;

  NewMemberVotes(LocalRaft raft) {
    this.raft = raft;
  }

  /** Called for one request at a time. */
  RequestVoteReplyProto vote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    var ids = request.getServerRequest();
    String candidate = ids.getRequestorId().toStringUtf8();
    if (raft.members().containsKey(candidate)
        || TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(raft.logEnd()) <= 0
        || !(request.getPreVote() || lend(new Lent(request.getCandidateTerm(), candidate)))) {
      return server.requestVote(request);
    }
    var reply =
        server
            .requestVote(
                request.toBuilder()
                    .setServerRequest(ids.toBuilder().setRequestorId(ids.getReplyId()))
                    .build())
            .toBuilder();
    reply.getServerReplyBuilder().setRequestorId(ids.getRequestorId());
    return reply.build();
  }

  /** Whether this replica's vote for itself in this term may stand for another. */
  boolean hasLent(long term) {
    Lent now = lent;
    return now != null && term <= now.term();
  }

  /** Only in a term that is new to it. The note comes first, so that it cannot stand in between. */
  private boolean lend(Lent wanted) {
    Lent before = lent;
    if (hasLent(wanted.term())) {
      return wanted.equals(before);
    }
    lent = wanted;
    if (raft.term() < wanted.term()) {
      return true;
    }
    lent = before;
    return false;
  }
}
