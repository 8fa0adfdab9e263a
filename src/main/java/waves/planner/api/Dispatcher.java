package waves.planner.api;

import java.util.Collection;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.PlanInput;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkReading;
import waves.planner.model.Compression;
import waves.planner.model.Writes;
import waves.planner.work.Restriction;
import waves.site.Hop;

/**
 * Decides which VMs move when, and how fast. A leader makes one for its term, once it has an
 * inventory, so it may begin with moves already under way. It only proposes: the ledger checks
 * admissions, and the leases hold the limits.
 */
public interface Dispatcher {
  /** How an attempt ended. */
  enum Ending {
    COMMITTED,
    ABORTED,
    /** It had committed, but the VM is back at its source. */
    REVERTED
  }

  /**
   * A command that has changed the goals of some VMs, and no settings.
   *
   * @param vms those that it named, with every member of their declared groups
   * @param revisions by how much it has raised {@link ClusterView#revision}
   * @param workRevisions the same for {@link ClusterView#workRevision}
   */
  record Redirection(Collection<String> vms, long revisions, long workRevisions) {}

  /** Told of a {@code move} or a {@code cancel}, which it may follow without a new plan. */
  default void redirected(Redirection change, double nowS) {}

  void sampled(String vm, double windowS, double dirtyBytes, double nowS);

  default void sampledCompression(String vm, Compression compression, double nowS) {}

  /** How fast the guest has lately written the disks that may have to move with it. */
  default void sampledDiskWrites(String vm, double bytesPerS) {}

  void counted(LinkReading reading, double nowS);

  /** What migration may put on a link now. Asked before each {@link #steer}. */
  double roomBytesPerS(Hop hop, double nowS);

  /** What may be leased of that room until counters that stand still are seen to count. */
  default double trialBytesPerS(Hop hop) {
    return Double.POSITIVE_INFINITY;
  }

  /**
   * Called ten times a second, and at once when a move is admitted, becomes ready to copy, falls
   * below its {@link Pace#stopBelowBytes}, finishes its final copy or ends.
   *
   * @param moves every undecided attempt, oldest first
   * @param usable the rates that all paces may add up to: the links' room, less allowances
   * @param mayAdmit false while earlier admissions are on their way through the log; those that do
   *     not then appear among the moves were refused
   */
  Directives steer(
      Collection<? extends AttemptView> moves, LinkRates usable, boolean mayAdmit, double nowS);

  /** Also told of what others ended: the operator, an agent's restart, a late switchover. */
  void ended(String vm, Ending ending, String reason, double nowS);

  /** Why a command that makes this change must be refused, if it must. */
  default @Nullable String objection(Restriction change, double nowS) {
    return null;
  }

  /** Asked for each batch of status reads, so it should be cheap. */
  Outlook outlook(double nowS);

  /** Asked with the {@link #outlook}, so its cost must not grow with the queue. */
  Waits waits(double nowS);

  /** What has been measured of a guest's writes, for another thread to gather. */
  Supplier<Map<String, Writes>> measured();

  /** Likewise, how their memory compresses. */
  default Supplier<Map<String, Compression>> measuredCompression() {
    return Map::of;
  }

  /** A copy of the latest figures of {@link #sampledDiskWrites}, by VM. */
  default Map<String, Double> measuredDiskWrites() {
    return Map.of();
  }

  /** What its own plans would start from for this work, for another thread to gather. */
  default Supplier<PlanInput> input(Supplier<Backlog> work) {
    Supplier<Map<String, Writes>> writes = measured();
    return () -> new PlanInput(work.get(), writes.get(), Map.of());
  }

  /** Whether its plan calls for a {@link waves.planner.SeedReview}. */
  default boolean doubtsSeeds() {
    return false;
  }

  /** A survey wants every guest sampled afresh. */
  default void surveyed(double nowS) {}

  /** How many guests still have only the figures from before the latest survey. */
  default int outdatedGuests() {
    return 0;
  }

  /** The share of guests' memory that first rounds have found empty. */
  default double emptyShare() {
    return 0;
  }
}
