package waves.scheduler.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** The Ratis server in this process: what it knows, and the requests made of it with no client. */
final class LocalRaft implements TermHistory.Log {
  private static final long REQUEST_TIMEOUT_MS = 5_000;

  private final ClientId client = ClientId.randomId();
  private volatile RaftServer.@Nullable Division division;
  private volatile @Nullable TermFile termFile;

  /** The parts that Ratis calls back exist before it does, so it is handed over afterwards. */
  void attach(RaftServer server) throws IOException {
    division = server.getDivision(RatisSettings.GROUP);
  }

  long term() {
    return division().getInfo().getCurrentTerm();
  }

  boolean leads() {
    return division().getInfo().isLeader();
  }

  boolean hasCommittedInTerm() {
    return division().getInfo().isLeaderReady();
  }

  boolean follows() {
    return division().getInfo().isFollower();
  }

  boolean standsIn(long term) {
    return division().getInfo().isCandidate() && term() == term;
  }

  Optional<String> vote() {
    return Optional.of(stored().getVotedFor().toString()).filter(id -> !id.isEmpty());
  }

  boolean leadsIn(long term) {
    return leads() && term() == term;
  }

  Optional<String> leader() {
    return Optional.ofNullable(division().getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  boolean running() {
    return division().getInfo().isAlive() && division().getRaftLog().isOpened();
  }

  /** The term and the vote as they are on disk. */
  RaftStorageMetadata stored() {
    try {
      return division().getRaftStorage().getMetadataFile().getMetadata();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Call once the server has started, and before it may vote or stand. */
  void guardTermFile() {
    termFile = RatisInternals.interposeTermFile(division());
  }

  /** Returns once the present term is on disk. See {@link TermFile#require}. */
  void requireTermOnDisk() throws IOException {
    long term = term();
    try {
      Objects.requireNonNull(termFile).require(term);
    } catch (DescriptorShortage e) {
      throw e;
    } catch (IOException e) {
      // Without a cause, since only the root of a chain is shown to the operator.
      throw new IOException(
          "term %d could not be written to %s (%s). Repair that disk, and start the scheduler again"
              .formatted(term, division().getRaftStorage().getStorageDir().getCurrentDir(), e));
    }
  }

  @Override
  public TermIndex logEnd() {
    return Objects.requireNonNullElseGet(
        division().getRaftLog().getLastEntryTermIndex(), this::snapshotEnd);
  }

  /** Whether entries are missing between the snapshot and the log. Ratis would wait for them. */
  boolean hasGap() {
    return division().getRaftLog().getStartIndex() > snapshotEnd().getIndex() + 1;
  }

  long committedIndex() {
    return division().getRaftLog().getLastCommittedIndex();
  }

  AppendLinks appendLinks() {
    return ((RaftTransport.Rpc) server().getServerRpc()).links();
  }

  long syncedIndex() {
    return division().getRaftLog().getFlushIndex();
  }

  /** On a leader: how far each follower is known to have synced. */
  long[] followersIndexes() {
    return Objects.requireNonNullElse(division().getInfo().getFollowerMatchIndices(), new long[0]);
  }

  @Override
  public Optional<TermIndex> entryAt(long index) {
    return Optional.ofNullable(division().getRaftLog().getTermIndex(index));
  }

  @Override
  public boolean holds(TermIndex entry) {
    return entry.getIndex() <= snapshotEnd().getIndex() || division().getRaftLog().contains(entry);
  }

  /** Addresses by id. While members are being changed, the old and the new together. */
  Map<String, String> members() {
    Map<String, String> members = new TreeMap<>();
    memberLists()
        .flatMap(Collection::stream)
        .forEach(peer -> members.put(peer.getId().toString(), peer.getAddress()));
    return members;
  }

  boolean isChangingMembers() {
    return memberLists().count() > 1;
  }

  /** Whether these peers and this replica are a majority. */
  boolean isMajorityWith(Set<String> peers) {
    return memberLists()
        .allMatch(list ->
            list.stream()
                    .filter(peer ->
                        peer.getId().equals(id()) || peers.contains(peer.getId().toString()))
                    .count()
                > list.size() / 2);
  }

  /** On a leader: the followers that have answered it lately. */
  Set<String> followersHeardWithin(long millis) {
    return division().getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
        .filter(follower -> follower.getLastRpcElapsedTimeMs() <= millis)
        .map(follower -> follower.getId().getId().toStringUtf8())
        .collect(Collectors.toSet());
  }

  /** On a follower: since it last heard from its leader, if it has one that its log lists. */
  OptionalLong silentMs() {
    var leader = division().getInfo().getRoleInfoProto().getFollowerInfo().getLeaderInfo();
    return leader.hasId()
        ? OptionalLong.of(leader.getLastRpcElapsedTimeMs())
        : OptionalLong.empty();
  }

  /** Returns once the message is in the log's queue or refused; the future ends when it commits. */
  CompletableFuture<RaftClientReply> append(Message message) throws IOException {
    return server()
        .submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(id())
                .setGroupId(RatisSettings.GROUP)
                .setCallId(CallId.getAndIncrement())
                .setMessage(message)
                .setType(RaftClientRequest.writeRequestType())
                .build());
  }

  /** Takes the log up to here as committed. */
  void commitUpTo(long index) {
    division().getRaftLog().updateCommitIndex(index, term(), false);
  }

  CompletableFuture<Long> dropFrom(long index) {
    return division().getRaftLog().truncate(index);
  }

  void stepDown() throws IOException {
    server()
        .transferLeadership(
            new TransferLeadershipRequest(
                client,
                id(),
                RatisSettings.GROUP,
                CallId.getAndIncrement(),
                null,
                REQUEST_TIMEOUT_MS));
  }

  /** If it leads in this term, gives it up and stands for the next. */
  void standAgain(long term) throws IOException {
    if (leadsIn(term)) {
      stepDown();
      stand(term, term);
    }
  }

  /** If it still follows in {@code term}, stands at once for the term after {@code highest}. */
  void stand(long term, long highest) throws IOException {
    if (highest > term) {
      // Asking itself for a vote, with no log to show, only moves it to that term.
      server()
          .requestVote(
              RequestVoteRequestProto.newBuilder()
                  .setServerRequest(toSelf())
                  .setCandidateTerm(highest)
                  .build());
    }
    synchronized (division()) {
      if (follows() && term() == highest) {
        RatisInternals.standForElection(division());
      }
    }
  }

  /** Has Ratis ask the state machine for its snapshot, and drop the log behind it. */
  void compact() throws IOException {
    server()
        .snapshotManagementAsync(
            SnapshotManagementRequest.newCreate(
                client,
                id(),
                RatisSettings.GROUP,
                CallId.getAndIncrement(),
                REQUEST_TIMEOUT_MS,
                1));
  }

  CompletableFuture<RaftClientReply> setMembers(List<RaftPeer> members) throws IOException {
    return server()
        .setConfigurationAsync(
            new SetConfigurationRequest(
                client, id(), RatisSettings.GROUP, CallId.getAndIncrement(), members));
  }

  private RaftRpcRequestProto.Builder toSelf() {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(id().toByteString())
        .setReplyId(id().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP));
  }

  private Stream<Collection<RaftPeer>> memberLists() {
    RaftConfiguration members = division().getRaftConf();
    return Stream.of(members.getPreviousPeers(), members.getCurrentPeers())
        .filter(list -> !list.isEmpty());
  }

  @Override
  public TermIndex snapshotEnd() {
    SnapshotInfo snapshot = division().getStateMachine().getLatestSnapshot();
    return snapshot == null ? Positions.EMPTY : snapshot.getTermIndex();
  }

  private RaftPeerId id() {
    return division().getId();
  }

  private RaftServer server() {
    return division().getRaftServer();
  }

  private RaftServer.Division division() {
    return Objects.requireNonNull(division);
  }
}
