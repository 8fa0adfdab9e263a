package waves.planner.work;

import java.util.Map;
import java.util.Set;

/**
 * How far the night has come, for a plan that is made during it.
 *
 * @param hosts by VM, what an earlier plan for the same work gave it
 * @param leftShares by VM, how much of a move under way is left; windows are judged by that
 * @param splitsLeftS by group that is split, what {@code max_split_s} leaves it
 * @param givenUp the VMs whose windows an earlier plan for the same work could not keep
 */
public record ProgressSoFar(
    Map<String, String> hosts,
    Map<String, Double> leftShares,
    Map<String, Double> splitsLeftS,
    Set<String> givenUp) {
  public static final ProgressSoFar NONE =
      new ProgressSoFar(Map.of(), Map.of(), Map.of(), Set.of());
}
