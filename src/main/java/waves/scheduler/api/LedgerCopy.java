package waves.scheduler.api;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import waves.control.leader.DiskFolders;
import waves.control.ledger.Census;
import waves.control.ledger.CloudRows;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.Snapshots;
import waves.control.ledger.VmState;
import waves.control.proto.Snapshot;
import waves.planner.DiskMove;
import waves.planner.Obstacle;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Vm;

/**
 * The ledger, and what only its leader knows against moves. It serves {@link WhatIf}, and its form
 * may change with any release.
 *
 * @param ledger a snapshot with no history, in Base64
 * @param outgrown the guests that cannot move live only because their rows do not describe them
 * @param asked the hosts whose hypervisors are asked what guests need, and what they can give
 * @param sampled there are flow samples to plan from
 */
public record LedgerCopy(
    long epochMs,
    String ledger,
    List<Finding> guests,
    List<Finding> hosts,
    List<Outgrown> outgrown,
    List<DiskFolders.HostFolders> folders,
    List<String> asked,
    boolean sampled) {

  /** Why a guest cannot move live, or a host takes none. */
  public record Finding(String name, Obstacle obstacle) {}

  /** A guest, and the memory and UUID that its hypervisor lists. */
  public record Outgrown(String vm, long memoryBytes, String uuid) {
    /** Whether the row is this guest's, and has room for it. */
    public boolean fits(Vm row) {
      return !Census.isLarger(memoryBytes, row) && !row.isOtherThan(uuid);
    }
  }

  /** What the cluster knows of its cloud. */
  public CloudRows cloud() {
    var rows = new CloudRows();
    rows.apply(snapshot().getDeclared().getCloud());
    return rows;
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

  /** A ledger of the caller's own. */
  Ledger open() {
    return Snapshots.restore(snapshot());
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
