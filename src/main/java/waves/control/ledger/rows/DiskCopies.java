package waves.control.ledger.rows;

import static waves.control.ledger.tables.NotLogged.Reason.INDEX;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.DiskTable;
import waves.control.proto.HostSetAside;
import waves.control.proto.TableName;
import waves.control.proto.Transfer;

/**
 * Every copy of a disk that no guest runs on: the transfers that a host has yet to settle, and the
 * images that moves have set aside.
 */
public final class DiskCopies {
  private final RowTable<Long, Transfer> byId;
  private final RowTable<String, HostSetAside> setAside;
  private final Cell<Long> preparingSinceEpochMs;

  @NotLogged(INDEX)
  private final Map<String, Transfer> liveByVm = new HashMap<>();

  @NotLogged(INDEX)
  private final SetMultimap<String, Long> byHost =
      MultimapBuilder.hashKeys().treeSetValues().build();

  @NotLogged(LOCAL)
  private Map<Long, Transfer> changed = new LinkedHashMap<>();

  public DiskCopies(Tables tables) {
    byId =
        tables.logged(
            TableName.TRANSFERS, new TreeMap<>(), RowCodec.LONG, RowCodec.of(Transfer.parser()));
    setAside =
        tables.logged(
            TableName.SET_ASIDE,
            new TreeMap<>(),
            RowCodec.STRING,
            RowCodec.of(HostSetAside.parser()));
    preparingSinceEpochMs = tables.loggedCell(TableName.PREPARING_SINCE, 0L, RowCodec.LONG);
    byId.indexedBy(this::follow);
  }

  public static boolean awaits(Transfer transfer, String host) {
    return transfer.getSource().equals(host)
        ? !transfer.getSourceSettled()
        : transfer.getDestination().equals(host) && !transfer.getDestinationSettled();
  }

  public @Nullable Transfer find(long id) {
    return byId.find(id);
  }

  /** Oldest first. */
  public Collection<Transfer> all() {
    return byId.values();
  }

  /** The VM's seed: its one transfer that has not ended, if it has one. */
  public @Nullable Transfer seedOf(String vm) {
    return liveByVm.get(vm);
  }

  /** The transfers that this host has yet to settle, oldest first. */
  public List<Transfer> awaiting(String host) {
    return byHost.containsKey(host) ? byHost.get(host).stream().map(byId::get).toList() : List.of();
  }

  /** Whether the host has yet to settle some transfer of the VM. */
  public boolean hasOn(String vm, String host) {
    return awaiting(host).stream().anyMatch(transfer -> transfer.getVm().equals(vm));
  }

  /** Those that the rules have begun or changed since this was last asked, as they are now. */
  public List<Transfer> takeChanged() {
    List<Transfer> taken = List.copyOf(changed.values());
    changed = taken.isEmpty() ? changed : new LinkedHashMap<>();
    return taken;
  }

  /** By VM, for any thread. */
  public Map<String, Transfer> copyOfSeeds() {
    return new HashMap<>(liveByVm);
  }

  public int countAwaiting(String host) {
    return byHost.get(host).size();
  }

  /** By host. */
  public Collection<HostSetAside> setAside() {
    return setAside.values();
  }

  public HostSetAside setAsideOn(String host) {
    return setAside.asMap().getOrDefault(host, HostSetAside.getDefaultInstance());
  }

  /** Whether the evacuation's disks are to be seeded before their VMs are due. */
  public boolean isPreparing() {
    return preparingSinceEpochMs.get() != 0;
  }

  public long preparingSinceEpochMs() {
    return preparingSinceEpochMs.get();
  }

  public void setPreparingSince(long epochMs) {
    preparingSinceEpochMs.set(epochMs);
  }

  /** A transfer that both its hosts have settled leaves the table. */
  public void put(Transfer transfer) {
    changed.put(transfer.getId(), transfer);
    boolean settled = transfer.getSourceSettled() && transfer.getDestinationSettled();
    byId.put(transfer.getId(), settled ? null : transfer);
  }

  public void put(HostSetAside images) {
    setAside.put(images.getHost(), images.getImagesCount() > 0 ? images : null);
  }

  private void follow(@Nullable Transfer old, @Nullable Transfer next) {
    if (old != null) {
      byHost.remove(old.getSource(), old.getId());
      byHost.remove(old.getDestination(), old.getId());
      liveByVm.remove(old.getVm(), old);
    }
    if (next != null) {
      FleetIndex.list(byHost.get(next.getSource()), next.getId(), !next.getSourceSettled());
      FleetIndex.list(
          byHost.get(next.getDestination()), next.getId(), !next.getDestinationSettled());
    }
    if (next != null && !next.getEnded()) {
      liveByVm.put(next.getVm(), next);
    }
  }

  public DiskTable save() {
    return DiskTable.newBuilder()
        .addAllTransfers(all())
        .addAllSetAside(setAside())
        .setPreparingSinceEpochMs(preparingSinceEpochMs())
        .build();
  }

  public void restore(DiskTable table) {
    table.getTransfersList().forEach(this::put);
    table.getSetAsideList().forEach(this::put);
    setPreparingSince(table.getPreparingSinceEpochMs());
  }
}
