package waves.scheduler.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.scheduler.api.DiskStatus.IndexStatus;
import waves.scheduler.api.DiskStatus.SeedStatus;
import waves.site.Power;

/**
 * One VM: where it is, what it waits for, and what its moves have cost.
 *
 * @param host its owner, by the log
 * @param home where it was before the first move of the request that these figures are of
 * @param group its declared group, or empty
 * @param dueIn the hall that the evacuation asks it to be in; null if only a drain moves it
 * @param moves its switchovers that stand, and {@code movedBytes} the sum of its memory in them
 * @param via the first hosts at which it stopped over between two of those
 * @param switchedTo where that switchover took it. Another drain may have taken it on since
 * @param sentBytes memory, over all its attempts that have ended
 * @param wireBytes what that came to on the links
 * @param undercounted an attempt's last figures were lost, so bytes and throttle are lower bounds
 * @param pauseS its longest pause, as the schedulers saw it; null if one of them was not timed
 * @param leastPauseS its longest pause was at least this long
 * @param finalCopyS how long its last final copy was to take, by what was left at the stop; in a
 *     group, the slowest member's
 * @param copy its attempt in flight
 * @param fix the command that would free it
 * @param coldMove set if it has yet to leave, or is due somewhere, and cannot move live
 * @param wave its wave in the present plan, while it waits
 * @param index of its disks, if its move could send references
 * @param power whether it is shut off. It then has no vCPUs, and its memory is what it has saved
 */
public record VmStatus(
    String vm,
    State state,
    String host,
    String hall,
    String home,
    String app,
    String group,
    long memoryBytes,
    double vcpus,
    @Nullable String dueIn,
    int attempts,
    int moves,
    long movedBytes,
    List<String> via,
    @Nullable Long startedEpochMs,
    @Nullable Long switchedEpochMs,
    @Nullable String switchedTo,
    double sentBytes,
    double wireBytes,
    double throttleS,
    boolean undercounted,
    @Nullable Double pauseS,
    double leastPauseS,
    @Nullable Double finalCopyS,
    double maxDowntimeS,
    double maxThrottle,
    @Nullable Copy copy,
    String reason,
    @Nullable String fix,
    @Nullable String lastFailure,
    @Nullable ColdMove coldMove,
    @Nullable Integer wave,
    @Nullable SeedStatus disks,
    @Nullable IndexStatus index,
    Power power) {
  public VmStatus {
    via = requireNonNullElse(via, List.of());
    power = requireNonNullElse(power, Power.ON);
  }

  /**
   * Why a VM has to be shut down and started elsewhere, unless the cause is removed.
   *
   * @param fix the command to give once it is removed, if the files need no change
   * @param retrying it is being given another try
   * @param declared the cause is its {@code cold_move_reason}, and no finding of a hypervisor
   */
  public record ColdMove(String reason, @Nullable String fix, boolean retrying, boolean declared) {}

  /** Where a VM stands. */
  public enum State {
    /** It has not been asked to move. */
    STAYING,
    EXCLUDED,
    CANCELLED,
    WAITING,
    BLOCKED,
    MOVING,
    /** Stopped for its switchover, and not yet known to run anywhere. */
    STOPPED,
    /** Committed, then lost by its destination, where it may have run. */
    IN_DOUBT,
    MOVED,
    /** Its hypervisor no longer runs it. */
    GONE,
    /** The inventory lists it, but no hypervisor ever has. It may run out of its agent's sight. */
    @JsonEnumDefaultValue
    UNKNOWN;

    /** Whether it has a move ahead, or has yet to finish one. */
    public boolean underWay() {
      return switch (this) {
        case WAITING, BLOCKED, MOVING, STOPPED, IN_DOUBT -> true;
        case STAYING, EXCLUDED, CANCELLED, MOVED, GONE, UNKNOWN -> false;
      };
    }
  }

  /**
   * An attempt in flight.
   *
   * @param round from 1; 0 before the copy begins
   * @param sentBytes memory, like what remains
   * @param referredBytes the part of that which crossed as references
   * @param bytesPerS its lease, on the wire
   * @param memoryBytesPerS the memory that its lease is enough for
   * @param stoppedForS 0 while the guest runs
   */
  public record Copy(
      long attempt,
      String source,
      String destination,
      int round,
      double sentBytes,
      double wireBytes,
      double referredBytes,
      double remainingBytes,
      double bytesPerS,
      double memoryBytesPerS,
      double throttle,
      double stoppedForS) {}
}
