package waves.audit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.audit.SplitPeriods.Split;
import waves.audit.evidence.Event;

/**
 * No declared group stays split past the limit. The time for which one of its nodes had failed does
 * not count. A split that outlasts its evacuation is followed into the next.
 */
final class AffinityCheck {
  private static final double STEP_S = 0.25;

  /** By group, the time that counts of a split that the last evacuation left. */
  private final Map<String, Double> open = new HashMap<>();

  /** Takes a run's evacuations in order. */
  Findings check(RunEvidence night) {
    var findings = new Findings(night.gaps.in(EvidenceGaps.Kind.GUESTS));
    double limitS = night.site.limits().maxSplitS();
    Map<String, Double> earlier = Map.copyOf(open);
    open.clear();
    var places = new TakenPlaces(night);
    night.guests().forEach(guest -> checkAwaited(night, places, guest, findings));
    for (String group : night.groups.names()) {
      for (Split split : SplitPeriods.of(night, group)) {
        List<GuestHistory> members =
            night.members(group).stream()
                .filter(one ->
                    night.groups.of(one.vm().name(), split.fromS(), split.toS()).contains(group))
                .toList();
        checkOneHall(night, group, members, split, findings);
        double beforeS = split.fromS() == night.startS ? earlier.getOrDefault(group, 0.0) : 0;
        double countedS = beforeS + countedS(night, members, split);
        if (countedS > limitS) {
          findings.lack(
              "%s was split for %.0f s from %.0f s, over the limit of %.0f s",
              group, countedS, night.since(split.fromS()), limitS);
        } else if (split.open() && night.closed) {
          open.put(group, countedS);
        } else if (split.open() && counts(night, members, split, night.endS)) {
          findings.doubt("the records end while %s is split", group);
        }
      }
    }
    return findings;
  }

  /** A whole group does not leave a member that has stopped, and may only be rebooting. */
  private static void checkAwaited(
      RunEvidence night, TakenPlaces places, GuestHistory guest, Findings findings) {
    for (GuestHistory.Pause move : guest.pauses) {
      String hall = night.hall(move.from());
      night.unitOf(guest, move.stopS(), move.resumeS()).stream()
          .filter(mate -> !mate.equals(guest) && !hall.equals(night.hall(move.to())))
          .flatMap(mate -> places.keptBy(mate, move.stopS(), move.resumeS()))
          .filter(kept -> night.hall(kept.stay().host).equals(hall))
          .filter(kept ->
              SplitPeriods.perhapsKnown(night, guest, kept.stay().toS, move.stopS())
                  .findAny()
                  .isEmpty())
          .forEach(kept ->
              findings.lack(
                  "at %.3f s %s left %s without %s, which had just stopped",
                  night.since(move.stopS()), guest.vm().name(), hall, kept.guest().vm().name()));
    }
  }

  /** Members that leave a hall while the group is split are never in two others at once. */
  private static void checkOneHall(
      RunEvidence night, String group, List<GuestHistory> members, Split split, Findings findings) {
    record Crossing(GuestHistory member, String from, String to, double atS) {}
    List<Crossing> crossings =
        members.stream()
            .flatMap(member ->
                member.pauses.stream()
                    .map(move ->
                        new Crossing(
                            member,
                            night.hall(move.from()),
                            night.hall(move.to()),
                            move.resumeS())))
            .filter(one ->
                !one.from.equals(one.to) && split.fromS() <= one.atS && one.atS <= split.toS())
            .toList();
    for (Crossing one : crossings) {
      for (Crossing other : crossings) {
        if (other.atS <= one.atS
            && other.from.equals(one.from)
            && !other.to.equals(one.to)
            && night.hall(other.member.hostAt(one.atS)).equals(other.to)
            && !other.member.wasDead(other.atS, one.atS)
            && night.unitOf(one.member, other.atS, one.atS).contains(other.member)
            && !wasTurnedBack(night, members, one.to, other.atS, one.atS)) {
          findings.breach(
              "by %.3f s %s had been sent to both %s and %s",
              night.since(one.atS), group, other.to, one.to);
          return;
        }
      }
    }
  }

  /**
   * Whether a {@code move --back} of a member came between two crossings, and the later one led to
   * the hall that is being emptied. The group then has one goal, which the first member follows.
   */
  private static boolean wasTurnedBack(
      RunEvidence night, List<GuestHistory> members, String hall, double firstS, double secondS) {
    return hall.equals(night.site.evacuation().from())
        && night.requests.stream()
            .filter(request -> request.action() == Event.Action.MOVE_BACK)
            .filter(request -> request.outcome() != Event.Outcome.REFUSED)
            .filter(request -> firstS <= request.atS() && request.sentS() <= secondS)
            .anyMatch(request ->
                members.stream().anyMatch(one -> request.names().contains(one.vm().name())));
  }

  private static double countedS(RunEvidence night, List<GuestHistory> members, Split split) {
    RangeSet<Double> failed = failed(night, members, split);
    double countedS = 0;
    for (double atS = split.fromS(); atS < split.toS(); atS += STEP_S) {
      if (!failed.contains(atS) && counts(night, members, split, atS)) {
        countedS += Math.min(STEP_S, split.toS() - atS);
      }
    }
    return countedS;
  }

  private static boolean counts(
      RunEvidence night, List<GuestHistory> members, Split split, double atS) {
    return !split.inherited() || isToBeJoined(night, members, atS);
  }

  /** When a host had failed that held a copy of a member. */
  private static RangeSet<Double> failed(
      RunEvidence night, List<GuestHistory> members, Split split) {
    RangeSet<Double> failed = TreeRangeSet.create();
    for (GuestHistory member : members) {
      for (GuestHistory.Stay stay : member.stays) {
        double fromS = Math.max(split.fromS(), stay.fromS);
        failed.addAll(night.faults.failed(stay.host, fromS, Math.min(split.toS(), stay.toS)));
      }
    }
    return failed.subRangeSet(Range.closed(split.fromS(), split.toS()));
  }

  /** A group found split is not the system's doing while it cannot move, or is not asked to. */
  private static boolean isToBeJoined(RunEvidence night, List<GuestHistory> members, double atS) {
    return members.stream()
        .filter(member -> !member.diedBy(atS))
        .allMatch(member ->
            night.steering.wanted(member.vm()).least(atS, atS) > 0 && !isBlocked(member, atS));
  }

  /** By the first read from then on, or else by the last. */
  private static boolean isBlocked(GuestHistory member, double atS) {
    Event.StatusRead next =
        member.reads.stream()
            .filter(read -> read.atS() >= atS)
            .findFirst()
            .orElse(member.lastRead());
    return next != null && next.standing() == Event.Standing.BLOCKED;
  }
}
