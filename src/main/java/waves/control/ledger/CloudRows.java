package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static waves.control.ledger.tables.NotLogged.Reason.INDEX;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowChange;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.control.proto.TableName;
import waves.control.proto.VmSpec;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Vm;

/**
 * The part of the declared table that a cloud's control plane writes. Its rows are stored apart
 * from those of the files, and are laid over them, so that neither overwrites the other.
 */
public final class CloudRows {
  private final RowTable<String, CloudVm> vms;
  private final RowTable<String, CloudHost> hosts;

  /** The names of the guests that were last deleted, oldest first. */
  private final RowTable<String, Boolean> deleted;

  @NotLogged(LOCAL)
  private final Cell<CloudChanges> latest;

  @NotLogged(LOCAL)
  private final Cell<Long> revision;

  @NotLogged(LOCAL)
  private final Cell<Long> planRevision;

  @NotLogged(INDEX)
  private final Multiset<String> uuids = HashMultiset.create();

  @NotLogged(INDEX)
  private final Set<String> closed = new TreeSet<>();

  @NotLogged(INDEX)
  private final Set<String> busy = new TreeSet<>();

  /** By host. */
  @NotLogged(INDEX)
  private final SetMultimap<String, String> idle = TreeMultimap.create();

  CloudRows(Tables tables) {
    vms =
        tables.logged(
            TableName.CLOUD_VMS, new TreeMap<>(), RowCodec.STRING, RowCodec.of(CloudVm.parser()));
    hosts =
        tables.logged(
            TableName.CLOUD_HOSTS,
            new TreeMap<>(),
            RowCodec.STRING,
            RowCodec.of(CloudHost.parser()));
    deleted =
        tables.logged(
            TableName.CLOUD_DELETED_VMS, new LinkedHashMap<>(), RowCodec.STRING, RowCodec.BOOLEAN);
    latest = tables.derivedCell(CloudChanges.getDefaultInstance());
    revision = tables.derivedCell(0L);
    planRevision = tables.derivedCell(0L);
    vms.indexedBy(this::followVm);
    hosts.indexedBy(this::followHost);
  }

  /** These rows, apart from any ledger. */
  public static CloudRows of(CloudChanges all) {
    var rows = new CloudRows(new Tables());
    rows.apply(all);
    return rows;
  }

  public @Nullable CloudVm vm(String name) {
    return vms.find(name);
  }

  public Collection<CloudVm> vms() {
    return vms.values();
  }

  public @Nullable CloudHost host(String name) {
    return hosts.find(name);
  }

  public boolean isEmpty() {
    return hosts.size() + vms.size() == 0;
  }

  /** The hosts to which the control plane sends no guest. */
  public List<CloudHost> closed() {
    return closed.stream().map(hosts::get).toList();
  }

  /** The guests for which the control plane has a task under way. */
  List<CloudVm> busy() {
    return busy.stream().map(vms::get).toList();
  }

  /** The guests that the control plane has on that host, and that do not run there. */
  List<CloudVm> idleOn(String host) {
    return idle.get(host).stream().map(vms::get).toList();
  }

  Set<String> hostsWithIdle() {
    return idle.keySet();
  }

  /** A guest with a task may be on its way to or from a host, for which its booking answers. */
  static boolean isIdle(CloudVm vm) {
    return (vm.getStopped() || vm.getFailed()) && vm.getTask().isEmpty();
  }

  /** Whether the VM needs a booking. Any guest on a host of the cloud may be one not listed yet. */
  public boolean manages(VmState vm) {
    return vms.has(vm.name()) || hosts.has(vm.host().name());
  }

  /** Counts the records that this replica has applied. */
  public long revision() {
    return revision.get();
  }

  /**
   * Counts those that may change a plan. Each move changes its guest's task and host, and no plan.
   */
  public long planRevision() {
    return planRevision.get();
  }

  /** The last record that may have changed a plan. */
  public CloudChanges latest() {
    return latest.get();
  }

  public static List<String> vmsOf(CloudChanges changes) {
    return Stream.concat(
            changes.getVmsList().stream().map(CloudVm::getName),
            changes.getDeletedVmsList().stream())
        .toList();
  }

