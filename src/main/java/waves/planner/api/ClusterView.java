package waves.planner.api;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Backlog;
import waves.planner.cost.CostModel;
import waves.planner.links.LinkState;
import waves.planner.links.SampledTraffic;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.planner.work.SeedWait;
import waves.planner.work.Storage;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** The leader's live view, as a {@link Dispatcher} sees it. No method is costly. */
public interface ClusterView {
  /**
   * Rises when the inventory, the goals or the controls change, other than by a move's own course.
   */
  long revision();

  /** As {@link #revision}, but not for a change of the {@link #controls} alone. */
  long workRevision();

  /** The work that is left now. Gathering it is costly, and belongs in the background. */
  Supplier<Backlog> backlog();

  /**
   * The VMs that have changed since the last call, and have a goal or are in the hall to be
   * emptied.
   */
  Iterator<String> takeWatched();

  /** The VMs that run in the hall. */
  default List<Vm> vmsIn(String hall) {
    return inventory().vms().stream()
        .map(row -> vm(row.name()))
        .filter(vm -> vm != null && host(vm.host()).hall().equals(hall))
        .toList();
  }

  /** Gives each VM with a goal whose goal, host or limits have changed since the last call. */
  default void takeNewWork(BiConsumer<String, Goal> work) {}

  /**
   * The work of these VMs and their groups alone. Its site may lack the hosts that they do not
   * need.
   */
  default Supplier<Backlog> backlogOf(List<String> vms) {
    return backlog();
  }

  /** The inventory as it was given. Use {@link #vm} for where a VM is. */
  Site inventory();

  /** What moves between these halls cost. */
  default CostModel costs(HallPair halls) {
    return CostModel.of(inventory());
  }

  Controls controls();

  long epochMs();

  /** Whether a pause or its start time holds the drain back now. */
  default boolean holds(String drain) {
    return controls().holds(controls().termsOf(drain), epochMs());
  }

  /** The VM on its present owner, or null if it is gone. */
  @Nullable Vm vm(String name);

  Host host(String name);

  /**
   * By host, the rate of those that carry less than the inventory says. It is the same map for as
   * long as nothing changes.
   */
  default Map<String, Double> slowHosts() {
    return Map.of();
  }

  /** Null once the VM has nowhere to go. */
  @Nullable Goal goal(String vm);

  /** The host that the VM last left, or else the one that it began on. */
  String cameFrom(String vm);

  /** The VMs of a declared group. */
  List<String> members(String group);

  /** Those of them that have yet to change halls. One that moves within its hall goes alone. */
  default List<String> toCross(String group) {
    return members(group).stream()
        .filter(name ->
            goal(name) instanceof Goal goal
                && vm(name) instanceof Vm vm
                && !goal.halls().contains(host(vm.host()).hall()))
        .toList();
  }

  /** The declared groups that are in both halls now. */
  Collection<Split> splits();

  /** Whether the host's agent has joined and is connected to this leader. */
  boolean reachable(String host);

  /** Whether the VM has a goal, its host is reachable, and no earlier attempt is in the way. */
  boolean mayStart(String vm);

  default Offers offers() {
    return Offers.NONE;
  }

  /** See {@link Storage#readBy}. */
  default List<Storage> storageAt(Host destination, String vm) {
    return List.of();
  }

  /** What the VM's disks keep it waiting for, if anything. */
  default @Nullable SeedWait seedWait(String vm, double nowS) {
    return null;
  }

  /** About how long the drain's disks still need to be seeded. */
  default double seedingS(String drain, double nowS) {
    return 0;
  }

  /** Whether the disks of drains with this priority or more could use all the links' room. */
  default boolean seedsFillLinks(HallPair halls, int priority) {
    return false;
  }

  /** Moves leave rate for these, since other copies of disks take only what is left over. */
  default List<PressingSeed> pressingSeeds() {
    return List.of();
  }

  /** A copy of disks for which a split group waits, or else a VM whose window closes. */
  record PressingSeed(String vm, boolean split, Host from, Host to, double bytesPerS) {}

  /** Whether a move waits for its disks, and no copy of a disk is getting anywhere. */
  default boolean hasStuckSeeds(double nowS) {
    return false;
  }

  /** Whether disks are being copied for moves that will follow. */
  default boolean isSeeding() {
    return false;
  }

  /** Whether something is known against moving the VM live, even if it is to be tried again. */
  default boolean isImpeded(String vm) {
    return false;
  }

  /** Whether the host is reachable and open, and has room beside what attempts hold there. */
  boolean fits(String vm, String host);

  /** Why the agents of two hosts cannot share a stream, if so. No VM then {@link #fits}. */
  default @Nullable String streamMismatch(String source, String destination) {
    return null;
  }

  /** Whether any two agents have a {@link #streamMismatch}. */
  default boolean hasMixedAgents() {
    return false;
  }

  /** False if the host is being emptied, and is not kept for this VM's way back. */
  default boolean mayEnter(String vm, String host) {
    return true;
  }

  /** The same object for as long as there is no news. Null while no host gives flow samples. */
  default @Nullable SampledTraffic sampledTraffic() {
    return null;
  }

  /** All that agents have reported sending over a link in one direction. */
  double carriedBytes(Hop hop);

  /**
   * The inventory whose {@link Site#outward} is the direction that the links' counters call out.
   */
  default Site outbound() {
    return inventory();
  }

  /** For how much of this span the lanes on a link waited, and none was answered. */
  default double outageS(String link, double fromS, double toS) {
    return 0;
  }

  /** The silent sources for whose last bytes much of a link's room is kept free. */
  default List<String> hostsThatClog(String link) {
    return List.of();
  }

  /** A link's chatter as a leader last logged it while VMs were left to move, or 0. */
  double loggedChatterBytesPerS(String link);

  /** One direction by its last counters in the log, with chatter among its tenants, or null. */
  default @Nullable LinkState loggedState(String link, boolean inward) {
    return null;
  }

  /** Whether commits are too slow just now for a guest with the site's pause limit to stop. */
  default boolean isLogSlow(double nowS) {
    return false;
  }

  /** Why no guest at all can switch over, once that has lasted a while. Otherwise null. */
  default @Nullable String stall(double nowS) {
    return null;
  }

  /** Runs slow, self-contained work elsewhere, and hands back its result between other events. */
  <T> void background(Supplier<T> work, Consumer<T> then);

  /**
   * A declared group in both halls.
   *
   * @param retreating its goals point back to the hall that it came from
   */
  record Split(String group, long sinceEpochMs, boolean retreating) {}

  /** The most that is worth leasing to one stream; infinite unless streams have fallen short. */
  default double streamCeilingBytesPerS() {
    return Double.POSITIVE_INFINITY;
  }
}
