package waves.planner.preview;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a drain or a rebalance would do, if no other move took room or bandwidth from it. A drain
 * chooses its destinations afresh when it runs, so those may differ.
 *
 * @param moves in the order in which they would begin
 * @param blocked the VMs that it could not move as things stand
 * @param turns how many times a rolling drain takes hosts out, or how many stages a rebalance has.
 *     A later stage uses room that the earlier ones leave
 * @param timeS for the moves alone, without the time for which the operator keeps each empty host.
 *     It is null if the links have no room
 * @param halls for a rebalance, the loads of each hall that it covers
 */
public record Preview(
    List<PreviewedMove> moves,
    List<Unmoved> blocked,
    int turns,
    @Nullable Double timeS,
    List<HallLoad> halls) {
  /** One migration, in the turn of that number, from 1. */
  public record PreviewedMove(
      String vm, String fromHost, String toHost, long memoryBytes, int turn) {}

  /** A VM that cannot move, with the reason and the way out. */
  public record Unmoved(String vm, String reason) {}

  /**
   * How evenly the hosts of a hall that take VMs are loaded. Each figure is a share from 0 to 1.
   *
   * @param meanMemory the share of all their memory that is in use
   * @param meanVcpus the same for their vCPUs
   * @param worstBefore how far the furthest host is from either mean now
   * @param worstAfter the same after the moves
   */
  public record HallLoad(
      String hall,
      int hosts,
      double meanMemory,
      double meanVcpus,
      double worstBefore,
      double worstAfter) {}

  static @Nullable Double finite(double timeS) {
    return Double.isFinite(timeS) ? timeS : null;
  }
}
