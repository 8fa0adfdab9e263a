package waves.scheduler.api;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.control.leader.seeds.SeedFinding;
import waves.control.leader.storage.DiskFolders;
import waves.control.ledger.CloudRows;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerSnapshots;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Snapshot;
import waves.planner.cost.Impediments.Refusal;
import waves.planner.work.DiskMove;
import waves.planner.work.Obstacle;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Vm;

/**
 * The ledger, and what only its leader knows against moves. It serves {@link WhatIf}, and its form
 * may change with any release.
 *
 * @param ledger a snapshot with no history, in Base64
 * @param outgrown the guests that cannot move live only because their rows do not describe them
 * @param agents those that are connected, and have listed their guests
 * @param diskClashes by VM, why two of its disks cannot both leave the hall's stores
 * @param roundTripsS by path, as far as they are known
 * @param silentHosts those whose agent has connected before, and whose agent or hypervisor does not
 *     answer now. Hosts that were declared off are left out
 * @param sampled there are flow samples to plan from
 */
public record LedgerCopy(
    long epochMs,
    String ledger,
    List<Finding> guests,
    List<Finding> hosts,
    List<Outgrown> outgrown,
    List<DiskFolders.HostFolders> folders,
    List<SeedFinding> seeds,
    List<Abilities> agents,
    Map<String, String> diskClashes,
    Map<String, Double> roundTripsS,
    List<String> silentHosts,
    boolean sampled) {
  /** An earlier scheduler names no silent hosts. */
  public LedgerCopy {
    silentHosts = Objects.requireNonNullElse(silentHosts, List.of());
  }

  /**
   * What one host's agent can do.
   *
   * @param tellsNeeds its hypervisor is asked what guests need, and what it can give them
   * @param streamFormat it can share a stream only with agents of the same
   */
  public record Abilities(String host, boolean tellsNeeds, int streamFormat) {}

  /** Why a guest cannot move live, or a host takes none. */
  public record Finding(String name, Obstacle obstacle) {}

  /** A guest, and the memory and UUID that its hypervisor lists. */
  public record Outgrown(String vm, long memoryBytes, String uuid) {
    /** Whether the row is this guest's, and has room for it. */
    public boolean fits(Vm row) {
      return !ListingCheck.isLarger(memoryBytes, row) && !row.isOtherThan(uuid);
    }
  }

  /** What the cluster knows of its cloud. */
  public CloudRows cloud() {
    return CloudRows.of(snapshot().getDeclared().getCloud());
  }

  /**
   * The VMs whose moves would carry over a tenth more than their rows say, by their listed disks.
   */
  public List<String> vmsWithUnstatedDisks(Site files) {
    Fleet fleet = open().fleet();
    List<Vm> listed =
        files.vms().stream()
            .map(row ->
                fleet.find(row.name()) instanceof VmState vm ? row.withDisks(vm.vm().disks()) : row)
            .toList();
    Map<String, DiskMove> stated = DiskMove.of(files);
    Map<String, DiskMove> found = DiskMove.of(files.withVms(listed));
    return files.vms().stream()
        .filter(row -> carriedBytes(row, found) > 1.1 * carriedBytes(row, stated))
        .map(Vm::name)
        .toList();
  }

  private static double carriedBytes(Vm vm, Map<String, DiskMove> disks) {
    return (double) vm.memoryBytes()
        + (disks.get(vm.name()) instanceof DiskMove move ? move.bytes() : 0);
  }

  /** The hosts whose agents are too old to share a stream with some others. */
  public List<String> outdatedAgents() {
    int newest = agents.stream().mapToInt(Abilities::streamFormat).max().orElse(0);
    return agents.stream().filter(one -> one.streamFormat < newest).map(Abilities::host).toList();
  }

  /** By host, those with which it can share no stream, if there are any. */
  Map<String, Refusal> streamRefusals() {
    Map<Integer, Refusal> byFormat = new HashMap<>();
    Map<String, Refusal> byHost = new HashMap<>();
    agents.forEach(
        one -> byHost.put(one.host, byFormat.computeIfAbsent(one.streamFormat, _ -> unlike(one))));
    byHost.values().removeIf(refusal -> refusal.hosts().isEmpty());
    return byHost;
  }

  private Refusal unlike(Abilities source) {
    return new Refusal(
        "an agent that can share a stream with that of %s (upgrade the older)"
            .formatted(source.host),
        agents.stream()
            .filter(other -> other.streamFormat != source.streamFormat)
            .map(Abilities::host)
            .collect(ImmutableSet.toImmutableSet()));
  }

  /**
   * The rules in force as a site: the latest files, with each VM that exists where it is now, and
   * with the limits that commands have given it. It is null before the first survey.
   */
  public @Nullable Site inForce() {
    Ledger opened = open();
    if (!opened.hasInventory()) {
      return null;
    }
    Fleet fleet = opened.fleet();
    return fleet
        .site()
        .withVms(
            fleet.all().stream()
                .filter(vm -> !vm.deleted() && fleet.findHost(vm.host().name()) != null)
                .map(vm ->
                    fleet
                        .ownRow(vm)
                        .on(vm.host().name())
                        .withLimits(vm.vm().maxDowntimeS(), vm.vm().maxThrottle()))
                .toList());
  }

  /** A ledger of the caller's own. */
  public Ledger open() {
    return LedgerSnapshots.restore(snapshot());
  }

  private Snapshot snapshot() {
    try {
      Snapshot snapshot = Snapshot.parseFrom(Base64.getDecoder().decode(ledger));
      if (snapshot.getVersion() != Ledger.FORMAT_VERSION) {
        throw new BadInput("To plan, use the same release of waves as the schedulers.");
      }
      return snapshot;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