  /**
   * The row with what the cloud knows of its guest. The cloud knows the size best, and the files
   * win wherever else both speak. A row with another UUID is left for the operator to correct.
   */
  public Vm over(Vm own) {
    CloudVm cloud = vms.find(own.name());
    if (cloud == null || own.isOtherThan(cloud.getUuid())) {
      return own;
    }
    VmSpec.Builder row =
        VmSpec.newBuilder()
            .setUuid(cloud.getUuid())
            .setApp(cloud.getApp())
            .setSpreadGroup(cloud.getSpreadGroup())
            .setSoftSpreadGroup(cloud.getSoftSpreadGroup())
            .addAllIps(own.ips().isEmpty() ? cloud.getIpsList() : List.of())
            .mergeFrom(Inventories.encode(own))
            .setMemoryBytes(cloud.getMemoryBytes())
            .setVcpus(cloud.getVcpus());
    if (row.hasHotBytes()) {
      row.setHotBytes(Math.min(row.getHotBytes(), row.getMemoryBytes()));
    }
    Vm vm = Inventories.decode(row.build());
    return cloud.getShutOff() ? vm.withRules(vm.rules().withReservedBytes(vm.memoryBytes())) : vm;
  }

  /**
   * The host, with no more room than the cloud has there. The cloud's row leaves out the room of
   * every stopped server that it has on the host. The ledger counts the residents among those
   * itself, so their room is added again.
   */
  Host over(Host own, Collection<Vm> residents, Limits limits) {
    if (!(hosts.find(own.name()) instanceof CloudHost cloud)) {
      return own;
    }
    long bytes = cloud.getMemoryBytes();
    double vcpus = cloud.getVcpus();
    for (Vm vm : residents) {
      if (vm.rules().reservedBytes() > 0
          && vms.find(vm.name()) instanceof CloudVm server
          && server.getHost().equals(own.name())) {
        bytes += vm.rules().reservedBytes();
        vcpus += vm.vcpus();
      }
    }
    return own.withMemory(Math.min(own.memoryBytes(), bytes))
        .withCores(Math.min(own.cores(), vcpus / limits.vcpusPerCore() + 1e-9));
  }

  /**
   * Whether the cloud says why no host runs the VM. One that was never seen may have been stopped
   * or deleted since its files were written, which only its UUID can tell from a mistyped name.
   */
  boolean explainsAbsence(VmState vm) {
    if (vms.find(vm.name()) instanceof CloudVm cloud) {
      return vm.missing() && cloud.getStopped();
    }
    String uuid = plain(vm.listed().uuid());
    return deleted.has(vm.name())
        || (vm.missing() && manages(vm) && !uuid.isEmpty() && !uuids.contains(uuid));
  }

  /** The caller then declares again each VM that the changes name. */
  public void apply(CloudChanges changes) {
    if (changes.getDeletedVmsCount() + changes.getHostsCount() + changes.getDeletedHostsCount() > 0
        || !changes.getVmsList().stream().allMatch(this::changesNoPlan)) {
      latest.set(changes);
      planRevision.set(planRevision() + 1);
    }
    for (String name : changes.getDeletedVmsList()) {
      vms.remove(name);
      deleted.put(name, true);
      if (deleted.size() > LeftOut.SPARE_VMS) {
        deleted.remove(deleted.keys().iterator().next());
      }
    }
    changes.getVmsList().forEach(vm -> vms.put(vm.getName(), vm));
    changes.getDeletedHostsList().forEach(hosts::remove);
    changes.getHostsList().forEach(host -> hosts.put(host.getName(), host));
    revision.set(revision() + 1);
  }

  /**
   * Counts the rows that a logged entry has stored, and returns the guests that they name. No
   * {@link #latest} record has them, so the plan's revision skips a number.
   */
  List<String> followStored() {
    if (!vms.changes().isEmpty() || !hosts.changes().isEmpty() || !deleted.changes().isEmpty()) {
      revision.set(revision() + 1);
      planRevision.set(planRevision() + 2);
    }
    return vms.changes().stream().map(RowChange::key).toList();
  }

  private boolean changesNoPlan(CloudVm vm) {
    return vms.find(vm.getName()) instanceof CloudVm old
        && old.toBuilder().setTask(vm.getTask()).setHost(vm.getHost()).build().equals(vm);
  }

  private void followVm(@Nullable CloudVm old, @Nullable CloudVm next) {
    if (old != null) {
      uuids.remove(plain(old.getUuid()));
      busy.remove(old.getName());
      idle.remove(old.getHost(), old.getName());
    }
    if (next != null) {
      uuids.add(plain(next.getUuid()));
      FleetIndex.list(busy, next.getName(), !next.getTask().isEmpty());
      if (isIdle(next)) {
        idle.put(next.getHost(), next.getName());
      }
    }
  }

  private void followHost(@Nullable CloudHost old, @Nullable CloudHost next) {
    String name = requireNonNull(next != null ? next : old).getName();
    FleetIndex.list(closed, name, next != null && !next.getClosed().isEmpty());
  }

  private static String plain(String uuid) {
    return uuid.replace("-", "");
  }

  public CloudChanges all() {
    return CloudChanges.newBuilder()
        .addAllVms(vms.values())
        .addAllDeletedVms(deleted.keys())
        .addAllHosts(hosts.values())
        .build();
  }
}
