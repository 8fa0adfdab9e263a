package waves.audit;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.StatusRead;

/**
 * Every VM that was asked for has moved, or is blocked for a reason that the true world bears out.
 */
final class ProgressCheck {
  /** A healthy cluster with room that sends nothing for this long has stalled. */
  private static final double STALL_S = 120;

  /** So many attempts in the last hour, with no fault and no command, are retries without end. */
  private static final int ENDLESS_ATTEMPTS = 10;

  private static final double RETRYING_S = 3600;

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
    var chatter = new ChatterLoad(night);
    boolean stalled = stalled(night);
    double calmSinceS = calmSinceS(night);
    for (GuestHistory guest : night.due()) {
      List<GuestHistory> unit =
          night.unitOf(guest, night.endS, night.endS).stream()
              .filter(mate -> mate.equals(guest) || !mate.deleted())
              .toList();
      if (!night.behind(guest.host())
          || night.steering.wanted(guest.vm()).least(night.endS, night.endS) == 0
          || unit.stream().anyMatch(GuestHistory::died)) {
        continue;
      }
      String vm = guest.vm().name();
      StatusRead last = guest.lastRead();
      double bootedS =
          guest.boots.isEmpty() ? Double.NEGATIVE_INFINITY : guest.boots.getLast().atS();
      if (last == null || last.atS() < bootedS) {
        if (night.closed && night.endS - bootedS < GuestHistory.FOUND_WITHIN_S) {
          continue; // The halls were changed before the cluster had to find it.
        }
        findings.doubt("%s has not moved, and no client read why", vm);
        continue;
      }
      List<String> halls = night.site.evacuation().targets();
      Supplier<Stream<String>> open =
          () -> halls.stream().filter(hall -> hindsight.couldHaveMoved(unit, hall));
      switch (last.standing()) {
        case UNREQUESTED, MOVED -> findings.lack("the request for %s was dropped", vm);
        case BLOCKED -> {
          if (last.reason().isBlank()) {
            findings.breach("%s is blocked with no reason", vm);
          } else if (open.get()
              .anyMatch(hall ->
                  !(last.reason().contains("chatter")
                      && chatter.barsMove(hindsight.toMove(unit, hall), hall)))) {
            findings.lack("%s could have moved, but is blocked: %s", vm, last.reason());
          }
        }
        case WAITING, MOVING -> {
          long attempts = guest.receivings.stream().filter(e -> e.atS() > calmSinceS).count();
          if (attempts >= ENDLESS_ATTEMPTS) {
            findings.lack(
                "%s was tried %d times in the last %.0f s, and is neither moved nor blocked",
                vm, attempts, night.endS - calmSinceS);
          } else if (stalled && chatter.fillsLinks(guest, halls)) {
            findings.lack("chatter has filled the links, and %s is neither moved nor blocked", vm);
          } else if (stalled && open.get().findAny().isPresent()) {
            findings.lack("%s could move, and nothing was sent in the last %.0f s", vm, STALL_S);
          } else {
            findings.doubt("the records end before %s has moved", vm);
          }
        }
      }
    }
    return findings;
  }

  /** Since when, in the last hour, nothing from outside can have ended an attempt. */
  private static double calmSinceS(Night night) {
    double sinceS = Math.max(night.endS - RETRYING_S, night.faults.lastEndS());
    for (Event event : night.interventions) {
      sinceS = Math.max(sinceS, event.atS());
    }
    return sinceS;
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
