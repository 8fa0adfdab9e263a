package waves.control.leader.seeds;

import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Flight;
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
 * leases knows it as a {@link Flight} that is never stopped or decided.
 */
final class SeedLease {
  /** Its rate follows what it carries, which is measured over this long. */
  private static final double SPAN_S = 2;

  /** One that carries less than this share of its lease is leased little more than it carries. */
  private static final double SHORT_SHARE = 0.6;

  private static final double HEADROOM = 1.25;
  private static final double FULL_SHARE = 0.9;

  /** It always keeps this share of a stream, which is enough to show that it can go on. */
  private static final double LEAST_SHARE = 0.02;

  final Flight flight;
  final double openedAtS;

  /** When it was last among the transfers that should have a lease. */
  double chosenAtS;

  private boolean closing;

  /** Its source's sent bytes at which the pass that it began with is through. */
  private double passEndBytes = Double.POSITIVE_INFINITY;

  private double mostBytesPerS = Double.POSITIVE_INFINITY;
  private Progress spanStart;
  private double spanStartS;
  private double packed;

  SeedLease(Seed seed, Ledger ledger, AgentRegistry registry, double nowS) {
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
        new Flight(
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
    measure(progress, nowS);
    long grantSeq = report.getTerm() == term ? report.getGrantSeq() : 0;
    long progressSeq = part.getProgressTerm() == term ? part.getProgressGrantSeq() : 0;
    return receipts.hear(flight, flight.reports.source(), grantSeq, progressSeq, nowS);
  }

  private void measure(Progress progress, double nowS) {
    double spanS = nowS - spanStartS;
    double inBytes = progress.getCompressorInBytes() - spanStart.getCompressorInBytes();
    if (inBytes > 0 && (spanS >= SPAN_S || packed == 1)) {
      packed =
          Math.clamp(
              (progress.getCompressorOutBytes() - spanStart.getCompressorOutBytes()) / inBytes,
              LEAST_SHARE,
              1);
    }
    if (spanS < SPAN_S) {
      return;
    }
    double leasedBytes = progress.getLeasedBytes() - spanStart.getLeasedBytes();
    double carriedBytes = progress.getCarriedBytes() - spanStart.getCarriedBytes();
    if (carriedBytes < SHORT_SHARE * leasedBytes && spanStartS > openedAtS) {
      mostBytesPerS =
          Math.max(
              HEADROOM * carriedBytes / spanS, LEAST_SHARE * flight.lease.streamLimitBytesPerS());
    } else if (carriedBytes > FULL_SHARE * leasedBytes) {
      mostBytesPerS *= 2;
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
  double mostBytesPerS(Seed seed) {
    return seed.hasFailed() ? LEAST_SHARE * flight.lease.streamLimitBytesPerS() : mostBytesPerS;
  }

  /** Whether it has sent all that the copies lacked when it began. */
  boolean isThrough(Seed seed) {
    return seed.stage() == TransferReport.Stage.SEEDED
        && !seed.hasFailed()
        && flight.reports.sourceHeard()
        && (seed.leftBytes() == 0 || seed.progress().getSentBytes() >= passEndBytes);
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
