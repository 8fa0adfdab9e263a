package waves.control.leader.seeds;

import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Receipts;
import waves.control.leader.leases.Session;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Outcome;
import waves.control.proto.Progress;
import waves.control.proto.Report;
import waves.control.proto.Step;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.planner.api.Pace;

/**
 * One turn of a transfer on the links, between one incarnation of each of its agents. The book of
 * leases knows it as a {@link LeaderAttempt} that is never stopped or decided.
 */
final class SeedLease {
  /** Its rate follows what it carries, which is measured over this long. */
  private static final double SPAN_S = 2;

  /** The least share of its size that compression is believed to leave. */
  private static final double LEAST_PACKED = 0.02;

  final LeaderAttempt flight;
  final double openedAtS;

  /** When it was last among the transfers that should have a lease. */
  double chosenAtS;

  private boolean closing;

  /** Its source's sent bytes at which the pass that it began with is through. */
  private double passEndBytes = Double.POSITIVE_INFINITY;

  private final double leftAtStartBytes;
  private final SeedCeiling ceiling = new SeedCeiling();
  private Progress spanStart;
  private double spanStartS;
  private double packed;

  SeedLease(LeaderSeed seed, Ledger ledger, AgentRegistry registry, double nowS) {
    Transfer transfer = seed.transfer;
    Fleet fleet = ledger.fleet();
    Session sender = registry.session(transfer.getSource());
    Session receiver = registry.session(transfer.getDestination());
    Attempt terms =
        Attempt.newBuilder()
            .setId(transfer.getId())
            .setVm(transfer.getVm())
            .setSource(sender.host)
            .setSourceIncarnation(sender.incarnation)
            .setDestination(receiver.host)
            .setDestinationIncarnation(receiver.incarnation)
            .build();
    flight =
        new LeaderAttempt(
            terms,
            fleet.get(transfer.getVm()).vm(),
            fleet.host(sender.host),
            fleet.host(receiver.host),
            sender,
            receiver,
            nowS);
    flight.seeding = true;
    flight.follow(fleet);
    flight.reports.hearDestination(
        AttemptReport.newBuilder()
            .setAttempt(terms.getId())
            .setStep(Step.PREPARED)
            .setCanCompress(true)
            .build());
    openedAtS = nowS;
    chosenAtS = nowS;
    leftAtStartBytes = seed.leftBytes();
    spanStart = seed.progress();
    spanStartS = nowS;
    packed = seed.packed();
  }

  /** Enters its source's report in the book of leases. Returns whether that freed anything. */
  boolean hear(Report report, TransferReport part, long term, Receipts receipts, double nowS) {
    if (report.getIncarnation() != flight.attempt.getSourceIncarnation()) {
      return false;
    }
    Progress progress = part.getProgress();
    AttemptReport.Builder asMove =
        AttemptReport.newBuilder()
            .setAttempt(part.getTransfer())
            .setStep(Step.COPYING)
            .setCanCompress(true)
            .setProgress(progress)
            .setProgressAgeS(part.getProgressAgeS())
            .setOwesRate(part.getOwesRate())
            .setCompressing(part.getCompressing())
            .setCompressibility(part.getCompressibility())
            .setStreamClosed(part.getStage() == TransferReport.Stage.CLEARED);
    flight.hearSource(asMove.build(), nowS);
    if (part.getStage() == TransferReport.Stage.SEEDED && Double.isInfinite(passEndBytes)) {
      passEndBytes = progress.getSentBytes() + progress.getRemainingBytes();
    } else if (part.getStage() == TransferReport.Stage.SEEDING) {
      passEndBytes = 0;
    }
    measure(progress, part.getStage() != TransferReport.Stage.SEEDED, nowS);
    long grantSeq = report.getTerm() == term ? report.getGrantSeq() : 0;
    long progressSeq = part.getProgressTerm() == term ? part.getProgressGrantSeq() : 0;
    return receipts.hear(flight, flight.reports.source(), grantSeq, progressSeq, nowS);
  }

  private void measure(Progress progress, boolean isInFirstPass, double nowS) {
    double spanS = nowS - spanStartS;
    double inBytes = progress.getCompressorInBytes() - spanStart.getCompressorInBytes();
    if (inBytes > 0 && (spanS >= SPAN_S || packed == 1)) {
      packed =
          Math.clamp(
              (progress.getCompressorOutBytes() - spanStart.getCompressorOutBytes()) / inBytes,
              LEAST_PACKED,
              1);
    }
    double leasedBytes = progress.getLeasedBytes() - spanStart.getLeasedBytes();
    double carriedBytes = progress.getCarriedBytes() - spanStart.getCarriedBytes();
    double streamBytesPerS = flight.lease.streamLimitBytesPerS();
    if (spanS >= SPAN_S) {
      ceiling.measure(spanS, leasedBytes, carriedBytes, streamBytesPerS, spanStartS <= openedAtS);
    } else if (!(isInFirstPass && ceiling.liftIfFlowing(carriedBytes, streamBytesPerS))) {
      return;
    }
    spanStart = progress;
    spanStartS = nowS;
  }

  /** The bytes on the wire for each byte that it reads, as last measured. */
  double packed() {
    return flight.compresses() ? packed : 1;
  }

  /**
   * The most that it is worth leasing, by what it has carried, or to try again if it is failing.
   */
  double mostBytesPerS(LeaderSeed seed) {
    return seed.hasFailed()
        ? SeedCeiling.LEAST_SHARE * flight.lease.streamLimitBytesPerS()
        : ceiling.bytesPerS();
  }

  /** Whether it has sent all that the copies lacked when it began. */
  boolean isThrough(LeaderSeed seed) {
    return seed.stage() == TransferReport.Stage.SEEDED
        && !seed.hasFailed()
        && flight.reports.sourceHeard()
        && (seed.leftBytes() == 0 || seed.progress().getSentBytes() >= passEndBytes);
  }

  /** Whether the copies lack so much less than when it began that another turn would gain too. */
  boolean hasGained(LeaderSeed seed) {
    return seed.leftBytes() < leftAtStartBytes / MoveReads.CATCH_UP;
  }

  boolean hasLostAnAgent() {
    return flight.sender.incarnation != flight.attempt.getSourceIncarnation()
        || flight.receiver.incarnation != flight.attempt.getDestinationIncarnation();
  }

  boolean isClosing() {
    return closing;
  }

  /**
   * Takes its lanes away, and returns whether the book holds nothing more for it. It is repeated
   * until then. A restarted source is sent no order, so that its predecessor's rates run out.
   */
  boolean close() {
    closing = true;
    flight.held = true;
    flight.pace = Pace.PARKED.compressed(flight.pace.compress());
    flight.lease.lanes.forEach(lane -> lane.wanted = false);
    if (flight.lease.lanes.isEmpty()
        || flight.sender.incarnation != flight.attempt.getSourceIncarnation()) {
      flight.attempt = flight.attempt.toBuilder().setOutcome(Outcome.ABORTED).build();
    }
    return flight.lease.lanes.isEmpty();
  }
}
