package waves.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import waves.audit.GuestHistory.Pause;

/** When a group had members in both halls. */
final class Splits {
  /**
   * One stretch of being split.
   *
   * @param inherited whether the group was split before the night began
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

  private Splits() {}

  static List<Split> of(Night night, List<GuestHistory> members) {
    long behind = members.stream().filter(member -> night.behind(member.vm().host())).count();
    boolean inherited = behind > 0 && behind < members.size();
    boolean split = inherited;
    double fromS = night.startS;
    List<Split> splits = new ArrayList<>();
    for (Pause crossing : crossings(night, members)) {
      behind += night.behind(crossing.to()) ? 1 : -1;
      boolean stillSplit = behind > 0 && behind < members.size();
      if (split && !stillSplit) {
        splits.add(new Split(fromS, crossing.resumeS(), inherited, false));
        inherited = false;
      } else if (!split) {
        fromS = crossing.resumeS();
      }
      split = stillSplit;
    }
    if (split) {
      splits.add(new Split(fromS, night.endS, inherited, true));
    }
    return splits;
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
