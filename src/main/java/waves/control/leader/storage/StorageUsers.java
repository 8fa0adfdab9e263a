package waves.control.leader.storage;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger;
import waves.control.ledger.ShutOffVms;
import waves.control.ledger.StorageCensus;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.control.proto.OpenFile.Trace;
import waves.control.proto.StorageUse;

/**
 * Looks guests up by the storage that they use, as the log and the latest listings have it. A
 * listing only adds what has yet to be logged, so a failover loses nothing that has settled.
 */
final class StorageUsers {
  /** One way in which a guest depends on storage. */
  record Use(Kind kind, String name) {}

  enum Kind {
    /** On the machine at this address. */
    SERVER,
    /** The same, where no store accounts for some file that the machine may be serving. */
    UNPLACED,
    /** On the server at this address and port. */
    ENDPOINT,
    /** On this store. */
    STORE,
    /** Perhaps on this store, which its row names, and which none of its disks is seen to be on. */
    DECLARED,
    /** On machines that do not show. They stand with this store, or anywhere if none is named. */
    HIDDEN,
    /** The same, where the look-up failed. */
    FAILED,
    /** On anything, as its agent is too old to tell. It has no name. */
    UNTOLD,
    /** On any storage, as it is a definition that no agent has described. It has no name. */
    UNDESCRIBED
  }

  private final Ledger ledger;
  private final StayingUsers staying;
  private VmTable followed = new VmTable();
  private final SetMultimap<Use, String> logged =
      MultimapBuilder.hashKeys().treeSetValues().build();

  /** Each host, once for every VM there of whose storage the log has no word. */
  private final Multiset<String> untold = TreeMultiset.create();

  /** By use and host, the guests of that host's listing, and its logged strays. */
  private final Table<Use, String, List<String>> listed = HashBasedTable.create();

  private final Map<String, Set<Use>> usesByHost = new HashMap<>();

  /** The addresses that have served any guest, as far back as this leader can tell. */
  private final Set<String> pastServers = new HashSet<>();

  StorageUsers(Ledger ledger) {
    this.ledger = ledger;
    staying = new StayingUsers(ledger);
    ledger.agents().forEach(agent -> useLog(agent.getHost()));
  }

  /** Takes a listing that the hypervisor has answered. */
  void listed(String host, Listing listing) {
    forget(host);
    staying.listed(host, listing);
    for (Guest guest : listing.getGuestsList()) {
      String declared =
          ledger.fleet().find(guest.getVm()) instanceof VmState vm ? vm.listed().store() : "";
      List<OpenFile> files = StorageCensus.files(ledger, guest, listing);
      pastServers.addAll(guest.getDiskServersList());
      add(host, guest.getVm(), uses(guest.getDiskServersList(), files, declared));
    }
  }

  /** The log has all that the host's last listing had to say. */
  void useLog(String host) {
    forget(host);
    StorageUse strays = ledger.agent(host).getStrays();
    add(host, "a stray on " + host, uses(strays.getServersList(), strays.getFilesList(), ""));
  }

  private void add(String host, String guest, Set<Use> uses) {
    for (Use use : uses) {
      listed.row(use).computeIfAbsent(host, _ -> new ArrayList<>()).add(guest);
      usesByHost.computeIfAbsent(host, _ -> new HashSet<>()).add(use);
    }
  }

  private void forget(String host) {
    if (usesByHost.remove(host) instanceof Set<Use> uses) {
      uses.forEach(use -> listed.remove(use, host));
    }
  }

  /** Call it before any look-up. Only the VMs that have changed are read. */
  void followLedger() {
    VmTable latest = ledger.fleet().copyOfAll();
    latest.changesFrom(followed, this::follow);
    followed = latest;
    staying.followLedger();
  }

  private void follow(@Nullable VmState old, @Nullable VmState next) {
    if (old != null) {
      uses(old).forEach(use -> logged.remove(use, old.name()));
      if (isUntold(old)) {
        untold.remove(old.host().name());
      }
    }
    if (next != null) {
      pastServers.addAll(next.diskServers());
      uses(next).forEach(use -> logged.put(use, next.name()));
      if (isUntold(next)) {
        untold.add(next.host().name());
      }
    }
  }

  private static boolean isUntold(VmState vm) {
    return vm.present() && !vm.observed().hasStorage();
  }

