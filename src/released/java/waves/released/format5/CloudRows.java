package waves.released.format5;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.CloudChanges;
import waves.released.format5.proto.CloudHost;
import waves.released.format5.proto.CloudVm;
import waves.released.format5.proto.VmSpec;
import waves.released.site.Host;
import waves.released.site.Limits;
import waves.released.site.Vm;

/**
 * The part of the declared table that a cloud's control plane writes. Its rows are stored apart
 * from those of the files, and are laid over them, so that neither overwrites the other.
 */
public final class CloudRows {
  private final Map<String, CloudVm> vms = new LinkedHashMap<>();
  private final Map<String, CloudHost> hosts = new LinkedHashMap<>();
  private final Multiset<String> uuids = HashMultiset.create();
  private final SequencedSet<String> deleted = new LinkedHashSet<>();
  private final Set<String> closed = new TreeSet<>();
  private final Set<String> busy = new TreeSet<>();
  private CloudChanges latest = CloudChanges.getDefaultInstance();
  private long revision;
  private long planRevision;

  public Collection<CloudVm> vms() {
    return Collections.unmodifiableCollection(vms.values());
  }

  /** The guests for which the control plane has a task under way. */
  List<CloudVm> busy() {
    return busy.stream().map(vms::get).toList();
  }

  /** Whether the VM needs a booking. Any guest on a host of the cloud may be one not listed yet. */
  public boolean manages(VmState vm) {
    return vms.containsKey(vm.name()) || hosts.containsKey(vm.host().name());
  }

  /** Counts the records that this replica has applied. */
  public long revision() {
    return revision;
  }

  /**
   * Counts those that may change a plan. Each move changes its guest's task and host, and no plan.
   */
  public long planRevision() {
    return planRevision;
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
    CloudVm cloud = vms.get(own.name());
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
    return Inventories.decode(row.build());
  }

  /** The host, with no more room than the cloud has there. */
  public Host over(Host own, Limits limits) {
    return hosts.get(own.name()) instanceof CloudHost cloud
        ? own.withMemory(Math.min(own.memoryBytes(), cloud.getMemoryBytes()))
            .withCores(Math.min(own.cores(), cloud.getVcpus() / limits.vcpusPerCore() + 1e-9))
        : own;
  }

  /**
   * Whether the cloud says why no host runs the VM. One that was never seen may have been stopped
   * or deleted since its files were written, which only its UUID can tell from a mistyped name.
   */
  boolean explainsAbsence(VmState vm) {
    if (vms.get(vm.name()) instanceof CloudVm cloud) {
      return vm.missing() && cloud.getStopped();
    }
    String uuid = plain(vm.listed().uuid());
    return deleted.contains(vm.name())
        || (vm.missing() && manages(vm) && !uuid.isEmpty() && !uuids.contains(uuid));
  }

  /** The caller then declares again each VM that the changes name. */
  public void apply(CloudChanges changes) {
    if (changes.getDeletedVmsCount() + changes.getHostsCount() + changes.getDeletedHostsCount() > 0
        || !changes.getVmsList().stream().allMatch(this::changesNoPlan)) {
      latest = changes;
      planRevision++;
    }
    for (String name : changes.getDeletedVmsList()) {
      forget(vms.remove(name));
      if (deleted.add(name) && deleted.size() > LeftOut.SPARE_VMS) {
        deleted.removeFirst();
      }
    }
    for (CloudVm vm : changes.getVmsList()) {
      forget(vms.put(vm.getName(), vm));
      uuids.add(plain(vm.getUuid()));
      FleetIndex.list(busy, vm.getName(), !vm.getTask().isEmpty());
    }
    for (String name : changes.getDeletedHostsList()) {
      hosts.remove(name);
      closed.remove(name);
    }
    for (CloudHost host : changes.getHostsList()) {
      hosts.put(host.getName(), host);
      FleetIndex.list(closed, host.getName(), !host.getClosed().isEmpty());
    }
    revision++;
  }

  private boolean changesNoPlan(CloudVm vm) {
    return vms.get(vm.getName()) instanceof CloudVm old
        && old.toBuilder().setTask(vm.getTask()).setHost(vm.getHost()).build().equals(vm);
  }

  private void forget(@Nullable CloudVm old) {
    if (old != null) {
      uuids.remove(plain(old.getUuid()));
      busy.remove(old.getName());
    }
  }

  private static String plain(String uuid) {
    return uuid.replace("-", "");
  }

  public CloudChanges all() {
    return CloudChanges.newBuilder()
        .addAllVms(vms.values())
        .addAllDeletedVms(deleted)
        .addAllHosts(hosts.values())
        .build();
  }
}
