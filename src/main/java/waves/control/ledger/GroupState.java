package waves.control.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.VmState.Absentee;
import waves.control.proto.SplitState;

/**
 * What a declared group's members have to know of each other.
 *
 * @param split its record, while it is split or would be if its awaited members ran
 * @param isSplit it has members that run in each hall
 * @param isCrossing moves have left it split, or would have if its awaited members ran
 * @param absentees the first in each hall
 */
record GroupState(
    @Nullable SplitState split, boolean isSplit, boolean isCrossing, List<Absentee> absentees) {
  /** That of a group that runs whole in one hall, and of a lone VM. */
  static final GroupState WHOLE = new GroupState(null, false, false, List.of());

  /**
   * Whether it goes on through a cancel, which would otherwise leave it split. While it is split
   * only by an awaited member, the cancel holds, since that member may never return.
   */
  boolean mustGoOn() {
    return isSplit && isCrossing;
  }

  /** The hall to which it is moving back, if it is. */
  @Nullable String retreatsTo() {
    return isSplit && split != null && split.getRetreating() ? split.getFromHall() : null;
  }

  /** The member that a move to this hall would leave behind. A group that is split goes on. */
  @Nullable Absentee absenteeOutside(String hall) {
    return split != null || absentees.isEmpty()
        ? null
        : absentees.stream().filter(one -> !one.hall().equals(hall)).findFirst().orElse(null);
  }
}
