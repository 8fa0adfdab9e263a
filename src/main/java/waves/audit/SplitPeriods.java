package waves.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.GuestHistory.Pause;
import waves.audit.GuestHistory.Run;
import waves.audit.evidence.Event;

/** When a group had members in more than one hall. */
final class SplitPeriods {
  /**
   * One stretch of being split.
   *
   * @param inherited whether the night found it so, or files or a tenant's boot made it so
   * @param crossingFromS since when it has had a member that a move put where it is, or infinity
   * @param open whether it was still split when the records ended
   */
  record Split(double fromS, double toS, boolean inherited, double crossingFromS, boolean open) {
    double lengthS() {
      return toS - fromS;
    }

    private Split notBefore(double atS) {
      return new Split(Math.max(fromS, atS), toS, inherited, crossingFromS, open);
    }
  }

  /** What a member's part in a split rests on. */
  private static final class Member {
    boolean declared;
    boolean moved;

    /** Null while it runs nowhere. */
    @Nullable String host;

    void put(@Nullable String on, boolean byAMove) {
      host = on;
      moved = byAMove;
    }
  }

  private record Change(double atS, boolean byTheSystem, Runnable apply) {}

  /** How a split is told from the evidence. */
  private enum Reading {
    /** Each change counts when it surely happened. */
    TRUE,
    /** A death counts once the cluster must know of it, and so does the next life's boot. */
    DEATHS_LATE,
    /** The same, but a boot counts at once. */
    BOOTS_EARLY,
    /** As the truth, but a VM is in a group from the files' sending, and until their answer. */
    FILES_EARLY;

    double endS(RunEvidence night, Run run) {
      double endS = requireNonNull(run.end).atS();
      return this == DEATHS_LATE || this == BOOTS_EARLY
          ? night.faults.heardByS(run.start.host(), endS, RunEvidence.REACTION_S)
          : endS;
    }
  }

  private SplitPeriods() {}

  /** One that the night found counts from its start. */
  static List<Split> of(RunEvidence night, String group) {
    return of(night, group, Reading.TRUE).stream()
        .map(split -> split.inherited ? split.notBefore(night.startS) : split)
        .filter(split -> split.lengthS() >= 0)
        .toList();
  }

  private static List<Split> of(RunEvidence night, String group, Reading reading) {
    List<Member> members = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (GuestHistory guest : night.members(group)) {
      var member = new Member();
      member.host = guest.vm().host();
      members.add(member);
      addMoves(night, guest, member, reading, changes);
      for (Groups.Grouping grouping : night.groups.groupings) {
        boolean in = group.equals(grouping.byVm().get(guest.vm().name()));
        double atS =
            in != (reading == Reading.FILES_EARLY) ? grouping.answeredS() : grouping.sentS();
        changes.add(new Change(atS, false, () -> member.declared = in));
      }
    }
    changes.sort(Comparator.comparingDouble(Change::atS));
    List<Split> splits = new ArrayList<>();
    Change began = null;
    double crossingFromS = Double.POSITIVE_INFINITY;
    for (Change change : changes) {
      change.apply.run();
      if (isSplit(night, members)) {
        began = began == null ? change : began;
        if (members.stream().anyMatch(member -> member.declared && member.moved)) {
          crossingFromS = Math.min(crossingFromS, change.atS);
        }
      } else if (began != null) {
        splits.add(split(began, crossingFromS, change.atS, false));
        began = null;
        crossingFromS = Double.POSITIVE_INFINITY;
      }
    }
    if (began != null) {
      splits.add(split(began, crossingFromS, night.endS, true));
    }
    return splits;
  }

  /**
   * Those of any group that the guest may have been in then. They include one that a member's death
   * has ended, for as long as the cluster need not know of that.
   */
  static Stream<Split> around(RunEvidence night, GuestHistory guest, double fromS, double toS) {
    return during(night, guest, fromS, toS, List.of(Reading.TRUE, Reading.DEATHS_LATE));
  }

  /** Those that the cluster may have seen then, in whatever order it heard of the changes. */
  static Stream<Split> perhapsKnown(
      RunEvidence night, GuestHistory guest, double fromS, double toS) {
    return during(night, guest, fromS, toS, List.of(Reading.values()));
  }

