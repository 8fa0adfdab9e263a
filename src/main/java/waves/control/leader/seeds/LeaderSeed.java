package waves.control.leader.seeds;

import org.jspecify.annotations.Nullable;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;
import waves.control.proto.Progress;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.planner.work.Obstacle;

/** The leader's picture of one transfer. Its source's reports rebuild it after a failover. */
final class LeaderSeed {
  /** A failure that lasts this long is no longer taken for a restart at the other end. */
  private static final double FAILING_S = 5;

  /**
   * A seed is freshened once what it lacks, as a share of its guest's memory, times its age passes
   * this. Each freshening sends the disks' hot blocks again, so a small lack is left for long.
   */
  private static final double STALE_SHARE_S = 120;

  /** A seed counts as fresh for this long, however much its guest has written since. */
  private static final double JUST_FRESHENED_S = 30;

  /** One turn may gain nothing only because it shared its storage with other seeds. */
  private static final int MOST_VAIN_TURNS = 2;

  /** Compression is measured over at least so many bytes. */
  private static final double SAMPLE_BYTES = 1e6;

  /** A smaller fall in what the copies lack is a trickle, and does not count as headway. */
  private static final double HEADWAY_BYTES = 1e6;

  Transfer transfer;

  /** Its page in the book of leases, while it has one. */
  @Nullable SeedLease lease;

  /** It gets no lease before this. */
  double restsUntilS = Session.LONG_AGO;

  /** Since when its destination has been unable to take the guest. */
  double misplacedSinceS = LeaderAttempt.NEVER;

  /** What it has put on the wire that the log has yet to be told. */
  double unloggedWireBytes;

  /**
   * While its VM waits for it, the most that it may lack for the move to begin. Infinite once its
   * turns have stopped gaining, so that VMs which move together are all ready in the end.
   */
  double mayLackBytes = Double.POSITIVE_INFINITY;

  private TransferReport report = TransferReport.getDefaultInstance();
  private long incarnation;
  private int vainTurns;
  private double failingSinceS = LeaderAttempt.NEVER;
  private double freshAtS;
  private double advancedAtS;
  private double shrankAtS = Session.LONG_AGO;

  /** The most that the copies have lacked since {@link #shrankAtS}. */
  private double mostLeftBytes;

  private double packed = 1;
  private double coreBytesPerS = Double.POSITIVE_INFINITY;

  LeaderSeed(Transfer transfer, double nowS) {
    this.transfer = transfer;
    freshAtS = nowS - JUST_FRESHENED_S;
    advancedAtS = nowS;
  }

  void hear(TransferReport news, long sourceIncarnation, double nowS) {
    Progress progress = news.getProgress();
    if (sourceIncarnation == incarnation) {
      unloggedWireBytes += Math.max(0, progress.getCarriedBytes() - progress().getCarriedBytes());
    }
    if (progress.getCompressorInBytes() >= SAMPLE_BYTES) {
      packed = Math.min(1, progress.getCompressorOutBytes() / progress.getCompressorInBytes());
      coreBytesPerS = progress.getCompressorInBytes() / progress.getCoreS();
    }
    if (progress.getCarriedBytes() > progress().getCarriedBytes()) {
      advancedAtS = nowS;
    }
    mostLeftBytes = Math.max(mostLeftBytes, progress.getRemainingBytes());
    if (progress.getRemainingBytes() <= mostLeftBytes - HEADWAY_BYTES) {
      mostLeftBytes = progress.getRemainingBytes();
      shrankAtS = nowS;
    }
    incarnation = sourceIncarnation;
    report = news;
    failingSinceS =
        news.getFailure().isEmpty() ? LeaderAttempt.NEVER : Math.min(failingSinceS, nowS);
  }

  /** When this leader learnt of it, or last heard that it had carried more. */
  double advancedAtS() {
    return advancedAtS;
  }

  /** When this leader last heard that the copies lack less than they did. */
  double shrankAtS() {
    return shrankAtS;
  }

  Progress progress() {
    return report.getProgress();
  }

  TransferReport.Stage stage() {
    return report.getStage();
  }

  private boolean isKnown() {
    return stage() != TransferReport.Stage.UNSTARTED;
  }

  /** Whether the copies lack only late writes. The log says so for a source that has restarted. */
  boolean isSeeded() {
    return isKnown() ? stage() == TransferReport.Stage.SEEDED : transfer.getSeededEpochMs() != 0;
  }

  /** What the copies lack. */
  double leftBytes() {
    return isKnown()
        ? progress().getRemainingBytes()
        : isSeeded() ? 0 : (double) transfer.getDataBytes();
  }

  /** The share of its bytes that compression has left, or 1 if that has not been measured. */
  double packed() {
    return packed;
  }

  /** How much of it one core compresses in a second, or infinity if that has not been measured. */
  double coreBytesPerS() {
    return coreBytesPerS;
  }

  /** Why copying keeps failing, if it does. */
  @Nullable Obstacle failure(double nowS) {
    return nowS - failingSinceS < FAILING_S
        ? null
        : new Obstacle(
            "its disks cannot be copied to %s: %s; the copy goes on once that is mended"
                .formatted(transfer.getDestination(), report.getFailure()),
            "waves disks");
  }

  SeedFacts.Figures figures(double nowS) {
    return new SeedFacts.Figures(
        isSeeded(),
        leftBytes(),
        packed,
        lease == null ? 0 : lease.flight.leasedBytesPerS(),
        failure(nowS));
  }

  boolean hasFailed() {
    return !report.getFailure().isEmpty();
  }

  boolean failsAtDestination() {
    return report.getDestinationFailed();
  }

  /** A turn is through, which may have left the copies lacking much less than before. */
  void freshened(boolean gained, double nowS) {
    vainTurns += gained ? 0 : 1;
    if (leftBytes() <= mayLackBytes || vainTurns >= MOST_VAIN_TURNS) {
      mayLackBytes = Double.POSITIVE_INFINITY;
      vainTurns = 0;
    }
    freshAtS = nowS;
  }

  /** Whether it is worth a lease that nothing else wants. */
  boolean isStale(long memoryBytes, double nowS) {
    return leftBytes() * (nowS - freshAtS) > STALE_SHARE_S * (double) memoryBytes;
  }

  /**
   * Whether an attempt could carry the rest as a lesser part of its work. A source that has
   * restarted must first find out what the copies hold.
   */
  boolean isReady(long memoryBytes, double nowS) {
    return stage() == TransferReport.Stage.SEEDED
        && !hasFailed()
        && leftBytes() <= mayLackBytes
        && (leftBytes() <= (double) memoryBytes || nowS - freshAtS < JUST_FRESHENED_S);
  }

  /** Whether its source has reported it to this leader. */
  boolean isHeard() {
    return incarnation != 0;
  }
}
