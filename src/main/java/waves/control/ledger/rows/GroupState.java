package waves.control.ledger.rows;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.NamedRequests.Claim;
import waves.control.ledger.rows.VmState.Absentee;
import waves.control.proto.SplitState;
import waves.site.VmRules;

/**
 * What a declared group's members have to know of each other.
 *
 * @param split its record, while it is split or would be if its awaited members ran
 * @param isSplit it has members that run in each hall
 * @param isCrossing moves have left it split, or would have if its awaited members ran
 * @param isPresumed it is split only by members that had ended, and that only files say run again
 * @param absentees the first in each hall
 * @param halls those in which its members run, if they are several
 * @param seenHalls those of them in which a host's present agent says so
 * @param reachedHalls those of them to which moves have taken a member ahead of the rest
 * @param claims those of host drains on any member, oldest first
 * @param emptiedHalls those of its halls that are all being emptied, while a drain wants a member
 * @param timed the rules of its members that have a window, and run or may be rebooting
 */
public record GroupState(
    @Nullable SplitState split,
    boolean isSplit,
    boolean isCrossing,
    boolean isPresumed,
    List<Absentee> absentees,
    Set<String> halls,
    Set<String> seenHalls,
    Set<String> reachedHalls,
    List<Claim> claims,
    Set<String> emptiedHalls,
    List<VmRules> timed) {
  /** That of a group that runs whole in one hall, and of a lone VM. */
  public static final GroupState WHOLE =
      new GroupState(
          null, false, false, false, List.of(), Set.of(), Set.of(), Set.of(), List.of(), Set.of(),
          List.of());

  /**
   * Whether it goes on through a cancel, which would otherwise leave it split. While it is split
   * only by an awaited or presumed member, the cancel holds, since that member may never return.
   */
  public boolean mustGoOn() {
    return isSplit && isCrossing && !isPresumed;
  }

  /** Whether it is on no way of its own, so that a host drain may take it to another hall. */
  public boolean isFree() {
    return !mustGoOn() && retreatsTo() == null;
  }

  /** The hall to which it is moving back, if it is. */
  public @Nullable String retreatsTo() {
    return isSplit && split != null && split.getRetreating() ? split.getFromHall() : null;
  }

  /** The hall to which it is going on or back, if a host drain has split it. */
  public @Nullable String drainedTo() {
    if (!mustGoOn() || split == null || split.getToHall().isEmpty()) {
      return null;
    }
    return split.getRetreating() ? split.getFromHall() : split.getToHall();
  }

  /** Whether a member runs in that hall, and a host drain is not taking the group there. */
  public boolean isBehindIn(String hall) {
    return split != null && halls.contains(hall) && !hall.equals(split.getToHall());
  }

  /** The member that a move from these halls would leave behind. A group that is split goes on. */
  public @Nullable Absentee absenteeIn(Predicate<String> left) {
    return split != null || absentees.isEmpty()
        ? null
        : absentees.stream().filter(one -> left.test(one.hall())).findFirst().orElse(null);
  }

  /**
   * A group lands in one hall, so it joins a member that runs in one of those allowed. One that a
   * move has taken there comes first, so that a boot elsewhere does not turn a group in
   * mid-crossing, and then one that is seen to run. It passes over a hall that can take nobody, if
   * another is allowed.
   */
  public List<String> narrow(List<String> allowed) {
    if (halls.isEmpty()) {
      return allowed;
    }
    List<String> open =
        emptiedHalls.containsAll(allowed)
            ? allowed
            : allowed.stream().filter(hall -> !emptiedHalls.contains(hall)).toList();
    return Stream.of(reachedHalls, seenHalls, halls)
        .flatMap(known -> open.stream().filter(known::contains))
        .findFirst()
        .map(List::of)
        .orElse(open);
  }
}
