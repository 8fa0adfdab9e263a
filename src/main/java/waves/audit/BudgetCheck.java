package waves.audit;

import java.util.List;
import waves.audit.evidence.Event;
import waves.site.Units;

/**
 * No 1-second window of a link, wherever it starts, holds more than the link's budget. In the
 * simulator, nor does any rate pass a host's port or a rack's budget.
 */
final class BudgetCheck {
  private static final double WINDOW_S = 1;

  /** Covers only the rounding of sums. */
  private static final double ROUNDING_BYTES = 1000;

  private static final double ROUNDING_S = 1e-6;

  /** The window that is fullest for its budget. */
  private record Peak(double fromS, double bytes, double budgetBytes) {
    double share() {
      return bytes / Math.max(budgetBytes, ROUNDING_BYTES);
    }

    boolean over(double spareShare) {
      return bytes > (1 - spareShare) * budgetBytes + ROUNDING_BYTES;
    }
  }

  final Findings findings;

  /** The most that may have been in any window, over its budget. */
  double peakShare;

  private final RunEvidence night;

  BudgetCheck(RunEvidence night) {
    this.night = night;
    findings = new Findings(night.gaps.in(EvidenceGaps.Kind.LINKS));
    for (LinkHistory link : night.links) {
      if (!link.recorded()) {
        findings.doubt("%s recorded nothing", link.link().name());
      }
      Setting budget = night.steering.budgetBytesPerS(link.link());
      for (LinkBytes traffic : List.of(link.forth(), link.back())) {
        check(link.link().name(), traffic, budget);
      }
    }
    night.portPeaks.forEach(this::check);
  }

  private void check(Event.PortPeak peak) {
    double most =
        peak.host().isEmpty()
            ? night.site.limits().rackBudgetBytesPerS()
            : night.host(peak.host()).migrationBytesPerS();
    if (peak.bytesPerS() > most + ROUNDING_BYTES) {
      findings.breach(
          "at %.3f s %s %s %.1f MB/s, over its %.1f MB/s",
          night.since(peak.atS()),
          peak.host() + peak.rack(),
          peak.in() ? "received" : "sent",
          peak.bytesPerS() / Units.MB,
          most / Units.MB);
    }
  }

  /** What a lab spares is only for its links' coarse times, and is no room for an overrun. */
  private void check(String link, LinkBytes traffic, Setting budget) {
    Peak possible = peak(traffic.latest(), traffic.earliest(), budget);
    peakShare = Math.max(peakShare, possible.share());
    if (!possible.over(night.spareShare)) {
      return;
    }
    Peak certain = peak(traffic.earliest(), traffic.latest(), budget);
    if (certain.over(night.spareShare)) {
      findings.breach("%s carried %s", link, describe(certain));
    } else if (possible.over(0)) {
      findings.doubt("the times are too coarse: %s may have carried %s", link, describe(possible));
    }
  }

  /** A window's bytes are linear between changes, so the fullest starts or ends at one. */
  private Peak peak(Total atStart, Total atEnd, Setting budget) {
    var peak = new Peak(0, 0, 0);
    for (int i = 0; i < atStart.changesS().size(); i++) {
      double fromS = atStart.changesS().getDouble(i);
      peak = fuller(peak, fromS, atEnd.before(fromS + WINDOW_S) - atStart.before(fromS), budget);
    }
    for (int i = 0; i < atEnd.changesS().size(); i++) {
      double toS = atEnd.changesS().getDouble(i);
      peak = fuller(peak, toS - WINDOW_S, atEnd.upTo(toS) - atStart.upTo(toS - WINDOW_S), budget);
    }
    for (Setting.Change change : budget.changes()) {
      // Nor may an even flow go on past a lowered budget.
      double fromS = change.answeredS() + RunEvidence.REACTION_S + ROUNDING_S;
      peak = fuller(peak, fromS, atEnd.before(fromS + WINDOW_S) - atStart.before(fromS), budget);
    }
    return peak;
  }

  private Peak fuller(Peak peak, double fromS, double bytes, Setting budget) {
    double bytesPerS =
        budget.changes().isEmpty()
            ? budget.initial()
            : budget.most(fromS - RunEvidence.REACTION_S, fromS + WINDOW_S);
    var window = new Peak(fromS, bytes, bytesPerS * WINDOW_S);
    return window.share() > peak.share() ? window : peak;
  }

  private String describe(Peak peak) {
    return "%.1f MB in the second from %.3f s, over its budget of %.1f MB%s"
        .formatted(
            peak.bytes() / Units.MB,
            night.since(peak.fromS()),
            peak.budgetBytes() / Units.MB,
            night.spareShare > 0 ? ", less what was to be spared" : "");
  }
}