  /**
   * A VM that has only just stopped, or was never seen, may be using its disks. A shut-off VM on a
   * lost host will need them again.
   */
  static Set<Use> uses(VmState vm) {
    List<OpenFile> files = vm.observed().getStorage().getFilesList();
    if (!(vm.present() || vm.keepsPlace() || vm.stranded())
        || (files.isEmpty() && vm.diskServers().isEmpty() && vm.vm().store().isEmpty())) {
      return Set.of();
    }
    Set<Use> uses = uses(vm.diskServers(), files, vm.listed().store());
    uses.add(new Use(Kind.STORE, vm.vm().store()));
    vm.observed().getDisksList().forEach(disk -> uses.add(new Use(Kind.STORE, disk.getStore())));
    uses.remove(new Use(Kind.STORE, ""));
    return uses;
  }

  /**
   * A row names one store. That accounts for the files which are in no store's folder, unless it is
   * the store of some that are.
   */
  static Set<Use> uses(List<String> servers, List<OpenFile> files, String declared) {
    Set<Use> uses = new HashSet<>();
    servers.forEach(address -> uses.add(new Use(Kind.SERVER, address)));
    boolean spent = files.stream().anyMatch(file -> file.getStore().equals(declared));
    boolean unplaced = files.isEmpty() && declared.isEmpty();
    for (OpenFile file : files) {
      file.getEndpointsList().forEach(endpoint -> uses.add(new Use(Kind.ENDPOINT, endpoint)));
      String store = file.getStore();
      if (!store.isEmpty()) {
        uses.add(new Use(Kind.STORE, store));
      } else if (file.getTrace() != Trace.LOCAL && !spent && !declared.isEmpty()) {
        uses.add(new Use(Kind.DECLARED, declared));
        store = declared;
      }
      switch (file.getTrace()) {
        case HIDDEN -> uses.add(new Use(Kind.HIDDEN, store));
        case FAILED -> uses.add(new Use(Kind.FAILED, store));
        case UNTOLD, UNRECOGNIZED -> uses.add(new Use(Kind.UNTOLD, ""));
        case TRACED -> unplaced |= store.isEmpty();
        case LOCAL -> {}
      }
    }
    if (unplaced) {
      servers.forEach(address -> uses.add(new Use(Kind.UNPLACED, address)));
    }
    return uses;
  }

  /** It is lazy, since a store can serve every VM. */
  Stream<String> of(Kind kind, String name) {
    var use = new Use(kind, name);
    return Streams.concat(
            logged.get(use).stream(),
            listed.row(use).entrySet().stream()
                .filter(each -> !ledger.agent(each.getKey()).getOff())
                .flatMap(each -> each.getValue().stream())
                .sorted(),
            staying.of(use))
        .distinct();
  }

  /**
   * Whether a user that {@link #of} names is a shut-off VM that has no more need of its storage.
   *
   * @param drains those for which the storage is to lose power
   */
  boolean isGivenUp(String user, Set<Long> drains) {
    var shutOff = new ShutOffVms(ledger);
    if (staying.find(user) instanceof StayingUsers.Definition definition) {
      return shutOff.mayLoseStorage(
          definition.host(), definition.vm(), drains, staying.latest(definition));
    }
    return ledger.fleet().find(user) instanceof VmState vm
        && vm.stranded()
        && !vm.keepsPlace()
        && shutOff.isGivenUp(vm, drains)
        && !listedNow(user);
  }

  /** A guest of a stranded VM's name may have started elsewhere, and not be in the log yet. */
  private boolean listedNow(String vm) {
    return listed.rowMap().values().stream()
        .flatMap(byHost -> byHost.entrySet().stream())
        .anyMatch(each -> each.getValue().contains(vm) && !ledger.agent(each.getKey()).getOff());
  }

  /** Whether a guest uses a disk at this address, or is known to have used one. */
  boolean hasServed(String address) {
    return pastServers.contains(address);
  }

  /** The names that guests have a use of this kind for, in order. */
  Stream<String> names(Kind kind) {
    return Sets.union(Sets.union(logged.keySet(), listed.rowKeySet()), staying.uses()).stream()
        .filter(use -> use.kind == kind)
        .map(Use::name)
        .sorted();
  }

  /** The hosts of the VMs of whose storage the log has no word, in order. */
  Set<String> hostsOfUntold() {
    return untold.elementSet();
  }
}
