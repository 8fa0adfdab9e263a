package waves.control.leader.leases;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.guests.PausedGuests;
import waves.control.ledger.Fleet;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Cost;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.planner.api.AttemptView;
import waves.planner.api.Pace;
import waves.planner.model.Compression;
import waves.planner.model.PauseBudget;
import waves.site.Host;
import waves.site.Vm;

/**
 * The leader's picture of one attempt: what its hosts report, what is leased to it, and how far its
 * switchover has come. Reports rebuild it after a failover.
 */
public final class LeaderAttempt implements AttemptView {
  /** A stream that was answered so lately has a live host at its far end. */
  private static final double ANSWERED_S = 3;

  public static final double NEVER = Double.POSITIVE_INFINITY;
  private static final double SOURCE_QUIET_S = 4 * Timing.REPORT_S;
  private static final double DESTINATION_QUIET_S = 2.5 * Timing.QUIET_REPORT_S;

  /** A lease may pass what its stream can fill by this factor, for headers and for error. */
  private static final double OVER_LEASED = 1.1;

  public final Session sender;
  public final Session receiver;
  public final double seenAtS;
  public Attempt attempt;
  public Vm vm;
  private Host source;
  private Host destination;

  public final Reports reports;
  public final MoveLease lease = new MoveLease();
  public final Switchover switchover = new Switchover();
  public final LastCall lastCall = new LastCall();
  public final Pause pause = new Pause();
  final Throughput throughput = new Throughput();
  public final DeliveryWatch delivery = new DeliveryWatch();

  public Pace pace = Pace.PARKED;

  /** It has been ordered a throttle. */
  public boolean throttled;

  /** So had the VM's last attempt, which may have failed because that was not foreseen. */
  public boolean followsThrottled;

  /**
   * It is a {@link waves.control.leader.seeds.SeedLease}, whose destination has nothing to report.
   */
  public boolean seeding;

  /** How fast it may read its disks while its guest runs. 0 is no limit. */
  public double diskBytesPerS;

  /** The operator has paused it. */
  public boolean held;

  /** The router has no link left to try for it. */
  boolean pathless;

  /** Its source's cores for compression, or 0 where the inventory does not let it compress. */
  private double cores;

  private boolean quiet;
  public boolean sourceSettling;
  public boolean destinationSettling;

  /** How many of the operator's words on it are on their way through the log. */
  public int resolving;

  public LeaderAttempt(
      Attempt attempt,
      Vm vm,
      Host source,
      Host destination,
      Session sender,
      Session receiver,
      double nowS) {
    this.attempt = attempt;
    this.vm = vm;
    this.source = source;
    this.destination = destination;
    this.sender = sender;
    this.receiver = receiver;
    seenAtS = nowS;
    reports = new Reports(nowS);
  }

  /** Takes the VM's limits and its hosts' racks and cores as they now stand. */
  public void follow(Fleet fleet) {
    vm = fleet.get(vm.name()).vm();
    source = requireNonNullElse(fleet.findHost(source.name()), source);
    destination = requireNonNullElse(fleet.findHost(destination.name()), destination);
    cores =
        fleet.site().mayCompress(vm) && fleet.migrationCores(destination.name()) > 0
            ? fleet.migrationCores(source.name())
            : 0;
  }

  public void hearSource(AttemptReport report, double nowS) {
    reports.hearSource(report, nowS);
    if (reports.stopped()) {
      switchover.stopped(nowS - stoppedForS(nowS));
    }
  }

  /** By its source's clock, unless that has leapt: no guest stops before it is told to. */
  public double stoppedForS(double nowS) {
    return sourceClockLeapt(nowS)
        ? nowS - switchover.firstOrderedAtS()
        : reports.source().getStoppedForS();
  }

  /** If so, {@link #stoppedForS} is only the longest that the guest can have been stopped. */
  public boolean sourceClockLeapt(double nowS) {
    double sinceOrderS = nowS - switchover.firstOrderedAtS();
    return sinceOrderS > 0 && reports.source().getStoppedForS() > Timing.MOST_PACE * sinceOrderS;
  }

  public void checkHosts(double nowS) {
    delivery.age(nowS);
    quiet =
        !sender.connected
            || !receiver.connected
            || sender.silentS(nowS) > SOURCE_QUIET_S
            || (!seeding && receiver.silentS(nowS) > DESTINATION_QUIET_S);
  }

  /** How long its switchover may take: its downtime limit, unless the guest is idle anyway. */
  public double limitS() {
    return Math.max(vm.maxDowntimeS(), isIdle() ? PausedGuests.SWITCHOVER_LIMIT_S : 0);
  }

  /** Whether its guest is paused, asleep or shut off, and so loses no time by its stop. */
  public boolean isIdle() {
    return attempt.getShutOff() || attempt.getIdle() || reports.idle();
  }

