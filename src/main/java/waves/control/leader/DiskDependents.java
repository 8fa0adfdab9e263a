package waves.control.leader;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.SiteIndex;
import waves.control.ledger.VmState;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.site.Host;
import waves.site.Store;

/**
 * Which guests would lose a disk if a host that is being emptied lost its power. The log has each
 * VM's store and its disks' servers, so a guest counts while its own host is silent. Only the
 * leader knows of strays' disks, and a failover forgets those until their hosts list them again.
 */
final class DiskDependents {
  private static final int MOST_NAMED = 3;

  private final Ledger ledger;

  /** By host, its last listing that was answered. */
  private final Map<String, Listing> listings = new HashMap<>();

  /** By address and host, the guests that those listings have with a disk there. */
  private final Table<String, String, List<String>> listed = HashBasedTable.create();

  /** By host, its guests whose disks it could not trace. */
  private final Map<String, List<String>> untraced = new TreeMap<>();

  /** By address, every VM that the log may have with a disk there. */
  private final SetMultimap<String, String> logged = LinkedHashMultimap.create();

  private final ListMultimap<String, String> vmsByStore = ArrayListMultimap.create();
  private @Nullable SiteIndex indexed;

  DiskDependents(Ledger ledger) {
    this.ledger = ledger;
  }

  void listed(String host, Listing listing) {
    if (!listing.getAnswered()) {
      return;
    }
    if (listings.put(host, listing) instanceof Listing earlier) {
      for (Guest guest : earlier.getGuestsList()) {
        guest.getDiskServersList().forEach(address -> listed.remove(address, host));
      }
    }
    untraced.remove(host);
    for (Guest guest : listing.getGuestsList()) {
      for (String address : guest.getDiskServersList()) {
        listed.row(address).computeIfAbsent(host, _ -> new ArrayList<>()).add(guest.getVm());
        logged.put(address, guest.getVm());
      }
      if (guest.getDiskServersUnknown()) {
        untraced.computeIfAbsent(host, _ -> new ArrayList<>()).add(guest.getVm());
      }
    }
  }

  /** By host, whose disks it or a store in its rack serves. The ledger must have an inventory. */
  Map<String, String> serving() {
    return serving(_ -> true);
  }

  private Map<String, String> serving(Predicate<String> counts) {
    Fleet fleet = ledger.fleet();
    index(fleet);
    Map<String, String> reasons = new HashMap<>();
    if (logged.isEmpty() && vmsByStore.isEmpty()) {
      return reasons;
    }
    Map<Store, String> stores = storesInUse(counts);
    for (Host host : fleet.racksToEmpty().values()) {
      stores.forEach((store, served) -> {
        if (store.standsIn(host.hall(), host.rack())) {
          reasons.putIfAbsent(host.name(), served);
        }
      });
      if (servedBy(host.name(), counts) instanceof String served) {
        reasons.put(host.name(), served);
      }
    }
    return reasons;
  }

  /** What the hall will still serve once it is emptied, and disks have gone with their VMs. */
  List<String> servedAfterwards() {
    return serving(vm -> !takesItsDisks(vm)).values().stream().distinct().sorted().toList();
  }

  /** A guest with several servers may have a disk on one that is not its store's. */
  private boolean takesItsDisks(String name) {
    String hall = ledger.fleet().site().evacuation().from();
    Map<String, Store> stores = ledger.diskRules().stores();
    return ledger.fleet().find(name) instanceof VmState vm
        && vm.host().hall().equals(hall)
        && !vm.excluded()
        && vm.diskServers().size() <= 1
        && stores.get(vm.vm().store()) instanceof Store from
        && from.hall().equals(hall)
        && stores.get(from.movesTo()) instanceof Store to
        && !to.hall().equals(hall);
  }

