package waves.control.leader.leases;

import waves.control.Timing;
import waves.control.Tuning;
import waves.control.proto.AttemptReport;
import waves.control.proto.Lane;
import waves.control.proto.LaneUse;
import waves.control.proto.Progress;
import waves.planner.api.AttemptView.Stage;

/** Enters in the book of leases what sources say they have let go of, and how their lanes fare. */
public final class Receipts {
  /** A lane's use is watched from this long after a change to its lease. */
  private static final double SETTLING_S = 0.05;

  /** A move with this much left, at its rate, has not run out of things to send. */
  private static final double BUSY_S = 0.1;

  /** A lane that has had no answer for this long is cut off, and says nothing of its hosts. */
  static final double CUT_OFF_S = 0.5;

  private static final double AVOID_S = 1;

  private final Window window;
  private final SlowHosts slowHosts;
  private final Runnable reroute;

  /** The most that any stream has carried under this leader. */
  private double fastestBytesPerS;

  Receipts(Window window, SlowHosts slowHosts, Runnable reroute) {
    this.window = window;
    this.slowHosts = slowHosts;
    this.reroute = reroute;
  }

  /**
   * Takes a source's word on its lanes, and returns whether that freed anything.
   *
   * @param grantSeq the grant of this term that the source has in force, or 0
   * @param progressSeq likewise, when it read the lanes' figures
   */
  public boolean hear(
      LeaderAttempt flight, AttemptReport report, long grantSeq, long progressSeq, double nowS) {
    if (flight.streaming()) {
      // Twice the least rate at which a lane that waits is taken to have stalled.
      double trickleBytesPerS = 2 * window.leastMarginBytes(0) / LinkAccount.DIAL_S;
      flight.delivery.hear(
          report.getProgress(),
          owesMemory(flight, nowS) && !flight.lease.isYielding() ? flight.leasedBytesPerS() : 0,
          trickleBytesPerS,
          nowS);
    }
    boolean freed = false;
    for (LaneLease lane : flight.lease.lanes) {
      long heldBefore = lane.heldBytesPerS + lane.heldAllowanceBytes;
      long excessBefore = lane.excessAllowanceBytes();
      if (report.getStreamClosed()) {
        lane.grantedBytesPerS = 0;
        dropAllowance(lane);
      } else if (flight.undecided()) {
        hearUse(flight, lane, progressSeq, nowS);
      }
      boolean obeyed =
          report.getStreamClosed() || (flight.undecided() && grantSeq >= lane.rateLoweredSeq);
      if (obeyed && !report.getOwesRate()) {
        flight.lease.holdRate(lane, lane.grantedBytesPerS);
      }
      if (report.getRemainderCount() > 0) {
        keepRemainder(flight, lane, report);
      }
      noteIfLate(flight, lane, excessBefore - lane.excessAllowanceBytes(), nowS);
      freed |= lane.heldBytesPerS + lane.heldAllowanceBytes < heldBefore;
    }
    if (flight.streaming()) {
      hearThroughput(flight, nowS);
    }
    if (freed && (report.getStreamClosed() || report.getRemainderCount() > 0)) {
      reroute.run();
    }
    flight.lease.unfinished |= freed;
    flight.lease.unlogged |= freed;
    return freed;
  }

  /** Bytes that were overdue, or outstayed their lowered allowance, may have landed at once. */
  private static void noteIfLate(
      LeaderAttempt flight, LaneLease lane, long freedBytes, double nowS) {
    double promptS = lane.account.roundTrip.seconds() + Tuning.MOST_BURST_S;
    boolean outstayed = nowS - lane.steadySinceS > promptS + flight.sender.roundTrip.seconds();
    if (freedBytes > 0 && (outstayed || lane.wasHeldUp)) {
      lane.account.links.forEach(link -> link.releasedLate(freedBytes));
    }
    lane.wasHeldUp = useOf(lane, flight.reports.progress()).getStalledS() > promptS;
  }

