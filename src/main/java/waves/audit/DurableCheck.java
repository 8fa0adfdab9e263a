package waves.audit;

import com.google.common.collect.Range;
import java.util.List;
import waves.audit.GuestHistory.Run;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Standing;
import waves.audit.evidence.Event.StatusRead;

/** What was acknowledged stays in force, and status never lags a switchover. */
final class DurableCheck {
  private DurableCheck() {}

  static Findings check(Night night) {
    var findings = new Findings(night.gaps.in(Gaps.Kind.CLIENTS, Gaps.Kind.GUESTS));
    if (!night.acknowledged) {
      findings.doubt("no client recorded an acknowledged request");
    }
    Setting paused = night.steering.paused();
    for (GuestHistory guest : night.due()) {
      Setting wanted = night.steering.wanted(guest.vm());
      for (StatusRead read : guest.reads) {
        checkRead(night, guest, wanted, read, findings);
      }
      for (Event.Receiving start : guest.receivings) {
        checkAllowed(night, guest, wanted, paused, start, findings);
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

  private static void checkRead(
      Night night, GuestHistory guest, Setting wanted, StatusRead read, Findings findings) {
    double atS = night.since(read.sentS());
    if (!guest.runs.isEmpty() && !mayHaveOwned(night, guest, read)) {
      findings.lack("at %.3f s status put %s on %s, where it was not", atS, read.vm(), read.host());
    } else if (read.standing() == Standing.MOVED && night.behind(read.host())) {
      findings.breach("at %.3f s status said that %s had moved, and it had not", atS, read.vm());
    } else if (read.standing() == Standing.UNREQUESTED
        && night.behind(read.host())
        && !wasDead(guest, read)
        && wanted.least(read.sentS(), read.atS()) > 0) {
      findings.lack("at %.3f s status had lost the acknowledged request for %s", atS, read.vm());
    }
  }

  /** Whether the guest had died, and had not been booted again, at some time during the read. */
  private static boolean wasDead(GuestHistory guest, StatusRead read) {
    for (int i = 0; i < guest.runs.size(); i++) {
      Run run = guest.runs.get(i);
      Run next = i + 1 < guest.runs.size() ? guest.runs.get(i + 1) : null;
      if (run.crashed
          && run.end != null
          && run.end.atS() <= read.atS()
          && (next == null || (next.life > run.life && next.start.atS() >= read.sentS()))) {
        return true;
      }
    }
    return false;
  }

  /** The commit falls within the pause, so during one either end may be the owner. */
  private static boolean mayHaveOwned(Night night, GuestHistory guest, StatusRead read) {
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
                && (i + 1 == guest.runs.size() || night.faults.onNodes(List.of(read.host()), stopS, nextRunS));
        if (ranThere || reverted) {
          return true;
        }
      }
      ownedFromS = stopS;
    }
    return false;
  }

  /** A split group is always finished. */
  private static void checkAllowed(
      Night night,
      GuestHistory guest,
      Setting wanted,
      Setting paused,
      Event.Receiving start,
      Findings findings) {
    double atS = start.atS();
    if (night.behind(start.host())) {
      return;
    }
    double sinceS = admittedSinceS(night, start);
    String against;
    if (night.steering.cordoned(start.host()).least(sinceS, atS) > 0) {
      against = "its destination was cordoned";
    } else if (wanted.most(sinceS, atS) == 0) {
      against = "it was cancelled or never asked for";
    } else if (paused.least(sinceS, atS) > 0) {
      against = "the evacuation was paused";
    } else if (night.steering.startS().least(sinceS, atS) > atS + Night.REACTION_S
        && !night.faults.onSchedulersClock(sinceS, atS)) {
      against = "the start time had not come";
    } else {
      return;
    }
    if (Splits.of(night, night.unitOf(guest)).stream().noneMatch(split -> split.covers(atS))) {
      findings.lack("%s began to move at %.3f s though %s", start.vm(), night.since(atS), against);
    }
  }

  /** The earliest that it can have been admitted, as faults may hold up the word of that. */
  private static double admittedSinceS(Night night, Event.Receiving start) {
    double sinceS = start.atS() - Night.REACTION_S;
    for (Range<Double> held :
        night.faults.heldUp(List.of(start.host()), night.worldZeroS, start.atS()).asDescendingSetOfRanges()) {
      if (held.upperEndpoint() >= sinceS) {
        sinceS -= held.upperEndpoint() - held.lowerEndpoint();
      }
    }
    return sinceS;
  }
}
