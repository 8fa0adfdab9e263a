package waves.audit;

import static java.util.Objects.requireNonNull;

import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import java.util.HashSet;
import java.util.Set;
import waves.audit.evidence.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.audit.GuestHistory.Pause;
import waves.audit.GuestHistory.Run;

/** When a group had members in both halls. */
final class Splits {
  /**
   * One stretch of being split.
   *
   * @param inherited whether the group was split before the night began, by files, or by a tenant who
   *     booted a member in the other hall
   * @param open whether it was still split when the records ended
   */
  record Split(double fromS, double toS, boolean inherited, boolean open) {
    double lengthS() {
      return toS - fromS;
    }
  }

  /** What a member's part in a split rests on. */
  private static final class Member {
    boolean declared;

    /** Null while it runs nowhere. */
    @Nullable String host;
  }

  private record Change(double atS, boolean byTheSystem, Runnable apply) {}

  private Splits() {}

  static List<Split> of(Night night, String group) {
    return of(night, group, run -> requireNonNull(run.end).atS());
  }

  private static List<Split> of(Night night, String group, ToDoubleFunction<Run> endsAtS) {
    List<Member> members = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (GuestHistory guest : night.members(group)) {
      var member = new Member();
      member.host = guest.vm().host();
      members.add(member);
      addMoves(guest, member, endsAtS, changes);
      for (Groups.Grouping grouping : night.groups.groupings) {
        boolean in = group.equals(grouping.byVm().get(guest.vm().name()));
        double atS = in ? grouping.answeredS() : grouping.sentS();
        changes.add(new Change(atS, false, () -> member.declared = in));
      }
    }
    changes.sort(Comparator.comparingDouble(Change::atS));
    List<Split> splits = new ArrayList<>();
    Change began = null;
    for (Change change : changes) {
      change.apply.run();
      if (isSplit(night, members)) {
        began = began == null ? change : began;
      } else if (began != null) {
        splits.add(split(night, began, change.atS, false));
        began = null;
      }
    }
    if (began != null) {
      splits.add(split(night, began, night.endS, true));
    }
    splits.removeIf(split -> split.lengthS() < 0);
    return splits;
  }

  /**
   * Those of any group that the guest may have been in then. They include one that a member's death
   * has ended, for as long as the cluster need not know of that.
   */
  static Stream<Split> around(Night night, GuestHistory guest, double fromS, double toS) {
    return night.groups.of(guest.vm().name(), fromS, toS).stream()
        .flatMap(group -> Stream.concat(of(night, group).stream(), of(night, group, run -> noticedS(night, run)).stream()))
        .filter(split -> split.fromS <= toS && fromS <= split.toS);
  }

  private static double noticedS(Night night, Run run) {
    double endS = requireNonNull(run.end).atS();
    double heardS = endS + Faults.lengthS(night.faults.heldUp(List.of(run.start.host()), endS, night.endS));
    return heardS + GuestHistory.FOUND_WITHIN_S;
  }

  private static Split split(Night night, Change began, double toS, boolean open) {
    double fromS = began.byTheSystem ? began.atS : Math.max(began.atS, night.startS);
    return new Split(fromS, toS, !began.byTheSystem, open);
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

  private static void addMoves(GuestHistory guest, Member member, ToDoubleFunction<Run> endsAtS, List<Change> changes) {
    for (Pause pause : guest.pauses) {
      changes.add(new Change(pause.resumeS(), true, () -> member.host = pause.to()));
    }
    for (int i = 0; i < guest.runs.size(); i++) {
      Run run = guest.runs.get(i);
      Run next = i + 1 < guest.runs.size() ? guest.runs.get(i + 1) : null;
      if (run.end != null && (next == null ? run.crashed : next.life > run.life)) {
        double endS = endsAtS.applyAsDouble(run);
        if (next == null || endS <= next.start.atS()) {
          changes.add(new Change(endS, false, () -> member.host = null));
        }
        if (next != null) {
          double movedS =
              guest.pauses.stream()
                  .mapToDouble(Pause::stopS)
                  .filter(stopS -> stopS > next.start.atS())
                  .findFirst()
                  .orElse(Double.POSITIVE_INFINITY);
          double bootS = Math.clamp(endS, next.start.atS(), movedS);
          changes.add(new Change(bootS, false, () -> member.host = next.start.host()));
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
