package waves.audit;

import java.util.List;
import waves.audit.evidence.Event.StatusRead;

/**
 * Every VM that was asked for has moved, or is blocked for a reason that the true world bears out.
 */
final class ProgressCheck {
  /** A healthy cluster with room that sends nothing for this long has stalled. */
  private static final double STALL_S = 120;

  private ProgressCheck() {}

  static Findings check(Night night) {
    var findings = new Findings(night.gaps.in(Gaps.Kind.CLIENTS, Gaps.Kind.GUESTS));
    if (!night.acknowledged) {
      findings.doubt("no client recorded an acknowledged request");
    }
    if (night.steering.paused().most(night.endS, night.endS) > 0
        || night.steering.startS().least(night.endS, night.endS) > night.endS) {
      return findings;
    }
    var hindsight = new Hindsight(night);
    boolean stalled = stalled(night);
    for (GuestHistory guest : night.due()) {
      List<GuestHistory> unit = night.unitOf(guest);
      if (!night.behind(guest.host())
          || night.steering.wanted(guest.vm()).least(night.endS, night.endS) == 0
          || unit.stream().anyMatch(GuestHistory::died)) {
        continue;
      }
      String vm = guest.vm().name();
      StatusRead last = guest.lastRead();
      if (last == null) {
        findings.doubt("%s has not moved, and no client read why", vm);
        continue;
      }
      switch (last.standing()) {
        case UNREQUESTED, MOVED -> findings.lack("the request for %s was dropped", vm);
        case BLOCKED -> {
          if (last.reason().isBlank()) {
            findings.breach("%s is blocked with no reason", vm);
          } else if (hindsight.couldHaveMoved(unit)) {
            findings.lack("%s could have moved, but is blocked: %s", vm, last.reason());
          }
        }
        case WAITING, MOVING -> {
          if (stalled && hindsight.couldHaveMoved(unit)) {
            findings.lack("%s could move, and nothing was sent in the last %.0f s", vm, STALL_S);
          } else {
            findings.doubt("the records end before %s has moved", vm);
          }
        }
      }
    }
    return findings;
  }

  private static boolean stalled(Night night) {
    double sinceS = night.endS - STALL_S;
    return sinceS > night.startS
        && night.gaps.in(Gaps.Kind.LINKS).isEmpty()
        && !night.faults.any(sinceS, night.endS)
        && night.steering.paused().most(sinceS, night.endS) == 0
        && night.steering.startS().most(sinceS, night.endS) < sinceS
        && night.links.stream().allMatch(link -> link.forth().bytes(sinceS, night.endS) < 1);
  }
}