  /** Its source keeps to its remainder whatever it is granted, so no grant need be answered. */
  private static void keepRemainder(LeaderAttempt flight, LaneLease lane, AttemptReport report) {
    Lane most =
        report.getRemainderList().stream()
            .filter(kept -> kept.getLink().equals(lane.account.name))
            .findAny()
            .orElse(Lane.getDefaultInstance());
    long bytesPerS = (long) Math.ceil(most.getBytesPerS());
    lane.targetBytesPerS = Math.min(lane.targetBytesPerS, lane.account.stretch() * bytesPerS);
    lane.grantedBytesPerS = Math.min(lane.grantedBytesPerS, bytesPerS);
    if (!report.getOwesRate()) {
      flight.lease.holdRate(lane, Math.min(lane.heldBytesPerS, bytesPerS));
    }
    lane.grantedAllowanceBytes = Math.min(lane.grantedAllowanceBytes, most.getAllowanceBytes());
    lane.holdAllowance(Math.min(lane.heldAllowanceBytes, most.getAllowanceBytes()));
  }

  private void hearThroughput(LeaderAttempt flight, double nowS) {
    Progress progress = flight.reports.progress();
    fastestBytesPerS =
        flight.throughput.shown.hear(progress, flight.measuredAtS(), fastestBytesPerS);
    boolean flowing = hasPlenty(flight) && flight.leasedBytesPerS() > 0;
    long marginBytes = 0;
    for (LaneLease lane : flight.lease.lanes) {
      if (lane.targetBytesPerS > 0) {
        flowing &=
            lane.grantedAllowanceBytes > lane.grantedBytesPerS * lane.account.roundTrip.seconds();
        flowing &= lane.dialled && useOf(lane, progress).getStalledS() < CUT_OFF_S;
        marginBytes += window.leastMarginBytes(lane.targetBytesPerS);
      }
    }
    if (!flowing) {
      flight.throughput.interrupt(flight.measuredAtS());
    } else if (flight.throughput.hear(
                progress, flight.measuredAtS(), flight.leasedBytesPerS(), marginBytes)
            instanceof Throughput.Span span
        && !flight.seeding
        && !flight.outrunsCompression()) {
      slowHosts.measured(flight, span, nowS);
    }
  }

  /** In round one what is left is known to wait, so it need not be much beside a vast lease. */
  private static boolean hasPlenty(LeaderAttempt flight) {
    double leasedBytesPerS = flight.leasedBytesPerS();
    double bytesPerS =
        flight.round() == 1
            ? flight.throughput.shown.possibleBytesPerS(leasedBytesPerS)
            : leasedBytesPerS;
    return flight.stage() == Stage.COPYING
        && !flight.lease.isYielding()
        && flight.unpacedBytes() > BUSY_S * flight.memoryBytesPerS(bytesPerS);
  }

  /** A hypervisor that no longer says what is left is taken to have plenty. */
  private static boolean owesMemory(LeaderAttempt flight, double nowS) {
    return flight.stage() == Stage.COPYING
        && (nowS - flight.measuredAtS() > Timing.LEASE_S
            || (!flight.near() && flight.remainingBytes() > BUSY_S * flight.memoryBytesPerS()));
  }

