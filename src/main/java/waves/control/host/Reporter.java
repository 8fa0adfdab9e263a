package waves.control.host;

import waves.control.Timing;
import waves.control.proto.Grant;
import waves.control.proto.Report;
import waves.control.proto.ToScheduler;

/** Tracks who leads, and reports to it: regularly, and at once when a step changes. */
final class Reporter {
  /** After this long with no grant, every scheduler is asked, since any may know an outcome. */
  private static final double UNANSWERED_S = 0.6;

  /** A slow hypervisor delays a report, and so the next lease, by no more than this. */
  private static final double POLL_WAIT_S = 0.05;

  /**
   * A poll asks about all of a host's moves. Each one past so many puts its polls further apart.
   */
  private static final int FEW_MOVES = 8;

  private static final double POLL_GAP_S_A_MOVE = 0.02;
  private static final double MOST_POLL_GAP_S = 0.1;

  private final long era;
  private final long incarnation;
  private final Sides sides;
  private final HostEffects effects;

  private String leader = "";
  private Grant inForce = Grant.getDefaultInstance();
  private double grantedAtS;
  private double unansweredSinceS = Side.NEVER;
  private long seq;
  private double pollAtS = Side.NEVER;
  private double mayPollAtS = Double.NEGATIVE_INFINITY;
  private double reportAtS = Side.NEVER;

  Reporter(long era, long incarnation, Sides sides, HostEffects effects) {
    this.era = era;
    this.incarnation = incarnation;
    this.sides = sides;
    this.effects = effects;
  }

  /** Returns false for a grant that a later one has overtaken. */
  boolean accept(String scheduler, Grant grant, double nowS) {
    boolean newTerm = grant.getTerm() > inForce.getTerm();
    if (!newTerm && (grant.getTerm() < inForce.getTerm() || grant.getSeq() <= inForce.getSeq())) {
      return false;
    }
    if (newTerm || grant.getCall()) {
      reportNow(nowS);
    }
    leader = scheduler;
    inForce = grant;
    grantedAtS = nowS;
    unansweredSinceS = Side.NEVER;
    return true;
  }

  void reportNow(double nowS) {
    reportAtS = nowS;
  }

  void pollNow(double nowS) {
    pollAtS = Math.max(nowS, mayPollAtS);
    if (pollAtS > nowS) {
      reportNow(nowS);
    }
  }

  /** Reports once every poll has been answered. */
  void progressed(double nowS) {
    for (Side side : sides.all()) {
      if (side instanceof Source source && source.awaitsProgress()) {
        return;
      }
    }
    for (TransferSide side : sides.transfers()) {
      if (side.awaitsProgress()) {
        return;
      }
    }
    reportNow(nowS);
  }

  void advance(double nowS) {
    if (nowS >= pollAtS) {
      pollAtS = Side.NEVER;
      int more = sides.all().size() - FEW_MOVES;
      mayPollAtS = nowS + Math.clamp(more * POLL_GAP_S_A_MOVE, 0, MOST_POLL_GAP_S);
      boolean awaited = false;
      for (Side side : sides.all()) {
        awaited |= side instanceof Source source && source.poll(inForce, nowS);
      }
      for (TransferSide side : sides.transfers()) {
        awaited |= side.poll(inForce);
      }
      reportAtS = Math.min(reportAtS, awaited ? nowS + POLL_WAIT_S : nowS);
    }
    if (nowS >= reportAtS) {
      reportAtS = Side.NEVER;
      if (!sides.all().isEmpty() || !sides.transfers().isEmpty()) {
        report(nowS);
      }
    }
  }

  private void report(double nowS) {
    Report.Builder report =
        Report.newBuilder()
            .setEra(era)
            .setIncarnation(incarnation)
            .setSeq(++seq)
            .setSentAtS(nowS)
            .setSentEpochMs(effects.epochMs())
            .setTerm(inForce.getTerm())
            .setGrantSeq(inForce.getSeq());
    if (inForce.hasClocks()) {
      report.setSentAfterS(inForce.getClocks().getGrantSentAtS() + (nowS - grantedAtS));
    }
    double withinS = sides.all().isEmpty() ? Side.NEVER : Timing.QUIET_REPORT_S;
    for (Side side : sides.all()) {
      report.addAttempts(side.report(nowS));
      withinS = Math.min(withinS, side.reportWithinS(nowS));
    }
    for (TransferSide side : sides.transfers()) {
      report.addTransfers(side.report(nowS));
      withinS = Math.min(withinS, side.reportWithinS(nowS));
    }
    pollAtS = Math.min(pollAtS, Math.max(nowS + withinS, mayPollAtS));
    send(ToScheduler.newBuilder().setReport(report).build(), nowS);
  }

  void send(ToScheduler message, double nowS) {
    if (leader.isEmpty() || nowS - unansweredSinceS > UNANSWERED_S) {
      effects.broadcast(message);
    } else {
      effects.send(leader, message);
    }
    unansweredSinceS = Math.min(unansweredSinceS, nowS);
  }

  /** Sends what needs no answer to the last leader heard. The next one asks for it again. */
  void tell(ToScheduler message) {
    if (!leader.isEmpty()) {
      effects.send(leader, message);
    }
  }

  double wakeAtS() {
    return Math.min(pollAtS, reportAtS);
  }
}