  public boolean undecided() {
    return attempt.getOutcome() == Outcome.UNDECIDED;
  }

  /** From the order to stop until the guest runs at its destination, or is given up on. */
  public boolean isSwitching() {
    return undecided()
        ? switchover.isOrdered() || reports.stopped()
        : attempt.getOutcome() == Outcome.COMMITTED && reports.destinationStep() != Step.DONE;
  }

  /** As {@link #isSwitching}, and after an abort until its source has resumed the guest. */
  public boolean keepsGuestStopped() {
    return isSwitching() || (attempt.getOutcome() == Outcome.ABORTED && reports.stopped());
  }

  /** Whether grants still carry an order for it. */
  public boolean streaming() {
    return undecided() && !reports.source().getStreamClosed();
  }

  /** Whether it can use a rate now. */
  public boolean able() {
    return streaming() && !held && !quiet && stage() != Stage.PREPARING;
  }

  /** Whether so little is left that the dispatcher would have the guest stop. */
  public boolean near() {
    return reports.sourceStep() == Step.COPYING
        && reports.round() > 0
        && pace.stopBelowBytes() > 0
        && reports.remainingBytes() <= pace.stopBelowBytes() + leadBytes();
  }

  /** What is left, without the disks that a move may read only more slowly than its lease. */
  double unpacedBytes() {
    boolean isPaced = !seeding && diskBytesPerS > 0 && diskBytesPerS < leasedBytesPerS();
    return remainingBytes() - (isPaced ? reports.progress().getDiskRemainingBytes() : 0);
  }

  /** Its lease, or less if it has been carrying less, or has yet to show that it can carry that. */
  public double likelyBytesPerS() {
    return throughput.likelyBytesPerS(leasedBytesPerS());
  }

  /** Whether its source is told to compress. */
  public boolean compresses() {
    return pace.compress() && mayCompress();
  }

  /**
   * The memory that so many bytes a second carry. Compression counts only once it has been
   * measured, and for no more than the hypervisor can hand over and the cores can compress.
   * References end before a final copy, so what was measured beside them counts for nothing.
   */
  public double memoryBytesPerS(double bytesPerS) {
    if (!(compressionInForce() instanceof Compression measured) || measured.onDisk() != null) {
      return bytesPerS;
    }
    // Memory for which no core is free goes as it is, if it goes at all.
    double coresBytesPerS =
        shortOfCores()
            ? Math.max(reports.source().getCompressorBytesPerS(), bytesPerS)
            : cores * measured.coreBytesPerS();
    return Math.min(
        bytesPerS / measured.packed(), Math.min(coresBytesPerS, lease.streamLimitBytesPerS()));
  }

  private @Nullable Compression compressionInForce() {
    return compresses() && reports.source().getCompressing() ? compression() : null;
  }

  /** Whether its lease is more than compression can fill, which is no fault of a host or a path. */
  boolean outrunsCompression() {
    if (!(compressionInForce() instanceof Compression measured)) {
      return false;
    }
    double fullBytesPerS = measured.firstRoundShare() * lease.streamLimitBytesPerS();
    return shortOfCores()
        || (leasedBytesPerS() > OVER_LEASED * fullBytesPerS
            && likelyBytesPerS() > HostRate.SHORT_SHARE * fullBytesPerS);
  }

  /** By how much what is left shrinks while a report travels here, and the order to stop back. */
  public double leadBytes() {
    return Math.max(0, memoryBytesPerS(likelyBytesPerS()) - dirtyBytesPerS())
        * sender.roundTrip.seconds();
  }

  public Distances distances() {
    double pathS = 0;
    for (LaneLease lane : lease.lanes) {
      pathS = Math.max(pathS, lane.account.roundTrip.seconds());
    }
    return new Distances(pathS, sender.roundTrip.seconds(), receiver.roundTrip.seconds());
  }

  /**
   * What its source should report at once. A sweep shrinks what is left at a steady pace, where
   * rounds do so ever more slowly, so a lone guest's final copy can cheaply be brought to nothing.
   */
  public double markBytes() {
    double bytes =
        sweepS() > 0 && commitsAlone()
            ? Math.min(
                pace.stopBelowBytes(), PauseBudget.EARLY_COPY_S * memoryBytesPerS(pace.bytesPerS()))
            : pace.stopBelowBytes();
    return bytes > 0 ? bytes + leadBytes() : 0;
  }

  /**
   * For a move that is fit to stop: when it should, if no later report reaches its mark. The mark
   * is reckoned with the whole lease, so a stream that carries less must get that much lower.
   */
  public double stopDueAtS(double nowS) {
    double fitAtS = switchover.fit(nowS);
    double likelyShare = leasedBytesPerS() > 0 ? likelyBytesPerS() / leasedBytesPerS() : 1;
    return reports.remainingBytes() <= likelyShare * markBytes()
        ? nowS
        : fitAtS + PauseBudget.MOST_SWEEP_WAIT_S;
  }

