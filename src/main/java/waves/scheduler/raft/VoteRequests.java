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
import waves.scheduler.raft.wire.Lineage;

/**
 * Asks for votes on Ratis's behalf, if the {@link Guard} lets this replica stand.
 *
 * <p>A vote counts only when it is given a second time, after a majority has voted once. A voter
 * that then loses its disk is sure to learn of this term from the majority that it polls. Without
 * that, one of five replicas could vote twice in a term.
 */
final class VoteRequests {
  private static final long CHECK_MS = 10;

  /** Every voter sees one lineage, so that one who knows of a later disk ends the election. */
  private record Election(Tally votes, Lineage lineage) {}

  private final LocalRaft raft;
  private final Guard guard;
  private final Peers peers;
  private final Elections elections;
  private final DiskIdentity identity;
  private final NewMemberVotes newcomers;
  private @Nullable Election election;

  VoteRequests(
      LocalRaft raft,
      Guard guard,
      Peers peers,
      Elections elections,
      DiskIdentity identity,
      NewMemberVotes newcomers) {
    this.identity = identity;
    this.newcomers = newcomers;
    this.elections = elections;
    this.raft = raft;
    this.guard = guard;
    this.peers = peers;
  }

  /** Ratis calls this on one thread for each peer, and interrupts it when the election ends. */
  RequestVoteReplyProto ask(RequestVoteRequestProto request) throws IOException {
    Election now = request.getPreVote() ? null : election(request.getCandidateTerm());
    var ids =
        Lineages.stamp(request.getServerRequest(), now == null ? identity.get() : now.lineage());
    return ask(request.toBuilder().setServerRequest(ids).build(), now == null ? null : now.votes());
  }

  private RequestVoteReplyProto ask(RequestVoteRequestProto request, @Nullable Tally votes)
      throws IOException {
    long term = request.getCandidateTerm();
    TermIndex logEnd = TermIndex.valueOf(request.getCandidateLastEntry());
    if (!guard.admitsCandidate(term, request.getPreVote(), logEnd)) {
      throw new IOException("this replica may not stand until it has caught up");
    }
    String voter = request.getServerRequest().getReplyId().toStringUtf8();
    PeerLink link = peers.link(voter);
    if (votes != null) {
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

  private synchronized Election election(long term) throws IOException {
    if (election == null || term > election.votes().term) {
      election =
          new Election(
              new Tally(term, raft.members().keySet(), raft::isMajorityWith), identity.get());
    }
    if (term < election.votes().term || newcomers.hasLent(term)) {
      throw new IOException("the election of term " + term + " is over");
    }
    return election;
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
