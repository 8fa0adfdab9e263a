package waves.audit;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  static Findings check(RunEvidence night) {
    var findings = new Findings(night.gaps.in(EvidenceGaps.Kind.CLIENTS, EvidenceGaps.Kind.GUESTS));
    if (!night.acknowledged) {
      findings.doubt("no client recorded an acknowledged request");
    }
    if (night.steering.paused().most(night.endS, night.endS) > 0) {
      return findings;
    }
    var hindsight = new Hindsight(night);
    var chatter = new ChatterLoad(night);
    var targeted = PossibleTargetedMoves.of(night);
    boolean stalled = stalled(night);
    double calmSinceS = calmSinceS(night);
    for (GuestHistory guest : night.guests()) {
      List<String> targets =
          night.closed
              ? List.of()
              : targeted.stillAsk(targeted.run().named(List.of(guest.vm().name())).getFirst());
      List<String> halls =
          targets.isEmpty() ? dueIn(night, guest) : List.of(night.hall(targets.getFirst()));
      if (halls == null) {
        continue;
      }
      List<GuestHistory> unit =
          night.unitOf(guest, night.endS, night.endS).stream()
              .filter(mate -> mate.equals(guest) || !mate.deleted())
              .toList();
      if (unit.stream().anyMatch(GuestHistory::died)) {
        continue;
      }
      String vm = guest.vm().name();
      StatusRead last = guest.lastRead();
      double bootedS =
          guest.boots.isEmpty() ? Double.NEGATIVE_INFINITY : guest.boots.getLast().atS();
      if (last == null || last.atS() < bootedS) {
        if (night.closed
            && !guest.boots.isEmpty()
            && night.endS
                <= night.faults.heardByS(guest.hostAt(bootedS), bootedS, RunEvidence.REACTION_S)) {
          continue; // The halls were changed before the cluster had to find it.
        }
        findings.doubt("%s has not moved, and no client read why", vm);
        continue;
      }

      Supplier<Stream<String>> open =
          () ->
              halls.stream()
                  .filter(hall ->
                      targets.isEmpty()
                          ? !targeted.mayStillAsk(guest) && hindsight.couldHaveMoved(unit, hall)
                          : hindsight.couldHaveMovedTo(guest, unit, targets));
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
          } else if (stalled && !halls.isEmpty() && chatter.fillsLinks(guest, halls)) {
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

  /**
   * The halls that are surely open to a guest that is still to move, or null if it need not move.
   * There are none where requests differ, or its windows may count from either's time.
   */
  private static @Nullable List<String> dueIn(RunEvidence night, GuestHistory guest) {
    var drains = new Drains(night);
    double endS = night.endS;
    List<Set<String>> wishes = new ArrayList<>();
    Setting wanted = night.steering.wanted(guest.vm());
    boolean due =
        night.behind(guest.vm().host())
            && night.behind(guest.host())
            && wanted.least(endS, endS) > 0
            && night.steering.evacuationPaused().most(endS, endS) == 0
            && night.steering.startS().least(endS, endS) <= endS;
    if (!due && (night.closed || drains.stillAsk(guest).isEmpty())) {
      return null;
    }
    List<GuestHistory> unit = night.unitOf(guest, endS, endS);
    for (GuestHistory mate : unit) {
      if (night.behind(mate.host()) && wanted.most(endS, endS) > 0) {
        wishes.add(new LinkedHashSet<>(night.site.evacuation().targets()));
      }
      night.drains.stream()
          .filter(drain -> drain.mayHold(mate.host(), endS, endS))
          .forEach(drain -> wishes.add(drains.possibleHalls(drain, night.hall(mate.host()), endS)));
    }
    // A group stays in a hall that it may be in, and its other members come there.
    Set<String> allowed = wishes.stream().reduce(Sets::intersection).orElseThrow();
    List<String> joined =
        unit.stream()
            .filter(mate -> unit.size() > 1 && !mate.died())
            .map(mate -> night.hall(mate.host()))
            .filter(allowed::contains)
            .distinct()
            .toList();
    boolean plain =
        due
            || (unit.stream().noneMatch(mate -> mate.vm().rules().hasWindow())
                && drains.stillAsk(guest).stream()
                    .allMatch(drain ->
                        !drain.toHalls.isEmpty()
                            || drains.possibleHalls(drain, night.hall(guest.host()), endS).size()
                                == 1));
    return !plain ? List.of() : joined.isEmpty() ? List.copyOf(allowed) : joined;
  }

  /** Since when, in the last hour, nothing from outside can have ended an attempt. */
  private static double calmSinceS(RunEvidence night) {
    double sinceS = Math.max(night.endS - RETRYING_S, night.faults.lastEndS());
    for (Event event : night.interventions) {
      sinceS = Math.max(sinceS, event.atS());
    }
    return sinceS;
  }

  private static boolean stalled(RunEvidence night) {
    double sinceS = night.endS - STALL_S;
    return sinceS > night.startS
        && night.gaps.in(EvidenceGaps.Kind.LINKS).isEmpty()
        && !night.faults.any(sinceS, night.endS)
        && night.steering.paused().most(sinceS, night.endS) == 0
        && night.steering.startS().most(sinceS, night.endS) < sinceS
        && night.links.stream().allMatch(link -> link.forth().bytes(sinceS, night.endS) < 1)
        && (night.drains.isEmpty() || isStillElsewhere(night, sinceS));
  }

  /** A drain's moves may cross the other way, or stay within a hall. */
  private static boolean isStillElsewhere(RunEvidence night, double sinceS) {
    return night.links.stream().allMatch(link -> link.back().bytes(sinceS, night.endS) < 1)
        && night.connections.values().stream()
            .noneMatch(one ->
                one.atS() > sinceS
                    && !one.from().isEmpty()
                    && night.hall(one.from()).equals(night.hall(one.to())));
  }
}
