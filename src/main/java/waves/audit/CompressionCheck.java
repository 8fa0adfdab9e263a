package waves.audit;

import waves.audit.GuestHistory.Pause;
import waves.audit.GuestHistory.Transfer;
import waves.audit.evidence.Event.Relayed;
import waves.site.Units;

/**
 * A guest that may not be compressed crosses in as many bytes as its hypervisor gave out. A link
 * cannot see into TLS, so every connection between the two hosts that was open meanwhile counts.
 */
final class CompressionCheck {
  /** A lab's real bytes are not exactly in proportion to the memory that they stand for. */
  private static final double LEAST_SHARE = 0.95;

  /** Between the clocks of a link and a hypervisor. */
  private static final double CLOCK_SLACK_S = 0.25;

  private CompressionCheck() {}

  static void check(RunEvidence night, GuestHistory guest, Findings findings) {
    if (night.site.mayCompress(guest.vm())) {
      return;
    }
    // Only a copy that landed is sure to have crossed whole.
    for (Pause pause : guest.pauses) {
      for (Transfer transfer : guest.transfers) {
        if (pause.moved()
            && transfer.host().equals(pause.from())
            && transfer.fromS() <= pause.stopS()
            && pause.stopS() <= transfer.toS()) {
          checkTransfer(night, guest, transfer, pause.to(), findings);
        }
      }
    }
  }

  private static void checkTransfer(
      RunEvidence night, GuestHistory guest, Transfer transfer, String to, Findings findings) {
    double wireBytes =
        night.connections.get(to).stream()
            .filter(each -> each.from().isEmpty() || each.from().equals(transfer.host()))
            .filter(each -> each.openedS() <= transfer.toS() + CLOCK_SLACK_S)
            .filter(each -> each.atS() >= transfer.fromS() - CLOCK_SLACK_S)
            .mapToDouble(Relayed::bytes)
            .sum();
    if (wireBytes == 0) {
      findings.doubt("no link recorded how %s reached %s", guest.vm().name(), to);
    } else if (wireBytes < LEAST_SHARE * transfer.bytes()) {
      findings.lack(
          "%s may not be compressed, but by %.1f s its %.0f MB had crossed as %.0f MB",
          guest.vm().name(),
          night.since(transfer.toS()),
          transfer.bytes() / Units.MB,
          wireBytes / Units.MB);
    }
  }
}