  private void hearUse(LeaderAttempt flight, LaneLease lane, long progressSeq, double nowS) {
    LaneUse use = useOf(lane, flight.reports.progress());
    double beforeS = lane.account.roundTrip.seconds();
    lane.account.roundTrip.measured(use.getRoundTripS(), nowS);
    if (lane.account.roundTrip.seconds() > beforeS + Tuning.LEAST_MARGIN_S / 2) {
      reroute.run();
    }
    if (progressSeq >= lane.allowanceLoweredSeq) {
      long keep = Math.max(lane.wantedAllowanceBytes, lane.grantedAllowanceBytes);
      lane.holdAllowance(Math.min(lane.heldAllowanceBytes, Math.max(keep, use.getHeldBytes())));
    }
    watchAnswers(flight, lane, use, nowS);
    if (use.getCarriedBytes() > lane.carriedBytes) {
      if (lane.carriedAtS > lane.steadySinceS + SETTLING_S && isBusy(flight, lane, use)) {
        window.watch(
            flight.measuredAtS() - lane.carriedAtS,
            (long) (lane.grantedBytesPerS / flight.sender.clock.pace()),
            use.getCarriedBytes() - lane.carriedBytes);
      }
      lane.carriedAtS = flight.measuredAtS();
      // A lane's first figure may hold what an earlier leader or an earlier lane has counted.
      double moreBytes = lane.carriedBytes > 0 ? use.getCarriedBytes() - lane.carriedBytes : 0;
      lane.account.links.forEach(link -> link.carriedBytes += moreBytes);
      lane.carriedBytes = use.getCarriedBytes();
    }
    if (!lane.dialled && use.getCarriedBytes() > 0 && use.getStalledS() == 0) {
      lane.dialled = true;
      if (lane.trickleBytesPerS > 0) {
        reroute.run();
      }
    }
  }

  private void watchAnswers(LeaderAttempt flight, LaneLease lane, LaneUse use, double nowS) {
    double stalledS = Math.min(use.getStalledS(), nowS - lane.leasedSinceS);
    if (stalledS > Timing.STALLED_S) {
      lane.avoidUntilS = nowS + AVOID_S;
      flight.delivery.laneStalled(nowS);
      reroute.run();
    }
    if (use.getCarriedBytes() <= lane.carriedBytes) {
      // A destination that has never answered says nothing of the link.
      if (stalledS > CUT_OFF_S + use.getRoundTripS() && flight.delivery.everFlowed()) {
        lane.account.links.forEach(link -> link.outages.stalled(nowS - stalledS, nowS));
      }
    } else if (stalledS <= Timing.STALLED_S) {
      if (lane.dialled) {
        lane.account.links.forEach(link -> link.outages.answered(nowS - use.getStalledS()));
      }
      // Dialling is counted as carried too, and a first figure holds earlier lanes' bytes.
      boolean answered =
          use.getRoundTripS() > 0 || (use.getStalledS() == 0 && lane.carriedBytes > 0);
      if (answered && flight.stage() == Stage.COPYING && !owesMemory(flight, nowS)) {
        flight.delivery.flowed(nowS);
      }
    }
  }

  private static LaneUse useOf(LaneLease lane, Progress progress) {
    int count = progress.getLanesCount();
    for (int i = 0; i < count; i++) {
      int place = (lane.reportedPlace + i) % count;
      if (progress.getLanes(place).getLink().equals(lane.account.name)) {
        lane.reportedPlace = place;
        return progress.getLanes(place);
      }
    }
    return LaneUse.getDefaultInstance();
  }

  /** Whether a wider margin is all that it could lack. */
  private boolean isBusy(LeaderAttempt flight, LaneLease lane, LaneUse use) {
    return lane.targetBytesPerS > 0
        && lane.grantedBytesPerS > 0
        && use.getStalledS() < BUSY_S + use.getRoundTripS()
        && hasPlenty(flight)
        && !slowHosts.limits(flight)
        && !flight.outrunsCompression()
        && !flight.throughput.isStarved();
  }

  /** The source's process is gone, and its sockets with it. Its rates still run out in time. */
  public void sourceGone(LeaderAttempt flight) {
    flight.lease.lanes.forEach(Receipts::dropAllowance);
    flight.lease.unlogged = true;
    reroute.run();
  }

  private static void dropAllowance(LaneLease lane) {
    lane.wanted = false;
    lane.wantedAllowanceBytes = 0;
    lane.grantedAllowanceBytes = 0;
    lane.holdAllowance(0);
  }
}
