package waves.scheduler.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Asks for votes on Ratis's behalf, if the {@link Guard} lets this replica stand.
 *
 * <p>A vote counts only when it is given a second time, after a majority has voted once. A voter
 * that then loses its disk is sure to learn of this term from the majority that it polls. Without
 * that, one of five replicas could vote twice in a term.
 */
final class VoteRequests {
  private static final long CHECK_MS = 10;

  private final LocalRaft raft;
  private final Guard guard;
  private final Peers peers;
  private final Elections elections;
  private @Nullable Tally tally;

  VoteRequests(LocalRaft raft, Guard guard, Peers peers, Elections elections) {
    this.elections = elections;
    this.raft = raft;
    this.guard = guard;
    this.peers = peers;
  }

  /** Ratis calls this on one thread for each peer, and interrupts it when the election ends. */
  RequestVoteReplyProto ask(RequestVoteRequestProto request) throws IOException {
    long term = request.getCandidateTerm();
    TermIndex logEnd = TermIndex.valueOf(request.getCandidateLastEntry());
    if (!guard.admitsCandidate(term, request.getPreVote(), logEnd)) {
      throw new IOException("this replica may not stand until it has caught up");
    }
    String voter = request.getServerRequest().getReplyId().toStringUtf8();
    PeerLink link = peers.link(voter);
    if (!request.getPreVote()) {
      Tally votes = tally(term);
      boolean voted = false;
      try {
        RequestVoteReplyProto first = await(term, link.requestVote(request));
        voted = first.getServerReply().getSuccess();
        if (!voted) {
          return first;
        }
      } finally {
        votes.count(voter, voted);
      }
      await(term, votes.won());
    }
    // Ratis ignores a voter whose log is empty. The restart rule has taken that check's place.
    return await(term, link.requestVote(request)).toBuilder().clearLastEntry().build();
  }

  private synchronized Tally tally(long term) throws IOException {
    if (tally == null || term > tally.term) {
      tally = new Tally(term, raft.members().keySet(), raft::isMajorityWith);
    } else if (term < tally.term) {
      throw new IOException("the election of term " + term + " is over");
    }
    return tally;
  }

  /** Ratis takes no append from the winner until these calls end, so they end with the election. */
  private <T> T await(long term, Future<T> answer) throws IOException {
    try {
      long patienceMs = elections.votePatienceMs();
      for (long waitedMs = 0; waitedMs < patienceMs && raft.standsIn(term); ) {
        try {
          return answer.get(CHECK_MS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException notYet) {
          waitedMs += CHECK_MS;
        }
      }
      throw new IOException("no answer in term " + term);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      answer.cancel(true);
    }
  }
}
