package waves.scheduler.api;

import java.util.List;

/**
 * What the present leader has measured.
 *
 * @param wanted how many VMs are in the hall that is being emptied
 * @param guests those that have been sampled
 * @param emptyShare of the memory that first rounds have passed
 */
public record Measurements(
    int wanted, List<Guest> guests, List<Status.LinkStatus> links, double emptyShare) {
  /** A guest's write rate and hot set. */
  public record Guest(String vm, double dirtyBytesPerS, double hotBytes) {}
}
