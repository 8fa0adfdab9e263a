package waves.report;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One VM's part in an evacuation. What has not happened, or is not forecast, is null.
 *
 * @param state one lower-case word, such as {@code moved} or {@code blocked}
 * @param from its host before the evacuation
 * @param to the host that it moved to, or is moving to
 * @param startS when its first attempt began
 * @param switchS its last switchover
 * @param sentBytes memory, over all its attempts
 * @param wireBytes what that came to on the links, where a cluster has counted it
 * @param pauseS its longest pause
 * @param throttleS its throttle times the time under it
 * @param reason why it has not moved, or empty
 * @param backOn its host, if that is in the hall being emptied and is not the one that it began on
 * @param nowOn its host, if another request has moved it on
 * @param unmeasured which of its figures are unknown or only bounds, or empty
 * @param moves its switchovers, and {@code movedBytes} the sum of its memory in them
 * @param via the first hosts at which it stopped over between two of those
 */
public record VmRow(
    String vm,
    String state,
    String app,
    String group,
    long memoryBytes,
    String from,
    @Nullable String to,
    @Nullable Double startS,
    @Nullable Double switchS,
    @Nullable Integer attempts,
    @Nullable Long sentBytes,
    @Nullable Long wireBytes,
    @Nullable Double pauseS,
    @Nullable Double throttleS,
    String reason,
    @Nullable String backOn,
    @Nullable String nowOn,
    String unmeasured,
    int moves,
    long movedBytes,
    String via) {
  public static final String PLANNED = "planned";
  public static final String MOVED = "moved";
  public static final String BLOCKED = "blocked";

  public VmRow {
    startS = rounded(startS, 100);
    switchS = rounded(switchS, 100);
    pauseS = rounded(pauseS, 10_000);
    throttleS = rounded(throttleS, 100);
    via = requireNonNullElse(via, "");
  }

  /** The row of a plan or a rehearsal, where a VM that has left counts as moved once. */
  public VmRow(
      String vm,
      String state,
      String app,
      String group,
      long memoryBytes,
      String from,
      @Nullable String to,
      @Nullable Double startS,
      @Nullable Double switchS,
      @Nullable Integer attempts,
      @Nullable Long sentBytes,
      @Nullable Long wireBytes,
      @Nullable Double pauseS,
      @Nullable Double throttleS,
      String reason,
      @Nullable String backOn,
      @Nullable String nowOn,
      String unmeasured) {
    this(
        vm,
        state,
        app,
        group,
        memoryBytes,
        from,
        to,
        startS,
        switchS,
        attempts,
        sentBytes,
        wireBytes,
        pauseS,
        throttleS,
        reason,
        backOn,
        nowOn,
        unmeasured,
        hasLeft(state, switchS) ? 1 : 0,
        hasLeft(state, switchS) ? memoryBytes : 0,
        "");
  }

  private static boolean hasLeft(String state, @Nullable Double switchS) {
    return switchS != null && (state.equals(MOVED) || state.equals(PLANNED));
  }

  /** Whether an attempt followed one that had failed. A second move is no second try. */
  boolean wasRetried() {
    return attempts != null && attempts > moves + (state.equals(MOVED) && moves > 0 ? 0 : 1);
  }

  /** The memory of those that are blocked. */
  public static double blockedBytes(List<VmRow> vms) {
    return vms.stream()
        .filter(vm -> vm.state.equals(BLOCKED))
        .mapToDouble(VmRow::memoryBytes)
        .sum();
  }

  /** When it left for good, or infinity if it has not. */
  double leftS() {
    return hasLeft(state, switchS) && switchS != null ? switchS : Double.POSITIVE_INFINITY;
  }

  private static @Nullable Double rounded(@Nullable Double value, double parts) {
    return value == null ? null : Math.rint(value * parts) / parts;
  }
}
