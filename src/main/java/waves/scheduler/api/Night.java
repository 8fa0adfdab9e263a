package waves.scheduler.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole record of an evacuation, as the log holds it. It survives every failover.
 *
 * @param closed a later one has begun, so no host is known to be empty any longer
 * @param endedDrains the latest drains of hosts that have ended, the last one last
 * @param drained the VMs of {@link #currentDrains}, with the figures of their moves for those
 * @param intoHall it is a return from several halls, whose VMs go into the hall that was emptied
 */
public record Night(
    Status status,
    List<VmStatus> vms,
    List<HostStatus> hosts,
    List<Point> usage,
    List<Action> actions,
    boolean closed,
    List<DrainStatus> endedDrains,
    List<VmStatus> drained,
    boolean intoHall) {

  public Night {
    endedDrains = requireNonNullElse(endedDrains, List.of());
    drained = requireNonNullElse(drained, List.of());
  }

  /** The open drains, or else the one that ended last. */
  public List<DrainStatus> currentDrains() {
    return status.drains().isEmpty() && !endedDrains.isEmpty()
        ? List.of(endedDrains.getLast())
        : status.drains();
  }

  /**
   * The evacuation at one time.
   *
   * @param vmsLeft those that are due, and those that a cancel has left in the hall
   * @param forecastS the time then thought to be left; null where there was no forecast
   */
  public record Point(
      long epochMs, int vmsLeft, double bytesLeft, @Nullable Double forecastS, List<Load> links) {}

  /** One link at one time. */
  public record Load(
      String link,
      double migrationBytesPerS,
      double tenantBytesPerS,
      double chatterBytesPerS,
      double budgetBytesPerS,
      double roomBytesPerS) {}
}
