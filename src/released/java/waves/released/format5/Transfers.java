package waves.released.format5;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.DiskTable;
import waves.released.format5.proto.HostSetAside;
import waves.released.format5.proto.Transfer;

/**
 * Every copy of a disk that no guest runs on: the transfers that a host has yet to settle, and the
 * images that moves have set aside.
 */
public final class Transfers {
  private final Map<Long, Transfer> byId = new LinkedHashMap<>();
  private final Map<String, Transfer> liveByVm = new HashMap<>();
  private final SetMultimap<String, Long> byHost =
      MultimapBuilder.hashKeys().treeSetValues().build();
  private final Map<String, HostSetAside> setAside = new TreeMap<>();
  private Map<Long, Transfer> changed = new LinkedHashMap<>();
  private long preparingSinceEpochMs;

  public static boolean awaits(Transfer transfer, String host) {
    return transfer.getSource().equals(host)
        ? !transfer.getSourceSettled()
        : transfer.getDestination().equals(host) && !transfer.getDestinationSettled();
  }

  public @Nullable Transfer find(long id) {
    return byId.get(id);
  }

  /** Oldest first. */
  public Collection<Transfer> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  /** The VM's seed: its one transfer that has not ended, if it has one. */
  public @Nullable Transfer seedOf(String vm) {
    return liveByVm.get(vm);
  }

  /** The transfers that this host has yet to settle, oldest first. */
  public List<Transfer> awaiting(String host) {
    return byHost.containsKey(host)
        ? byHost.get(host).stream().map(id -> requireNonNull(byId.get(id))).toList()
        : List.of();
  }

  /** Whether the host has yet to settle some transfer of the VM. */
  public boolean hasOn(String vm, String host) {
    return awaiting(host).stream().anyMatch(transfer -> transfer.getVm().equals(vm));
  }

  void forgetChanges() {
    if (!changed.isEmpty()) {
      changed = new LinkedHashMap<>();
    }
  }

  /** By host. */
  public Collection<HostSetAside> setAside() {
    return Collections.unmodifiableCollection(setAside.values());
  }

  public HostSetAside setAsideOn(String host) {
    return setAside.getOrDefault(host, HostSetAside.getDefaultInstance());
  }

  /** Whether the evacuation's disks are to be seeded before their VMs are due. */
  public boolean isPreparing() {
    return preparingSinceEpochMs != 0;
  }

  void setPreparingSince(long epochMs) {
    preparingSinceEpochMs = epochMs;
  }

  void put(Transfer transfer) {
    long id = transfer.getId();
    changed.put(id, transfer);
    FleetIndex.list(byHost.get(transfer.getSource()), id, !transfer.getSourceSettled());
    FleetIndex.list(byHost.get(transfer.getDestination()), id, !transfer.getDestinationSettled());
    byId.compute(
        id,
        (_, _) ->
            transfer.getSourceSettled() && transfer.getDestinationSettled() ? null : transfer);
    if (transfer.getEnded()) {
      liveByVm.computeIfPresent(transfer.getVm(), (_, live) -> live.getId() == id ? null : live);
    } else {
      liveByVm.put(transfer.getVm(), transfer);
    }
  }

  void put(HostSetAside images) {
    setAside.compute(images.getHost(), (_, _) -> images.getImagesCount() > 0 ? images : null);
  }

  DiskTable save() {
    return DiskTable.newBuilder()
        .addAllTransfers(all())
        .addAllSetAside(setAside())
        .setPreparingSinceEpochMs(preparingSinceEpochMs)
        .build();
  }

  void restore(DiskTable table) {
    table.getTransfersList().forEach(this::put);
    table.getSetAsideList().forEach(this::put);
    preparingSinceEpochMs = table.getPreparingSinceEpochMs();
  }
}
