package waves.scheduler.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.scheduler.raft.wire.Report;

/** Applies the {@link Succession} to the local replica. */
final class Elections {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

  /** A winner leads only once it has applied its log, so one with more to replay stands last. */
  static final int MOST_UNAPPLIED = 1_000;

  private final String self;
  private final LocalRaft raft;
  private final Guard guard;
  private final PeerHealth peerHealth;
  private final Vitals vitals;
  private final Tenure tenure;
  private final RaftIntake intake;
  private final LongSupplier appliedIndex;
  private final Succession succession;
  private long termAtStart = -1;

  Elections(
      String self,
      LocalRaft raft,
      Guard guard,
      PeerHealth peerHealth,
      Vitals vitals,
      Tenure tenure,
      RaftIntake intake,
      LongSupplier appliedIndex) {
    this.appliedIndex = appliedIndex;
    this.intake = intake;
    this.vitals = vitals;
    this.tenure = tenure;
    this.self = self;
    this.raft = raft;
    this.guard = guard;
    this.peerHealth = peerHealth;
    succession = new Succession(self, peerHealth, raft::isMajorityWith);
  }

  /** The answer to a poll, unless this replica cannot give a true one just now. */
  Optional<Report> answer() {
    return guard
        .answer()
        .map(report ->
            report.toBuilder()
                .setLeadsOrStands(!raft.follows())
                .setLeaderless(succession.leaderless() && guard.takesPart())
                .setFitness(vitals.latest())
                .setAppliedIndex(appliedIndex.getAsLong())
                .setEager(
                    mayStand(report)
                        && !tenure.distrustsItself()
                        && !isClearlyOutdone()
                        && raft.committedIndex() - appliedIndex.getAsLong() <= MOST_UNAPPLIED
                        && raft.syncedIndex() >= report.getLogEnd().getIndex())
                .build());
  }

  /** Whether another follower, which may stand, would lead much better than this replica. */
  private boolean isClearlyOutdone() {
    return peerHealth.since(PeerHealth.nowMs() - Tenure.CALM_REPORT_AGE_MS).values().stream()
        .filter(other -> other.getEager() && !other.getLeadsOrStands())
        .anyMatch(other -> Handover.clearlyOutdoes(other, vitals.latest()));
  }

  /** Ratis goes on naming a leader that this replica has given up on. */
  Optional<String> leader() {
    return raft.leader().filter(_ -> raft.leads() || !succession.leaderless());
  }

  boolean doubts() {
    return succession.doubts();
  }

  long votePatienceMs() {
    return succession.votePatienceMs(PeerHealth.nowMs());
  }

  /** Called at every tick, from one thread. */
  void review() throws IOException {
    long term = raft.term();
    termAtStart = termAtStart < 0 ? term : termAtStart;
    Optional<Report> own = raft.follows() ? answer() : Optional.empty();
    if (own.isEmpty()) {
      succession.busy(raft.leads());
      return;
    }
    Optional<String> leader = raft.leader().filter(this::isAnother);
    // A vote from before the restart is too old to wait on.
    Optional<String> awaited =
        leader.or(
            () -> term == termAtStart ? Optional.empty() : raft.vote().filter(this::isAnother));
    long nowMs = PeerHealth.nowMs();
    var follower =
        new Succession.Follower(
            awaited,
            leader.isPresent(),
            raft.silentMs().orElseGet(intake::silentMs),
            mayStand(own.get()),
            own.get());
    if (succession.stands(follower, nowMs)) {
      long highest =
          peerHealth.since(nowMs - peerHealth.patienceMs(nowMs)).values().stream()
              .mapToLong(Report::getTerm)
              .reduce(own.get().getTerm(), Math::max);
      LOG.info("standing for term {}: a majority has no leader", highest + 1);
      intake.standIfIdle(term, highest);
    }
  }

  private boolean isAnother(String id) {
    return !id.equals(self);
  }

  private boolean mayStand(Report own) {
    return own.containsMembers(self)
        && guard.admitsCandidate(own.getTerm() + 1, false, Positions.of(own.getLogEnd()));
  }
}
