package waves.scheduler.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a leadership that Ratis would let go on. Called at every tick, from one thread. */
final class Tenure {
  static final long TICK_MS = 50;
  static final long SILENCE_MS = 1_000;
  private static final int TICKS_OF_DOUBT = 3;
  private static final long LONGEST_WIND_DOWN_MS = 3_000;
  private static final long HUNG_DISK_MS = 3_000;

  /** Replicas that are calm poll each other once a second, and those in doubt without pause. */
  static final long CALM_REPORT_AGE_MS = 1_500;

  private static final long HURRIED_REPORT_AGE_MS = 500;

  /**
   * A replica that steps down as unfit is passed over for this long, and for twice as long each
   * time that it happens again soon. So the lead does not go round and round if leading itself is
   * what makes a replica slow.
   */
  private static final long FIRST_DISTRUST_MS = 60_000;

  private static final long LONGEST_DISTRUST_MS = 16 * FIRST_DISTRUST_MS;

  /** An election takes about this long, so a shorter replay is not worth another. */
  private static final long LONGEST_REPLAY_MS = 500;

  /**
   * A replica that makes way while it replays is passed over for just the election that follows.
   */
  private static final long REPLAYING_DISTRUST_MS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(Tenure.class);

  private final LocalRaft raft;
  private final PeerHealth peerHealth;
  private final Vitals vitals;
  private final Submitter submitter;
  private final ListenerCalls delivery;
  private long term;
  private long sinceMs;
  private int ticksWithoutMajority;
  private int ticksWithoutSync;
  private int ticksWindingDown;
  private CompletableFuture<Boolean> woundDown = new CompletableFuture<>();
  private long syncedIndex;
  private DiskLag lag = new DiskLag();
  private Handover handover = new Handover();

  /** Why it will step down once its switchovers have ended. */
  private Optional<String> handingOver = Optional.empty();

  private long distrustMs;
  private volatile long distrustedUntilMs = Long.MIN_VALUE;

  Tenure(
      LocalRaft raft,
      PeerHealth peerHealth,
      Vitals vitals,
      Submitter submitter,
      ListenerCalls delivery) {
    this.vitals = vitals;
    this.submitter = submitter;
    this.delivery = delivery;
    this.peerHealth = peerHealth;
    this.raft = raft;
  }

  /**
   * Steps down if it cannot commit or a follower would do clearly better, and stands again if this
   * term has dropped an entry, or a restarted replica refuses it.
   */
  void review(long refusedTerm, boolean takesPart) {
    boolean renewing = submitter.renewing();
    if (!raft.leads()) {
      ticksWithoutMajority = 0;
      return;
    }
    if (term != raft.term()) {
      term = raft.term();
      sinceMs = PeerHealth.nowMs();
      ticksWithoutSync = 0;
      lag = new DiskLag();
      handover = new Handover();
      handingOver = Optional.empty();
      woundDown = new CompletableFuture<>();
      ticksWindingDown = 0;
    }
    try {
      if (!takesPart) {
        stepDown("its id has been in use on another disk");
      } else if (isCutOff()) {
        stepDown("no majority answers");
      } else if (isDiskHung()) {
        stepDownAsUnfit("the disk does not answer");
      } else if (lag.isTooMuch(raft.syncedIndex(), raft.followersIndexes())) {
        stepDownAsUnfit("its disk is slower than the others'");
      } else if (isReplayingAtLength() && hasFollowerThatIsThrough()) {
        distrustedUntilMs = Math.max(distrustedUntilMs, PeerHealth.nowMs() + REPLAYING_DISTRUST_MS);
        stepDown("it is still replaying the log, and a follower has applied all of it");
      } else if (isHandingOver()) {
        if (isWoundDown()) {
          stepDownAsUnfit(handingOver.orElseThrow());
        }
      } else if (!renewing && raft.logEnd().getTerm() == term) {
        standAgainIfNeeded(refusedTerm);
      }
    } catch (IOException e) {
      LOG.debug("the leadership ended by itself", e);
    }
  }

  private void standAgainIfNeeded(long refusedTerm) throws IOException {
    if (submitter.isSpoiled(term)) {
      LOG.info("standing again, since term {} cannot go on", term);
      raft.standAgain(term);
    } else if (term <= refusedTerm && isWoundDown()) {
      LOG.info("standing again, since a restarted replica refuses term {}", term);
      submitter.renew(term);
    }
  }

