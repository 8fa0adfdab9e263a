package waves.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event;
import waves.site.Host;
import waves.site.Units;
import waves.site.Vm;

/**
 * A VM moves only to a host with memory for it, that has the labels which it needs or that it has
 * run on, and never next to another of its spread group. To turn back while its declared group is
 * split only undoes a move.
 */
final class PlacementCheck {
  private PlacementCheck() {}

  static Findings check(RunEvidence night) {
    var findings = new Findings(night.gaps.in(EvidenceGaps.Kind.GUESTS));
    ListMultimap<String, GuestHistory> spread = ArrayListMultimap.create();
    night.guests().forEach(guest -> spread.put(guest.vm().spreadGroup(), guest));
    spread.removeAll("");
    var places = new TakenPlaces(night);
    for (GuestHistory guest : night.guests()) {
      Vm vm = guest.vm();
      guest.receivings.forEach(
          start -> checkPlace(night, places, guest, start, spread.get(vm.spreadGroup()), findings));
      String left = "";
      Set<String> began = Sets.newHashSet(vm.host());
      for (Pause move : guest.pauses.stream().filter(Pause::moved).toList()) {
        Host to = night.host(move.to());
        began.add(move.from());
        String wrong =
            to.labels().containsAll(vm.rules().needs()) || began.contains(to.name())
                ? neighbour(night, guest, to, move.resumeS(), spread.get(vm.spreadGroup()))
                : "lacks some of " + vm.rules().needs();
        if (!wrong.isEmpty() && !(move.to().equals(left) && isSplit(night, guest, move))) {
          findings.breach(
              "at %.3f s %s moved to %s, which %s",
              night.since(move.resumeS()), vm.name(), to.name(), wrong);
        }
        left = move.from();
      }
    }
    return findings;
  }

  /** A VM that has stopped keeps its memory and its distance. */
  private static void checkPlace(
      RunEvidence night,
      TakenPlaces places,
      GuestHistory guest,
      Event.Receiving start,
      List<GuestHistory> mates,
      Findings findings) {
    Host to = night.host(start.host());
    double fromS = ObedienceCheck.admittedSinceS(night, start);
    double takenBytes =
        places
            .on(to.name(), fromS, start.atS())
            .map(TakenPlaces.Place::guest)
            .distinct()
            .filter(other -> !other.equals(guest))
            .filter(other -> mustTakeMemory(night, other, to.name(), fromS, start.atS()))
            .mapToDouble(other -> other.vm().memoryBytes())
            .sum();
    // The scheduler chooses the kind of place, so the guest's own records must bear that out.
    boolean needsNoMemory =
        start.shutOff() && guest.wasShutOff(Double.NEGATIVE_INFINITY, start.atS());
    if (!needsNoMemory && takenBytes + guest.vm().memoryBytes() > to.memoryBytes()) {
      findings.lack(
          "at %.3f s %s was sent to %s, which had only %.2f GiB free",
          night.since(start.atS()),
          start.vm(),
          to.name(),
          (to.memoryBytes() - takenBytes) / Units.GIB);
    }
    mates.stream()
        .filter(mate -> !mate.equals(guest))
        .flatMap(mate -> places.keptBy(mate, fromS, start.atS()))
        .filter(kept -> areNear(guest.vm(), to, night.host(kept.stay().host)))
        .filter(
            _ -> SplitPeriods.perhapsKnown(night, guest, fromS, start.atS()).findAny().isEmpty())
        .forEach(kept ->
            findings.lack(
                "at %.3f s %s was sent to %s, too near the place that %s keeps on %s",
                night.since(start.atS()),
                start.vm(),
                to.name(),
                kept.guest().vm().name(),
                kept.stay().host));
  }

  /**
   * A shut-off VM takes no memory, until the cluster must have heard of its start. That is once it
   * must have heard from either the host of that start or this one.
   */
  private static boolean mustTakeMemory(
      RunEvidence night, GuestHistory guest, String host, double fromS, double toS) {
    return !guest.wasShutOff(fromS, toS)
        && guest
            .startsBy(fromS)
            .allMatch(start ->
                Stream.of(start.host(), host)
                    .anyMatch(one ->
                        night.faults.heardByS(one, start.atS(), RunEvidence.REACTION_S) <= fromS));
  }

  /** Whether the two hosts are too near for this VM and another of its spread group. */
  static boolean areNear(Vm vm, Host one, Host other) {
    return vm.rules().spreadByRack()
        ? one.rackKey().equals(other.rackKey())
        : one.name().equals(other.name());
  }

  /** Names a mate that ran nearby then, and that the cluster had had time to notice. */
  private static String neighbour(
      RunEvidence night, GuestHistory guest, Host to, double atS, List<GuestHistory> mates) {
    for (GuestHistory mate : mates) {
      boolean known =
          mate.boots.stream()
              .noneMatch(boot ->
                  boot.atS() > night.startS
                      && boot.atS() <= atS
                      && atS - boot.atS() < GuestHistory.FOUND_WITHIN_S);
      for (GuestHistory.Run run : mate.runs) {
        if (known
            && !mate.equals(guest)
            && run.start.atS() <= atS
            && (run.end == null || run.end.atS() > atS)
            && areNear(guest.vm(), to, night.host(run.start.host()))) {
          return "is too near %s of its spread group, on %s"
              .formatted(mate.vm().name(), run.start.host());
        }
      }
    }
    return "";
  }

  private static boolean isSplit(RunEvidence night, GuestHistory guest, Pause move) {
    return SplitPeriods.around(night, guest, move.stopS(), move.stopS()).findAny().isPresent();
  }
}
