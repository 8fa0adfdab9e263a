package waves.audit;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.site.Json;

/**
 * A run's figures and verdicts, as {@code summary.json} has them.
 *
 * @param blocked every VM that is still in the hall
 * @param floorS none where the links can never carry the hall
 * @param late whether the last switchover came after the deadline
 * @param bytesRatio memory sent over memory moved; none where nothing moved
 * @param linkRatio likewise for the bytes on the links
 * @param prepareS from the start of the preparation until every disk was seeded and indexed, or the
 *     night began
 * @param prepareTb all that the links carried in the preparation
 * @param diskTb the bytes of disks that they carried in the night
 * @param referredShare memory sent as references over memory moved
 * @param longPauses pauses past their limit, whether or not a fault explains them
 * @param bytesPerRealByte the lab's scale, or 0 in a simulation
 * @param findings the grounds for each verdict other than held
 */
public record Summary(
    int moved,
    List<Blocked> blocked,
    double timeS,
    @Nullable Double floorS,
    @Nullable Double ratio,
    double deadlineS,
    boolean late,
    @Nullable Double bytesRatio,
    double sentGb,
    @Nullable Double linkRatio,
    double linkGb,
    double prepareS,
    double prepareTb,
    double diskTb,
    double referredShare,
    double p50PauseMs,
    double p99PauseMs,
    double longestPauseMs,
    int longPauses,
    double throttleS,
    double chatterTb,
    double crowdedGb,
    double longestSplitS,
    int stagedGroups,
    int aborts,
    int peakMoves,
    double peakBudgetShare,
    double bytesPerRealByte,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Drain> drains,
    Map<String, PromiseVerdict> promises,
    OneHost oneHost,
    Map<String, List<String>> findings) {

  public static final String ONE_HOST = "one-host";
  public static final String EVACUATION = "evacuation";

  /**
   * The ways in which {@code one-host} can break, with how often each was seen.
   *
   * @param lostGuests guests that were destroyed, left stopped, or resumed without their state
   * @param longPauses those past their limit that no fault excuses
   * @param excusedPauses those past their limit that a fault excuses, which break nothing
   */
  public record OneHost(
      int twoCopies, int lostGuests, int longPauses, int excusedPauses, double longestExcusedMs) {}

  /**
   * The evacuation, or a drain of hosts. Its times are since the night's start.
   *
   * @param doneS its last switchover
   * @param moved its switchovers
   * @param blocked the VMs that are still on the hosts which it has out
   */
  public record Drain(
      String name,
      double askedS,
      @Nullable Double firstByteS,
      @Nullable Double doneS,
      int moved,
      List<Blocked> blocked) {}

  /** A VM that has not moved, and why. */
  public record Blocked(String vm, String reason) {}

  public boolean allHeld() {
    return promises.values().stream().allMatch(verdict -> verdict == PromiseVerdict.HELD);
  }

  public void write(Path runDir) throws IOException {
    Json.write(runDir.resolve("summary.json"), this);
  }
}
