package waves.scheduler.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Exclusives;
import waves.planner.cost.Impediments.Refusal;
import waves.planner.links.LinkState;
import waves.planner.model.Compression;

/**
 * What the present leader has measured.
 *
 * @param wanted how many VMs are in the hall that is being emptied, but for those that cannot move
 *     live and were never sampled
 * @param guests those that have been sampled
 * @param emptyShare of the memory that first rounds have passed
 * @param startS the usual time from a move's admission until its hosts are ready to copy
 * @param sweepS the hypervisors keep looking for dirty pages once they could send the rest in this
 *     time; 0 if they look only between rounds
 * @param uncheckedHosts how many have yet to list their guests for the latest survey
 * @param outdatedGuests how many of the guests have yet to be sampled again for it
 * @param countedLinks those whose counters have given a rate, with or without an inventory
 * @param servedAfterwards whose disks the hall will still serve once it is emptied
 * @param exclusives what keeps guests from sharing a host, as the hypervisors last said
 */
public record Measurements(
    int wanted,
    List<Guest> guests,
    List<Status.LinkStatus> links,
    double emptyShare,
    double startS,
    double sweepS,
    int uncheckedHosts,
    int outdatedGuests,
    List<CountedLink> countedLinks,
    List<Excess> excess,
    List<Refused> refused,
    List<String> servedAfterwards,
    Exclusives exclusives) {
  /** An earlier scheduler reports none of the last four. */
  public Measurements {
    excess = Objects.requireNonNullElse(excess, List.of());
    refused = Objects.requireNonNullElse(refused, List.of());
    servedAfterwards = Objects.requireNonNullElse(servedAfterwards, List.of());
    exclusives = Objects.requireNonNullElse(exclusives, Exclusives.NONE);
  }

  /** VMs that the same destinations have said that they cannot take. */
  public record Refused(List<String> vms, Refusal by) {}

  /** The memory of a host's strays, and of its guests as far as they have outgrown their rows. */
  public record Excess(String host, long bytes) {}

  /**
   * A link's state to plan from.
   *
   * @param back the other direction, once the cluster has an inventory
   */
  public record CountedLink(String link, LinkState state, @Nullable LinkState back) {}

  /**
   * A guest's hot set, its writes to that, and its writes to the rest of its memory.
   *
   * @param compression null where its hypervisor takes no sample, or it may not be compressed
   * @param diskWriteBytesPerS to the disks that may have to move; null if it has none, or its agent
   *     does not count them
   */
  public record Guest(
      String vm,
      double dirtyBytesPerS,
      double hotBytes,
      double tailBytesPerS,
      @Nullable Compression compression,
      @Nullable Double diskWriteBytesPerS) {}
}
