package waves.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.GuestHistory.Pause;
import waves.audit.GuestHistory.Run;

/** When a group had members in both halls. */
final class Splits {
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

  private Splits() {}

  /** One that the night found counts from its start. */
  static List<Split> of(Night night, String group) {
    return of(night, group, Splits::endS, true).stream()
        .map(split -> split.inherited ? split.notBefore(night.startS) : split)
        .filter(split -> split.lengthS() >= 0)
        .toList();
  }

  private static double endS(Run run) {
    return requireNonNull(run.end).atS();
  }

  /** With {@code bootsWait}, a member's boot counts only once its earlier life has ended. */
  private static List<Split> of(
      Night night, String group, ToDoubleFunction<Run> endsAtS, boolean bootsWait) {
    List<Member> members = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (GuestHistory guest : night.members(group)) {
      var member = new Member();
      member.host = guest.vm().host();
      members.add(member);
      addMoves(guest, member, endsAtS, bootsWait, changes);
      for (Groups.Grouping grouping : night.groups.groupings) {
        boolean in = group.equals(grouping.byVm().get(guest.vm().name()));
        double atS = in ? grouping.answeredS() : grouping.sentS();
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
  static Stream<Split> around(Night night, GuestHistory guest, double fromS, double toS) {
    return during(
        night,
        guest,
        fromS,
        toS,
        group ->
            Stream.concat(
                of(night, group, Splits::endS, true).stream(),
                of(night, group, run -> noticedS(night, run), true).stream()));
  }

  /** The same, and those that the cluster sees if it hears of a boot before a mate's death. */
  static Stream<Split> perhapsKnown(Night night, GuestHistory guest, double fromS, double toS) {
    return Stream.concat(
        around(night, guest, fromS, toS),
        during(
            night,
            guest,
            fromS,
            toS,
            group -> of(night, group, run -> noticedS(night, run), false).stream()));
  }

  private static Stream<Split> during(
      Night night,
      GuestHistory guest,
      double fromS,
      double toS,
      Function<String, Stream<Split>> ofGroup) {
    return night.groups.of(guest.vm().name(), fromS, toS).stream()
        .flatMap(ofGroup)
        .filter(split -> split.fromS <= toS && fromS <= split.toS);
  }

  private static double noticedS(Night night, Run run) {
    return night.faults.heardByS(run.start.host(), endS(run), Night.REACTION_S);
  }

  private static Split split(Change began, double crossingFromS, double toS, boolean open) {
    return new Split(began.atS, toS, !began.byTheSystem, crossingFromS, open);
  }

  private static boolean isSplit(Night night, List<Member> members) {
    Set<Boolean> behind = new HashSet<>();
    for (Member member : members) {
      if (member.declared && member.host != null) {
        behind.add(night.behind(member.host));
      }
    }
    return behind.size() > 1;
  }

  private static void addMoves(
      GuestHistory guest,
      Member member,
      ToDoubleFunction<Run> endsAtS,
      boolean bootsWait,
      List<Change> changes) {
    for (Pause pause : guest.pauses) {
      changes.add(
          new Change(
              pause.resumeS(), true, () -> member.put(pause.to(), member.moved || pause.moved())));
    }
    for (int i = 0; i < guest.runs.size(); i++) {
      Run run = guest.runs.get(i);
      Run next = i + 1 < guest.runs.size() ? guest.runs.get(i + 1) : null;
      if (run.end != null && (next == null ? run.crashed : next.life > run.life)) {
        double endS = endsAtS.applyAsDouble(run);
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
          double bootS = Math.clamp(endS, next.start.atS(), bootsWait ? movedS : next.start.atS());
          changes.add(new Change(bootS, false, () -> member.put(next.start.host(), false)));
        }
      }
    }
  }

  /** Whether one member already ran in the other hall before another made its last stop. */
  static boolean staged(Night night, List<GuestHistory> members) {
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

  private static List<Pause> crossings(Night night, List<GuestHistory> members) {
    return members.stream()
        .flatMap(member -> member.pauses.stream())
        .filter(pause -> night.behind(pause.from()) != night.behind(pause.to()))
        .sorted(Comparator.comparingDouble(Pause::resumeS))
        .toList();
  }
}