  /**
   * Raft lets only the longest log win, even if that replica has just restarted. It leads only once
   * it has applied its log, but meanwhile it does pass that log on to the others.
   */
  private boolean isReplayingAtLength() {
    return !raft.hasCommittedInTerm() && PeerHealth.nowMs() - sinceMs > LONGEST_REPLAY_MS;
  }

  private boolean hasFollowerThatIsThrough() {
    TermIndex end = raft.logEnd();
    return end.getTerm() == term
        && peerHealth.since(PeerHealth.nowMs() - HURRIED_REPORT_AGE_MS).values().stream()
            .anyMatch(other ->
                other.getEager()
                    && other.getTerm() == term
                    && other.getAppliedIndex() >= end.getIndex());
  }

  /** The decision stands once it is made, since a leader that winds down stops no more guests. */
  private boolean isHandingOver() {
    if (handingOver.isEmpty() && raft.hasCommittedInTerm() && !raft.isChangingMembers()) {
      long nowMs = PeerHealth.nowMs();
      long ageMs = handover.isOutdone() ? HURRIED_REPORT_AGE_MS : CALM_REPORT_AGE_MS;
      handingOver = handover.reason(vitals.latest(), peerHealth.since(nowMs - ageMs), nowMs);
    }
    return handingOver.isPresent();
  }

  /**
   * A sick replica soon catches up when there is no leader, and would look as good as the others.
   */
  boolean distrustsItself() {
    return PeerHealth.nowMs() < distrustedUntilMs;
  }

  private void stepDownAsUnfit(String reason) throws IOException {
    long nowMs = PeerHealth.nowMs();
    boolean again = nowMs < distrustedUntilMs + LONGEST_DISTRUST_MS;
    distrustMs = again ? Math.min(2 * distrustMs, LONGEST_DISTRUST_MS) : FIRST_DISTRUST_MS;
    distrustedUntilMs = nowMs + distrustMs;
    stepDown(reason);
  }

  private void stepDown(String reason) throws IOException {
    raft.stepDown();
    LOG.warn("stepping down in term {}: {}", term, reason);
  }

  /** It asks at every tick, since the listener may not know yet that it leads. */
  private boolean isWoundDown() {
    CompletableFuture<Boolean> ofThisTerm = woundDown;
    delivery.windDown(term, () -> ofThisTerm.complete(true));
    return ofThisTerm.isDone() || ++ticksWindingDown * TICK_MS >= LONGEST_WIND_DOWN_MS;
  }

  /** Such a leader commits nothing, yet its heartbeats keep the others from taking over. */
  private boolean isDiskHung() {
    long synced = raft.syncedIndex();
    boolean stuck = synced == syncedIndex && synced < raft.logEnd().getIndex();
    syncedIndex = synced;
    ticksWithoutSync = stuck ? ticksWithoutSync + 1 : 0;
    return ticksWithoutSync * TICK_MS >= HUNG_DISK_MS;
  }

  /** Whether it wants fresh news of the others. */
  boolean doubts() {
    return raft.leads()
        && (handover.isOutdone()
            || isReplayingAtLength()
            || !raft.isMajorityWith(raft.followersHeardWithin(2 * Succession.DOUBT_MS)));
  }

  /**
   * Ratis checks this only when idle, and a scheduler's log never is. Followers that still answer
   * polls are slow and not gone, and get longer. So do those that a new leader is still catching
   * up.
   */
  private boolean isCutOff() {
    long nowMs = PeerHealth.nowMs();
    long patienceMs = Math.max(SILENCE_MS, peerHealth.patienceMs(nowMs));
    long silenceMs =
        !raft.hasCommittedInTerm()
                || raft.isMajorityWith(peerHealth.since(nowMs - patienceMs).keySet())
            ? PeerHealth.MOST_PATIENCE_MS
            : patienceMs;
    boolean supported =
        nowMs - sinceMs < silenceMs || raft.isMajorityWith(raft.followersHeardWithin(silenceMs));
    // A leader that has just woken is given time to read the answers that wait for it.
    ticksWithoutMajority = supported ? 0 : ticksWithoutMajority + 1;
    return ticksWithoutMajority >= TICKS_OF_DOUBT;
  }
}
