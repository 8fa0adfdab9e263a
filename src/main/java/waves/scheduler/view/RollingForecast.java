package waves.scheduler.view;

import com.google.common.math.Quantiles;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Request;
import waves.control.proto.Request.Turn;

/**
 * Plays a rolling drain's remaining turns. A host takes time to empty by its guests' memory and its
 * rate, and is then kept for as long as the operator's work takes. Both are learned from the
 * drain's last turns.
 */
final class RollingForecast {
  /** A host that emptied this many times as slowly as the median did was paused or blocked. */
  private static final double OUTLIER = 4;

  private RollingForecast() {}

  /**
   * When the drain's last VM will have moved, or null while no turn shows how long a host is kept.
   *
   * @param waitingVms how many VMs each waiting host has, in their order
   * @param movedMs when the VMs that can move now will have
   */
  static @Nullable Long epochMs(Request drain, List<Integer> waitingVms, long nowMs, long movedMs) {
    List<Turn> finished =
        drain.getTurnsList().stream().filter(turn -> turn.getBackEpochMs() != 0).toList();
    if (finished.isEmpty()) {
      return null;
    }
    double keptMs =
        Quantiles.median()
            .compute(
                finished.stream()
                    .map(turn -> turn.getBackEpochMs() - turn.getEmptyEpochMs())
                    .toList());
    double pace = learnedPace(drain, movedMs);
    double returnPace = drain.getPutBack() ? pace : 0;

    Queue<Double> freeAtMs = new PriorityQueue<>();
    for (Turn turn : drain.getTurnsList()) {
      if (turn.getBackEpochMs() == 0) {
        double leastS = turn.getLeastS();
        double emptyMs =
            turn.getEmptyEpochMs() != 0
                ? (double) turn.getEmptyEpochMs()
                : Math.clamp(
                    (double) turn.getOutEpochMs() + pace * leastS,
                    (double) nowMs,
                    (double) movedMs);
        freeAtMs.add(Math.max((double) nowMs, emptyMs + keptMs) + returnPace * leastS);
      }
    }
    while (freeAtMs.size() < drain.getAtOnce()
        && freeAtMs.size() < drain.getOutCount() + drain.getWaitingCount()) {
      freeAtMs.add((double) movedMs);
    }
    double leastSPerVm =
        drain.getWaitingLeastS()
            / Math.max(1, waitingVms.stream().mapToInt(Integer::intValue).sum());
    double endMs = (double) movedMs;
    for (int vms : waitingVms) {
      double emptyMs = freeAtMs.remove() + pace * leastSPerVm * vms;
      double backMs = emptyMs + keptMs + returnPace * leastSPerVm * vms;
      freeAtMs.add(backMs);
      endMs = Math.max(endMs, drain.getPutBack() ? backMs : emptyMs);
    }
    return Math.round(endMs);
  }

  /**
   * The ms that a host takes for each second that it needs at the least, by the hosts that have
   * been emptied, or if none had a guest, by the plan for those that are out.
   */
  private static double learnedPace(Request drain, long movedMs) {
    List<Turn> loaded = drain.getTurnsList().stream().filter(turn -> turn.getLeastS() > 0).toList();
    List<Turn> emptied = loaded.stream().filter(turn -> turn.getEmptyEpochMs() != 0).toList();
    List<Turn> known =
        emptied.isEmpty()
            ? loaded.stream()
                .map(turn -> turn.toBuilder().setEmptyEpochMs(movedMs).build())
                .toList()
            : emptied;
    if (known.isEmpty()) {
      return 0;
    }
    double median =
        Quantiles.median().compute(known.stream().map(turn -> pace(List.of(turn))).toList());
    return pace(known.stream().filter(turn -> pace(List.of(turn)) <= OUTLIER * median).toList());
  }

  private static double pace(List<Turn> turns) {
    return turns.stream()
            .mapToDouble(
                turn -> (double) Math.max(0, turn.getEmptyEpochMs() - turn.getOutEpochMs()))
            .sum()
        / turns.stream().mapToDouble(Turn::getLeastS).sum();
  }
}
