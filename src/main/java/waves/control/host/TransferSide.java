package waves.control.host;

import java.util.List;
import waves.control.Timing;
import waves.control.proto.Grant;
import waves.control.proto.Lane;
import waves.control.proto.Order;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.control.proto.TransferReport.Stage;

/**
 * One host's part in one transfer. It only passes leases on and figures back. How far the copies
 * have come is kept with the disks themselves, so a new incarnation needs nothing from the last.
 */
final class TransferSide {
  private static final double IDLE_REPORT_S = 10;

  final Transfer transfer;
  private final boolean isSource;
  private final TransferEffects effects;
  private final CompressionMeter compression = new CompressionMeter();
  private boolean ended;
  private boolean mayHaveRun;
  private boolean clearing;
  private boolean cleared;
  private List<Lane> lanes = List.of();
  private double leaseUntilS;
  private double owedUntilS = HostEffects.NOTHING_OWED;
  private boolean compressing;
  private TransferReport figures = TransferReport.getDefaultInstance();
  private double figuresAtS;
  private boolean polling;
  private Grant polledGrant = Grant.getDefaultInstance();
  private Grant figuresGrant = Grant.getDefaultInstance();

  TransferSide(Transfer transfer, boolean isSource, TransferEffects effects) {
    this.transfer = transfer;
    this.isSource = isSource;
    this.effects = effects;
    ended = transfer.getEnded();
    mayHaveRun = transfer.getMayHaveRun();
    if (!ended) {
      effects.begin(transfer);
    }
  }

  void end(boolean guestMayHaveRun) {
    ended = true;
    mayHaveRun |= guestMayHaveRun;
  }

  /** Returns whether the leader is waiting to hear what came of the order. */
  boolean obey(Order order, Grant grant, double nowS) {
    if (!isSource || ended) {
      return false;
    }
    // A new leader frees what the log holds for an idle transfer only on an answer to its order.
    boolean awaited = !order.getLanesList().equals(lanes) || nowS >= leaseUntilS;
    leaseUntilS = grant.getAskedAtS() + grant.getLeaseS();
    effects.limitReads(transfer, order.getDiskBytesPerS());
    lease(order.getLanesList());
    if (order.getCompress() != compressing) {
      compressing = order.getCompress();
      compression.start(nowS);
      effects.compress(transfer, compressing);
    }
    return awaited;
  }

  private void lease(List<Lane> leased) {
    lanes = leased;
    owedUntilS = effects.lease(transfer, lanes, leaseUntilS);
  }

  /**
   * Does what has become due.
   *
   * @param moving an attempt of the VM is unsettled here, and has the use of the copies
   */
  void advance(boolean moving) {
    if ((moving || ended) && !lanes.isEmpty()) {
      lease(List.of());
    }
    if (ended && !moving && !clearing) {
      clearing = true;
      effects.end(transfer.toBuilder().setMayHaveRun(mayHaveRun).build());
    }
  }

  /** Returns whether an answer is now awaited. */
  boolean poll(Grant inForce) {
    if (isSource && !clearing && !polling) {
      polling = true;
      polledGrant = inForce;
      effects.poll(transfer);
    }
    return polling;
  }

  boolean awaitsProgress() {
    return polling;
  }

  void progressed(TransferReport news, double nowS) {
    polling = false;
    figures = news;
    figuresAtS = nowS;
    figuresGrant = polledGrant;
    compression.hear(news.getProgress(), nowS);
    if (nowS >= leaseUntilS) {
      List<Lane> sound = Source.withoutStalled(lanes, news.getProgress());
      if (!sound.equals(lanes)) {
        lease(sound);
      }
    }
  }

  void cleared() {
    cleared = true;
  }

  /** Its last report must free its rates, so it is not done while it owes them. */
  boolean isDone(double nowS) {
    return cleared && nowS >= owedUntilS;
  }

  TransferReport.Builder report(double nowS) {
    if (isDone(nowS)) {
      return TransferReport.newBuilder().setTransfer(transfer.getId()).setStage(Stage.CLEARED);
    }
    TransferReport.Builder report =
        figures.toBuilder()
            .setTransfer(transfer.getId())
            .setProgressAgeS(figures.hasProgress() ? nowS - figuresAtS : 0)
            .setProgressTerm(figuresGrant.getTerm())
            .setProgressGrantSeq(figuresGrant.getSeq())
            .setOwesRate(nowS < owedUntilS)
            .setCompressing(compressing);
    return compression.hasMeasured() ? report.setCompressibility(compression.figures()) : report;
  }

  double reportWithinS(double nowS) {
    if (nowS < owedUntilS) {
      return owedUntilS - nowS;
    }
    boolean active =
        ended
            || nowS < leaseUntilS
            || !lanes.isEmpty()
            || figures.getProgress().getLanesCount() > 0;
    return active ? Timing.REPORT_S : IDLE_REPORT_S;
  }
}