  public double sweepS() {
    return reports.progress().getSweepS();
  }

  public boolean commitsAlone() {
    return attempt.getStaged() || vm.affinityGroup().isEmpty() || halls().isLocal();
  }

  public double grantedThrottle() {
    return able() && !pathless && !unanswered()
        ? Math.clamp(pace.throttle(), 0, vm.maxThrottle())
        : 0;
  }

  /** Whether its copy is to begin ready for a throttle, which QEMU cannot keep below 1%. */
  public boolean expectsThrottle() {
    return (pace.expectsThrottle() || followsThrottled) && vm.maxThrottle() >= 0.01;
  }

  public Cost cost() {
    return Cost.newBuilder()
        .setAttempt(attempt.getId())
        .setSentBytes(Math.max(0, sentBytes() - reports.progress().getDiskSentBytes()))
        .setWireBytes(wireBytes())
        .setThrottleS(
            Math.max(0, reports.source().getThrottleS() - reports.source().getUnsureThrottleS()))
        .setThrottleSoFar(true)
        .setIdle(isIdle())
        .setStopped(
            !isIdle()
                && (reports.stopped()
                    || reports.stoppedUnheard()
                    || (switchover.isOrdered() && reports.sourceStep() == Step.COPYING)))
        .setReadyAfterS(pause.readyAfterS())
        .build();
  }

  @Override
  public long attempt() {
    return attempt.getId();
  }

  @Override
  public Vm vm() {
    return vm;
  }

  @Override
  public Host source() {
    return source;
  }

  @Override
  public Host destination() {
    return destination;
  }

  @Override
  public boolean staged() {
    return attempt.getStaged();
  }

  @Override
  public Stage stage() {

    if (reports.sourceStep() == Step.READY) {
      return Stage.READY;
    } else if (reports.sourceStep() == Step.STOPPED || switchover.isOrdered()) {
      return Stage.SWITCHING;
    } else if (!reports.sourceHeard()
        || reports.failed()
        || reports.destinationStep() != Step.PREPARED) {
      return Stage.PREPARING;
    }
    return reports.sourceStep() == Step.COPYING ? Stage.COPYING : Stage.STANDBY;
  }

  @Override
  public double measuredAtS() {
    return reports.measuredAtS();
  }

  @Override
  public double sentBytes() {
    return reports.progress().getSentBytes();
  }

  @Override
  public double remainingBytes() {
    if (reports.sourceStep() == Step.READY) {
      return 0;
    }
    return round() == 0 ? attempt.getMemoryBytes() : reports.remainingBytes();
  }

  @Override
  public int round() {
    return reports.round();
  }

  @Override
  public double emptyBytes() {
    return reports.progress().getEmptyBytes();
  }

  @Override
  public double dirtyBytesPerS() {
    return reports.progress().getDirtyBytesPerS();
  }

  @Override
  public double throttle() {
    return reports.source().getThrottle();
  }

  @Override
  public double leasedBytesPerS() {
    return lease.bytesPerS();
  }

  @Override
  public double memoryBytesPerS() {
    return reports.source().getReferring() && compressionInForce() instanceof Compression measured
        ? Math.min(leasedBytesPerS() / measured.firstRoundShare(), lease.streamLimitBytesPerS())
        : memoryBytesPerS(leasedBytesPerS());
  }

  @Override
  public double wireBytes() {
    return reports.progress().getCarriedBytes();
  }

  @Override
  public boolean mayCompress() {
    return cores > 0 && reports.bothCanCompress();
  }

  @Override
  public @Nullable Compression compression() {
    return reports.compression();
  }

  @Override
  public double compressorBytes() {
    return reports.progress().getCompressorInBytes();
  }

  @Override
  public double referredBytes() {
    return reports.progress().getReferredBytes() - reports.progress().getMissedBytes();
  }

  @Override
  public boolean shortOfCores() {
    return reports.progress().getShortOfCores();
  }

  @Override
  public boolean stalled() {
    return quiet || pathless;
  }

  @Override
  public boolean isStreamAnswered(double nowS) {
    return round() > 0 && nowS - measuredAtS() + reports.progress().getPeerSilentS() < ANSWERED_S;
  }

  @Override
  public double probeBytesPerS() {
    return delivery.mostBytesPerS();
  }

  @Override
  public boolean deferred() {
    return switchover.isDeferred();
  }

  @Override
  public boolean comparing() {
    return reports.progress().getComparing();
  }

  @Override
  public Pace pace() {
    return pace;
  }

  /** Whether its source would lack something that the guest stores at its destination. */
  public boolean movesStoredData() {
    return attempt.hasDisks() || attempt.getHasLocalState();
  }
}