  /**
   * Whether a split that moves had made was ended by a mate's death, and that mate may still be
   * awaited. The group then counts as crossing.
   */
  static boolean awaitsACrossedMate(
      RunEvidence night, GuestHistory guest, double fromS, double toS) {
    return during(night, guest, night.startS, toS, List.of(Reading.TRUE))
        .filter(split -> split.crossingFromS < toS && split.toS < toS)
        .anyMatch(split ->
            night.unitOf(guest, fromS, toS).stream()
                .filter(mate -> mate.diedAt(split.toS) && mate.wasDead(fromS, toS))
                .map(mate -> night.faults.heardByS(mate.hostAt(split.toS), split.toS, 0))
                .anyMatch(heardS -> fromS < heardS + TakenPlaces.KEPT_S));
  }

  private static Stream<Split> during(
      RunEvidence night, GuestHistory guest, double fromS, double toS, List<Reading> readings) {
    return night.groups.of(guest.vm().name(), fromS, toS).stream()
        .flatMap(group -> readings.stream().flatMap(one -> of(night, group, one).stream()))
        .filter(split -> split.fromS <= toS && fromS <= split.toS);
  }

  private static Split split(Change began, double crossingFromS, double toS, boolean open) {
    return new Split(began.atS, toS, !began.byTheSystem, crossingFromS, open);
  }

  private static boolean isSplit(RunEvidence night, List<Member> members) {
    Set<String> halls = new HashSet<>();
    for (Member member : members) {
      if (member.declared && member.host != null) {
        halls.add(night.hall(member.host));
      }
    }
    return halls.size() > 1;
  }

  private static void addMoves(
      RunEvidence night, GuestHistory guest, Member member, Reading reading, List<Change> changes) {
    for (Pause pause : guest.pauses) {
      changes.add(
          new Change(
              pause.resumeS(), true, () -> member.put(pause.to(), member.moved || pause.moved())));
    }
    for (int i = 0; i < guest.runs.size(); i++) {
      Run run = guest.runs.get(i);
      Run next = i + 1 < guest.runs.size() ? guest.runs.get(i + 1) : null;
      if (run.end != null && (next == null ? run.crashed : next.life > run.life)) {
        double endS = reading.endS(night, run);
        if (next == null || endS <= next.start.atS()) {
          changes.add(new Change(endS, false, () -> member.put(null, false)));
        }
        if (next != null) {
          double movedS =
              guest.pauses.stream()
                  .mapToDouble(Pause::stopS)
                  .filter(stopS -> stopS > next.start.atS())
                  .findFirst()
                  .orElse(Double.POSITIVE_INFINITY);
          double bootS =
              Math.clamp(
                  endS,
                  next.start.atS(),
                  reading == Reading.BOOTS_EARLY ? next.start.atS() : movedS);
          // A boot in the place of a committed copy looks like its landing.
          boolean mayHaveLanded =
              reading != Reading.TRUE
                  && run.end instanceof Event.Stopped stop
                  && guest.destinationAt(stop.atS()).equals(next.start.host());
          changes.add(new Change(bootS, false, () -> member.put(next.start.host(), mayHaveLanded)));
        }
      }
    }
  }

  /** Whether one member already ran in the other hall before another made its last stop. */
  static boolean staged(RunEvidence night, List<GuestHistory> members) {
    double firstAcrossS = Double.POSITIVE_INFINITY;
    for (Pause crossing : crossings(night, members)) {
      if (!night.behind(crossing.from())) {
        firstAcrossS = Double.POSITIVE_INFINITY; // After a move back, the group sets out afresh.
      } else if (crossing.stopS() > firstAcrossS) {
        return true;
      } else {
        firstAcrossS = Math.min(firstAcrossS, crossing.resumeS());
      }
    }
    return false;
  }

  private static List<Pause> crossings(RunEvidence night, List<GuestHistory> members) {
    return members.stream()
        .flatMap(member -> member.pauses.stream())
        .filter(pause -> night.behind(pause.from()) != night.behind(pause.to()))
        .sorted(Comparator.comparingDouble(Pause::resumeS))
        .toList();
  }
}
