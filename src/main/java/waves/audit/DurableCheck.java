package waves.audit;

import java.util.List;
import waves.audit.GuestHistory.Pause;
import waves.audit.GuestHistory.Run;
import waves.audit.evidence.Event.Standing;
import waves.audit.evidence.Event.StatusRead;

/** What was acknowledged stays in force, and status never lags a switchover. */
final class DurableCheck {
  private DurableCheck() {}

  static Findings check(RunEvidence night) {
    var findings = new Findings(night.gaps.in(EvidenceGaps.Kind.CLIENTS, EvidenceGaps.Kind.GUESTS));
    if (!night.acknowledged) {
      findings.doubt("no client recorded an acknowledged request");
    }
    night.guests().forEach(guest -> ObedienceCheck.check(night, guest, findings));
    for (GuestHistory guest : night.guests()) {
      if (guest.pauses.stream().anyMatch(Pause::moved) && !night.behind(guest.vm().host())) {
        guest.reads.forEach(read -> checkHost(night, guest, read, findings));
      }
    }
    for (GuestHistory guest : night.due()) {
      Setting wanted = night.steering.wanted(guest.vm());
      for (StatusRead read : guest.reads) {
        checkRead(night, guest, wanted, read, findings);
      }
      StatusRead last = guest.lastRead();
      boolean movedSince =
          last == null || guest.pauses.stream().anyMatch(p -> p.moved() && p.stopS() > last.atS());
      if (movedSince && !night.closed && wanted.most(night.startS, night.endS) > 0) {
        findings.doubt("no client read the final status of %s", guest.vm().name());
      }
    }
    return findings;
  }

  private static void checkHost(
      RunEvidence night, GuestHistory guest, StatusRead read, Findings findings) {
    // One that no files list leaves status when it ends.
    boolean forgotten =
        read.host().isEmpty()
            && !night.listed.contains(read.vm())
            && guest.wasDead(read.sentS(), read.atS());
    if (!guest.runs.isEmpty() && !forgotten && !mayHaveOwned(night, guest, read)) {
      findings.lack(
          "at %.3f s status put %s on %s, where it was not",
          night.since(read.sentS()), read.vm(), read.host());
    }
  }

  private static void checkRead(
      RunEvidence night, GuestHistory guest, Setting wanted, StatusRead read, Findings findings) {
    double atS = night.since(read.sentS());
    checkHost(night, guest, read, findings);
    if (read.standing() == Standing.MOVED && night.behind(read.host())) {
      findings.breach("at %.3f s status said that %s had moved, and it had not", atS, read.vm());
    } else if (read.standing() == Standing.UNREQUESTED
        && night.behind(read.host())
        && !guest.wasDead(read.sentS(), read.atS())
        && !night.mayBeGivenUp(guest, read.host(), read.sentS(), read.atS())
        && wanted.least(read.sentS(), read.atS()) > 0) {
      findings.lack("at %.3f s status had lost the acknowledged request for %s", atS, read.vm());
    }
  }

  /** The commit falls within the pause, so during one either end may be the owner. */
  private static boolean mayHaveOwned(RunEvidence night, GuestHistory guest, StatusRead read) {
    double ownedFromS = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < guest.runs.size(); i++) {
      Run run = guest.runs.get(i);
      double nextRunS =
          i + 1 < guest.runs.size() ? guest.runs.get(i + 1).start.atS() : Double.POSITIVE_INFINITY;
      double stopS = run.end == null ? nextRunS : run.end.atS();
      if (read.sentS() <= nextRunS) {
        boolean ranThere = run.start.host().equals(read.host()) && ownedFromS <= read.atS();
        // A commit to a destination that never ran the guest is reverted.
        boolean reverted =
            stopS <= read.atS()
                && guest.destinationAt(stopS).equals(read.host())
                && (i + 1 == guest.runs.size()
                    || night.faults.onNodes(List.of(read.host()), stopS, nextRunS));
        if (ranThere || reverted) {
          return true;
        }
      }
      ownedFromS = stopS;
    }
    return false;
  }
}
