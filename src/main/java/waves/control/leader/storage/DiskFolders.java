package waves.control.leader.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Ledger;
import waves.control.ledger.SeedRoom;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.DiskCopy;
import waves.control.proto.Transfer;
import waves.planner.cost.Backlog;
import waves.planner.cost.Impediments.Refusal;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Units;

/** Holds a plan to the folders for disks that the agents list, and to the space in those. */
public final class DiskFolders {
  /** By this long after a seed is whole, the hosts' listings count its data. */
  private static final long LISTED_WITHIN_MS = 30_000;

  /** The folders that one agent can read. */
  public record HostFolders(String host, List<Folder> folders) {}

  /**
   * A store's folder, or with no name that for local disks.
   *
   * @param unwritable the path, at or below it, that a copy would write and the agent may not
   */
  public record Folder(String store, long freeBytes, @Nullable String unwritable) {}

  private record Wanted(String store, List<String> halls) {}

  private final DiskRules rules;
  private final VmTable vms;
  private final List<Host> hosts;
  private final Map<String, List<String>> storesByHost = new HashMap<>();

  /** By host and store, the folder that the agent may not write. */
  private final Table<String, String, String> unwritable = TreeBasedTable.create();

  private final Map<String, Double> spaceBytes = new HashMap<>();

  /** What shared stores have left beside the seeds that are still filling them. */
  private final Map<String, Long> freeBytes = new HashMap<>();

  /** Copies what it needs now. Any thread may apply it, once. An unlisted host is not limited. */
  public static UnaryOperator<Backlog> limiting(
      Ledger ledger, List<HostFolders> listed, long epochMs) {
    return listed.isEmpty()
        ? UnaryOperator.identity()
        : new DiskFolders(ledger, listed, epochMs)::limit;
  }

  private DiskFolders(Ledger ledger, List<HostFolders> listed, long epochMs) {
    rules = ledger.diskRules();
    vms = ledger.fleet().copyOfAll();
    hosts = ledger.fleet().site().hosts();
    for (HostFolders own : listed) {
      storesByHost.put(own.host, own.folders.stream().map(Folder::store).toList());
      for (Folder folder : own.folders) {
        if (folder.unwritable != null) {
          unwritable.put(own.host, folder.store, folder.unwritable);
        }
        if (folder.store.isEmpty()) {
          spaceBytes.put(
              own.host,
              (double) folder.freeBytes + (double) SeedRoom.filledBytes(ledger, own.host));
        } else {
          freeBytes.merge(folder.store, folder.freeBytes, Math::min);
        }
      }
    }
    for (Transfer seed : ledger.transfers().all()) {
      long seededMs = seed.getSeededEpochMs();
      if (!seed.getEnded() && (seededMs == 0 || epochMs - seededMs < LISTED_WITHIN_MS)) {
        take(stores(seed.getDisksList()), seed.getDataBytes() - seed.getLocalBytes());
      }
    }
  }

  private Backlog limit(Backlog all) {
    Map<String, DiskMove> disks = new LinkedHashMap<>(all.disks());
    Map<String, Refusal> refusals = new HashMap<>();
    Map<Wanted, Refusal> lacking = new HashMap<>();
    List<VmState> movers =
        vms.stream()
            .filter(vm -> disks.containsKey(vm.name()))
            .sorted(
                Comparator.comparing(
                    vm -> requireNonNull(all.goals().get(vm.name())),
                    Comparator.<Goal>comparingInt(goal -> -all.controls().termsOf(goal).priority())
                        .thenComparingInt(goal -> -goal.priority())))
            .toList();
    for (VmState vm : movers) {
      DiskMove move = requireNonNull(disks.get(vm.name()));
      List<DiskCopy> copies = rules.copies(vm);
      List<String> stores = copies.isEmpty() ? List.of(move.toStore()) : stores(copies);
      for (String store : stores) {
        var wanted = new Wanted(store, requireNonNull(all.goals().get(vm.name())).halls());
        Refusal refusal = lacking.computeIfAbsent(wanted, this::lacking);
        if (!refusal.hosts().isEmpty()) {
          refusals.merge(vm.name(), refusal, Refusal::and);
        }
      }
      if (move.obstacle() == null && unwritableSource(vm, copies) instanceof Obstacle closed) {
        disks.put(vm.name(), new DiskMove(move.bytes(), move.fromStore(), move.toStore(), closed));
      } else if (move.host().isEmpty()
          && move.obstacle() == null
          && all.impediments().holding(vm.name()) == null
          && reserve(stores, move.bytes() - vm.vm().disks().localBytes())
              instanceof Obstacle full) {
        disks.put(vm.name(), new DiskMove(move.bytes(), move.fromStore(), move.toStore(), full));
      }
    }
    return all.withDisks(disks)
        .withHosts(
            all.site().hosts().stream()
                .map(host ->
                    host.withDiskSpace(
                        spaceBytes.getOrDefault(host.name(), Double.POSITIVE_INFINITY)))
                .toList())
        .refusing(refusals);
  }

  /** A source sets the old image aside in its own folder, and so must write there too. */
  private @Nullable Obstacle unwritableSource(VmState vm, List<DiskCopy> copies) {
    for (DiskCopy copy : copies) {
      if (unwritable.get(vm.host().name(), copy.getFromStore()) instanceof String path) {
        return new Obstacle(
            "the agent of %s may not write its disk folder %s; give the agent's user write access to it"
                .formatted(vm.host().name(), path),
            null);
      }
    }
    return null;
  }

  /** The hosts of the wanted halls that cannot take a copy on the store. */
  private Refusal lacking(Wanted wanted) {
    Refusal missing = missing(wanted);
    Map<String, String> closed = new TreeMap<>();
    for (Host host : hosts) {
      if (wanted.halls.contains(host.hall())
          && unwritable.get(host.name(), wanted.store) instanceof String path) {
        closed.put(host.name(), path);
      }
    }
    if (closed.isEmpty()) {
      return missing;
    }
    String path = closed.values().iterator().next();
    return new Refusal(
            "an agent that may write its disk folder " + path, Set.copyOf(closed.keySet()))
        .and(missing);
  }

  private Refusal missing(Wanted wanted) {
    return new Refusal(
        "an agent that was started with %s, and can read that folder%s"
            .formatted(
                DiskRules.folderOption(wanted.store),
                wanted.store.isEmpty() ? "" : " or log in to that pool"),
        hosts.stream()
            .filter(host -> wanted.halls.contains(host.hall()))
            .map(Host::name)
            .filter(host ->
                storesByHost.get(host) instanceof List<String> own && !own.contains(wanted.store))
            .collect(ImmutableSet.toImmutableSet()));
  }

  /** Reserves so much on each of the stores, or else says why it cannot. */
  private @Nullable Obstacle reserve(List<String> stores, long bytes) {
    for (String store : stores) {
      if (freeBytes.get(store) instanceof Long free && free < bytes) {
        return new Obstacle(
            "its disks need %s on store %s, where other seeds leave %s; free some space there"
                .formatted(Units.size(bytes), store, Units.size(Math.max(0, free))),
            null);
      }
    }
    take(stores, bytes);
    return null;
  }

  private void take(List<String> stores, long bytes) {
    stores.forEach(store -> freeBytes.computeIfPresent(store, (_, free) -> free - bytes));
  }

  private static List<String> stores(List<DiskCopy> copies) {
    return copies.stream().map(DiskCopy::getStore).distinct().toList();
  }
}
