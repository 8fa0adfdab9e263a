package waves.audit;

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
   * @param inherited whether the group was split before the night began, or by a tenant who booted
   *     a member in the other hall
   * @param open whether it was still split when the records ended
   */
  record Split(double fromS, double toS, boolean inherited, boolean open) {
    double lengthS() {
      return toS - fromS;
    }

    boolean covers(double atS) {
      return fromS <= atS && atS <= toS;
    }
  }

  /** A member runs on this host from now on, or on none until it is booted again. */
  private record Change(double atS, GuestHistory member, @Nullable String host, boolean booted) {}

  private Splits() {}

  static List<Split> of(Night night, List<GuestHistory> members) {
    Map<GuestHistory, Boolean> behind = new HashMap<>();
    members.forEach(member -> behind.put(member, night.behind(member.vm().host())));
    boolean inherited = behind.containsValue(true) && behind.containsValue(false);
    boolean split = inherited;
    double fromS = night.startS;
    List<Split> splits = new ArrayList<>();
    for (Change change : changes(members)) {
      behind.compute(
          change.member, (_, _) -> change.host == null ? null : night.behind(change.host));
      boolean stillSplit = behind.containsValue(true) && behind.containsValue(false);
      if (split && !stillSplit) {
        splits.add(new Split(fromS, change.atS, inherited, false));
      } else if (!split) {
        fromS = change.atS;
        inherited = change.booted;
      }
      split = stillSplit;
    }
    if (split) {
      splits.add(new Split(fromS, night.endS, inherited, true));
    }
    return splits;
  }

  private static List<Change> changes(List<GuestHistory> members) {
    List<Change> changes = new ArrayList<>();
    for (GuestHistory member : members) {
      member.pauses.forEach(
          pause -> changes.add(new Change(pause.resumeS(), member, pause.to(), false)));
      for (int i = 1; i < member.runs.size(); i++) {
        Run before = member.runs.get(i - 1);
        Run after = member.runs.get(i);
        if (after.life > before.life && before.end != null) {
          changes.add(new Change(before.end.atS(), member, null, false));
          changes.add(new Change(after.start.atS(), member, after.start.host(), true));
        }
      }
      if (member.died() && member.runs.getLast().end instanceof Event end) {
        changes.add(new Change(end.atS(), member, null, false));
      }
    }
    changes.sort(Comparator.comparingDouble(Change::atS));
    return changes;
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