  /**
   * By vacant host that a drain has out, why guests may lose disks if it goes down. A store in its
   * rack counts if the drain takes that down too, or for disks that no agent can trace.
   */
  Map<String, String> atRisk() {
    Fleet fleet = ledger.fleet();
    index(fleet);
    Map<String, String> reasons = new HashMap<>();
    Map<List<String>, Optional<String>> doubts = new HashMap<>();
    Supplier<Map<Store, String>> stores = Suppliers.memoize(() -> storesInUse(_ -> true));
    for (String name : ledger.controls().emptied()) {
      if (fleet.findHost(name) instanceof Host host
          && fleet.residents(name).isEmpty()
          && !isOff(name)) {
        List<String> beside =
            fleet.site().stores().stream()
                .filter(store -> store.standsIn(host.hall(), host.rack()))
                .map(Store::name)
                .toList();
        Optional.ofNullable(servedBy(name, _ -> true))
            .or(() ->
                stores.get().entrySet().stream()
                    .filter(each -> fleet.takesDown(host, each.getKey()))
                    .map(Map.Entry::getValue)
                    .findFirst())
            .or(() -> doubts.computeIfAbsent(beside, _ -> Optional.ofNullable(doubt(beside))))
            .ifPresent(reason -> reasons.put(name, reason));
      }
    }
    return reasons;
  }

  private Map<Store, String> storesInUse(Predicate<String> counts) {
    Map<Store, String> reasons = new LinkedHashMap<>();
    for (Store store : ledger.fleet().site().stores()) {
      String users = names(vmsByStore.get(store.name()).stream().filter(counts.and(this::mayRun)));
      if (!users.isEmpty()) {
        reasons.put(store, "store %s serves the disks of %s".formatted(store.name(), users));
      }
    }
    return reasons;
  }

  private @Nullable String servedBy(String host, Predicate<String> counts) {
    if (!(listings.get(host) instanceof Listing own) || isOff(host)) {
      return null;
    }
    String users = names(own.getServesAtList().stream().flatMap(this::usersOf).filter(counts));
    return users.isEmpty() ? null : "%s serves the disks of %s".formatted(host, users);
  }

  /** Why any rack may be serving a guest, or null. */
  @Nullable String doubt() {
    return doubt(List.of());
  }

  /** Of the VMs that have no store, or one of these. */
  private @Nullable String doubt(List<String> stores) {
    Predicate<String> counts = vm -> storeOf(vm).isEmpty() || stores.contains(storeOf(vm));
    for (var each : untraced.entrySet()) {
      for (String vm : isOff(each.getKey()) ? List.<String>of() : each.getValue()) {
        if (counts.test(vm)) {
          return "%s cannot tell where the disks of %s are served from; mend its storage%s"
              .formatted(
                  each.getKey(),
                  vm,
                  stores.isEmpty() ? ", or give that VM a store in vms.csv" : "");
        }
      }
    }
    index(ledger.fleet());
    String hidden = names(usersOf(Store.ANYWHERE).filter(counts));
    return hidden.isEmpty()
        ? null
        : "no agent can tell which machines serve the disks of %s%s"
            .formatted(hidden, stores.isEmpty() ? "; give each a store in vms.csv" : "");
  }

  private String storeOf(String vm) {
    return ledger.fleet().find(vm) instanceof VmState known ? known.vm().store() : "";
  }

  private void index(Fleet fleet) {
    if (fleet.files().equals(indexed)) {
      return;
    }
    indexed = fleet.files();
    logged.clear();
    vmsByStore.clear();
    listed
        .rowMap()
        .forEach((address, row) -> row.values().forEach(vms -> logged.putAll(address, vms)));
    for (VmState vm : fleet.all()) {
      vm.diskServers().forEach(address -> logged.put(address, vm.name()));
      if (!vm.vm().store().isEmpty()) {
        vmsByStore.put(vm.vm().store(), vm.name());
      }
    }
  }

  private Stream<String> usersOf(String address) {
    return Stream.concat(
        logged.get(address).stream()
            .filter(vm -> mayRun(vm) && ledger.fleet().get(vm).diskServers().contains(address)),
        listed.row(address).entrySet().stream()
            .filter(each -> !isOff(each.getKey()))
            .flatMap(each -> each.getValue().stream()));
  }

  /** One that has only just stopped, or was never seen, may be using its disks. */
  private boolean mayRun(String vm) {
    return ledger.fleet().find(vm) instanceof VmState known
        && (known.present() || known.keepsPlace());
  }

  private boolean isOff(String host) {
    return ledger.agent(host).getOff();
  }

  /** It reads only as many as it names, since a store can serve every VM. */
  private static String names(Stream<String> vms) {
    List<String> first = vms.distinct().limit(MOST_NAMED + 1).toList();
    return first.size() > MOST_NAMED
        ? String.join(", ", first.subList(0, MOST_NAMED)) + " and others"
        : String.join(", ", first);
  }
}
