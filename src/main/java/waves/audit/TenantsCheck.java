package waves.audit;

import waves.site.Units;

/**
 * Migration stays within each link's room in each direction, and no guest is throttled past its
 * limit, or compressed where that is forbidden.
 */
final class TenantsCheck {
  private static final double STEP_S = 0.25;

  /**
   * Room is a rate, and bytes come in bursts. In any span, migration may run ahead of the room by
   * what the streams' allowances can add up to: this many seconds of the budget.
   */
  private static final double BURST_S = 0.02;

  private TenantsCheck() {}

  static Findings check(RunEvidence night) {
    var findings = new Findings(night.gaps.in(EvidenceGaps.Kind.LINKS, EvidenceGaps.Kind.GUESTS));
    for (LinkHistory link : night.links) {
      if (link.recorded()) {
        checkRoom(night, link, link.forth(), findings);
        checkRoom(night, link, link.back(), findings);
      } else {
        findings.doubt("%s recorded nothing", link.link().name());
      }
    }
    night.guests().forEach(guest -> checkThrottles(night, guest, findings));
    night.guests().forEach(guest -> CompressionCheck.check(night, guest, findings));
    return findings;
  }

  private static void checkRoom(
      RunEvidence night, LinkHistory link, LinkBytes traffic, Findings findings) {
    double burstBytes = BURST_S * night.site.budgetBytesPerS(link.link());
    double lagS = 2 * night.world.counterRefreshS().getOrDefault(link.link().name(), 0.0);
    // Peaks that come back quickly are not unannounced, where live counters show them.
    Total lasting = lagS > 0 ? link.free() : link.freeUnderPeaks();
    double allowedBytes = 0;
    double leastLead = 0;
    double aheadSinceS = link.room().changesS().getDouble(0);
    for (double fromS = aheadSinceS; fromS < night.endS; fromS += STEP_S) {
      double toS = fromS + STEP_S;
      // A new leader has seen none of the earlier peaks.
      boolean newLeader = night.faults.onLeader(fromS - RunEvidence.FAILOVER_S, fromS);
      Total known = newLeader ? link.free() : lasting;
      // A raised budget counts at once, also while tenants that have just come are not yet seen.
      double sinceS = fromS - (newLeader ? RunEvidence.FAILOVER_S : RunEvidence.REACTION_S) - lagS;
      double left = Math.min(known.highestRate(sinceS, toS), link.share().highestRate(sinceS, toS));
      allowedBytes += link.room().flowWithFloor(fromS, toS, left);
      double excessBytes = traffic.latest().upTo(toS) - allowedBytes - leastLead;
      if (excessBytes > burstBytes) {
        findings.breach(
            "from %.1f to %.1f s, %s carried %.1f MB more than its room",
            night.since(aheadSinceS), night.since(toS), link.link().name(), excessBytes / Units.MB);
        return;
      }
      double lead = traffic.earliest().upTo(toS) - allowedBytes;
      if (lead <= leastLead) {
        leastLead = lead;
        aheadSinceS = toS;
      }
    }
  }

  private static void checkThrottles(RunEvidence night, GuestHistory guest, Findings findings) {
    for (GuestHistory.Throttle span : guest.throttles) {
      Setting limit = night.steering.maxThrottle(guest.vm());
      double allowed =
          Math.min(
              limit.most(span.fromS() - RunEvidence.REACTION_S, span.fromS()),
              limit.most(span.toS() - RunEvidence.REACTION_S, span.toS()));
      if (span.throttle() > allowed + 1e-9) {
        findings.breach(
            "%s was throttled by %.0f%% from %.1f s, past its limit of %.0f%%",
            guest.vm().name(), span.throttle() * 100, night.since(span.fromS()), allowed * 100);
      }
    }
  }
}
