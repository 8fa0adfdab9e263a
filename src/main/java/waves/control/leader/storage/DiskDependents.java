package waves.control.leader.storage;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.storage.StorageUsers.Kind;
import waves.control.ledger.Ledger;
import waves.control.ledger.ShutOffVms;
import waves.control.ledger.StorageCensus;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.control.proto.OpenFile.Trace;
import waves.control.proto.Transfer;
import waves.site.Addresses;
import waves.site.Endpoints;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Store;

/**
 * The witness of the disks: whether a guest would lose a file that it has open, if a host or a
 * store lost its power. A guest counts wherever it runs, and while its own host is silent.
 */
public final class DiskDependents {
  private static final int MOST_NAMED = 3;

  private final Ledger ledger;
  private final StorageUsers users;
  private final Forwards forwards;

  /** By host, its last listing that was answered, while its agent is connected. */
  private final Map<String, Listing> listings = new HashMap<>();

  /** By host, that listing until the log is seen to have all that it says. */
  private final Map<String, Listing> unlogged = new LinkedHashMap<>();

  /** The addresses of the hosts of {@link #listings}. A silent host's may have floated away. */
  private final Multiset<String> hostAddresses = HashMultiset.create();

  /** The addresses of those among them whose agents say which servers they have traced. */
  private final Multiset<String> tracingAddresses = HashMultiset.create();

  private final Multiset<String> tracedEndpoints = HashMultiset.create();

  public DiskDependents(Ledger ledger) {
    this.ledger = ledger;
    users = new StorageUsers(ledger);
    forwards = new Forwards(ledger);
  }

  public void listed(String host, Listing listing) {
    if (listing.getAnswered()) {
      forgetAddresses(listings.put(host, listing));
      hostAddresses.addAll(listing.getServesAtList());
      if (listing.hasOwnServers()) {
        tracingAddresses.addAll(listing.getServesAtList());
        tracedEndpoints.addAll(listing.getOwnServers().getTracedList());
      }
      unlogged.put(host, listing);
      users.listed(host, listing);
      forwards.listed(host, listing);
    } else {
      forwards.doubt(host);
    }
  }

  /** The listing has been held against the log, which lacks some of it or nothing. */
  public void compared(String host, Listing listing, boolean logged) {
    if (!logged) {
      listed(host, listing);
    } else if (unlogged.remove(host) != null) {
      users.useLog(host);
    }
  }

  public void disconnected(String host) {
    forgetAddresses(listings.remove(host));
    forwards.disconnected(host);
    if (unlogged.get(host) instanceof Listing last && !StorageCensus.hasNews(ledger, host, last)) {
      compared(host, last, true);
    }
  }

  private void forgetAddresses(@Nullable Listing old) {
    if (old != null) {
      old.getServesAtList().forEach(hostAddresses::remove);
    }
    if (old != null && old.hasOwnServers()) {
      old.getServesAtList().forEach(tracingAddresses::remove);
      old.getOwnServers().getTracedList().forEach(tracedEndpoints::remove);
    }
  }

  /**
   * What it says now. The ledger must have an inventory.
   *
   * @param drains those for which the storage in question is to lose power
   */
  public Testimony testify(Set<Long> drains) {
    return new Testimony(user -> !users.isGivenUp(user, drains), drains);
  }

  /** What the hall will still serve once it is emptied, and disks have gone with their VMs. */
  public List<String> servedAfterwards() {
    var later =
        new Testimony(user -> !takesItsDisks(user) && !users.isGivenUp(user, Set.of()), Set.of());
    String hall = ledger.fleet().site().evacuation().from();
    Stream<Finding> served =
        Stream.concat(
                ledger.fleet().racksToEmpty().values().stream()
                    .map(host -> later.servedBy(host.name())),
                ledger.fleet().site().stores().stream()
                    .filter(store -> store.hall().equals(hall))
                    .map(later::ofStore))
            .filter(finding -> finding.kind() == Finding.Kind.OCCUPIED);
    return Streams.concat(
            served,
            clashes().values().stream().map(Finding::occupied),
            hall.isEmpty() ? Stream.of() : Stream.of(later.inAnyRack(hall)))
        .filter(finding -> !finding.isClear())
        .map(Finding::reason)
        .sorted()
        .toList();
  }

  /** The guests with two disks that would leave the hall's stores for one place. */
  public Map<String, String> clashes() {
    Map<String, String> found = new TreeMap<>();
    if (!ledger.hasInventory()) {
      return found;
    }
    String hall = ledger.fleet().site().evacuation().from();
    Map<String, Store> stores = ledger.diskRules().stores();
    for (Listing listing : stores.size() > 2 ? listings.values() : List.<Listing>of()) {
      for (Guest guest : listing.getGuestsList()) {
        Set<List<String>> places = new HashSet<>();
        for (GuestDisk disk : guest.getDisksList()) {
          if (stores.get(disk.getStore()) instanceof Store store
              && store.hall().equals(hall)
              && !store.movesTo().isEmpty()
              && !disk.getPathInFolder().isEmpty()
              && !disk.getMayBeRenamed()
              && !places.add(List.of(store.movesTo(), disk.getPathInFolder()))) {
            found.put(
                guest.getVm(),
                "two disks of %s would both be %s on store %s; rename one, or give their stores different moves_to"
                    .formatted(guest.getVm(), disk.getPathInFolder(), store.movesTo()));
          }
        }
      }
    }
    return found;
  }

  private boolean takesItsDisks(String name) {
    String hall = ledger.fleet().site().evacuation().from();
    Map<String, Store> stores = ledger.diskRules().stores();
    return ledger.fleet().find(name) instanceof VmState vm
        && vm.host().hall().equals(hall)
        && !vm.excluded()
        && !vm.stranded()
        && usesOnlyItsStore(vm)
        && StayingFiles.storesOf(ledger, vm).noneMatch(store -> store.hall().equals(hall))
        && stores.get(vm.vm().store()) instanceof Store from
        && from.hall().equals(hall)
        && stores.get(from.movesTo()) instanceof Store to
        && !to.hall().equals(hall);
  }

  /**
   * A guest with several servers may have a disk on one that is not its store's, unless its agent
   * has placed every file. A Ceph cluster alone counts as several servers.
   */
  private static boolean usesOnlyItsStore(VmState vm) {
    List<OpenFile> files = vm.observed().getStorage().getFilesList();
    return vm.diskServers().size() <= 1
        || (!files.isEmpty()
            && files.stream()
                .allMatch(file ->
                    file.getTrace() == Trace.LOCAL || file.getStore().equals(vm.vm().store())));
  }

  private List<String> servesAt(String host) {
    return listings.getOrDefault(host, Listing.getDefaultInstance()).getServesAtList();
  }

  private static Stream<String> addresses(Store store) {
    return store.addresses().stream().flatMap(typed -> Addresses.ofServer(typed).stream());
  }

  /** The guests that dial this address, or a host that forwards to it. */
  private Stream<String> usersAt(String address) {
    return Stream.concat(
        users.of(Kind.SERVER, address),
        forwards.leadingTo(address).stream().flatMap(this::dialling));
  }

  private Stream<String> dialling(String endpoint) {
    return users.of(Endpoints.hasPort(endpoint) ? Kind.ENDPOINT : Kind.SERVER, endpoint);
  }

  /** Those of them with a file that no store accounts for. */
  private Stream<String> unplacedAt(String address) {
    return Stream.concat(
        users.of(Kind.UNPLACED, address),
        forwards.leadingTo(address).stream().flatMap(this::unplacedDialling));
  }

  private Stream<String> unplacedDialling(String endpoint) {
    return dialling(endpoint)
        .filter(users.of(Kind.UNPLACED, Endpoints.address(endpoint)).collect(toSet())::contains);
  }

  private static boolean isUntraced(String address) {
    return address.equals(Store.BEHIND_LOCAL) || address.equals(Store.ANYWHERE);
  }

  /** The findings of one moment, about the guests that count. */
  public final class Testimony {
    private final Predicate<String> counts;
    private final Map<Store, Finding> ofStores = new HashMap<>();
    private final Map<Store, Finding> besideStores = new HashMap<>();

    private final Map<String, Finding> inHalls = new HashMap<>();
    private final Supplier<Finding> unplaced =
        Suppliers.memoize(() -> unplacedServer().and(untracedServer()));
    private final Supplier<Finding> behindRelays =
        Suppliers.memoize(() -> unplaced(Store.BEHIND_LOCAL, false).and(untracedServer()));
    private final Supplier<Set<String>> loggedAddresses =
        Suppliers.memoize(() ->
            ledger.agents().stream()
                .flatMap(agent -> agent.getServesAtList().stream())
                .collect(toSet()));
    private final Supplier<Predicate<String>> isNobodys = Suppliers.memoize(this::nobodysAddresses);

    /** Of the guests that any machine may be serving. */
    private final Finding anywhere;

    /** Of those that any store may be serving, or any host that has an address. */
    private final Finding untold;

    /** Of those among them whose agents follow no proxy, and list only some of their files. */
    private final Finding ofOldAgents;

    /** Of the cloud's servers whose disks no agent has seen. Any store may be serving those. */
    private final Supplier<Finding> neverDefined;

    private Testimony(Predicate<String> counts, Set<Long> drains) {
      this.counts = counts;
      neverDefined = Suppliers.memoize(() -> neverDefined(drains));
      users.followLedger();
      forwards.followLedger();
      anywhere =
          untraced(
              Stream.concat(unlistedStores(Kind.FAILED), unlistedStores(Kind.HIDDEN)),
              "; say in vms.csv which store holds those that are in no store's folder");
      ofOldAgents =
          naming(
              users.of(Kind.UNTOLD, ""),
              vms ->
                  Finding.unknown(
                      "the agents of %s are too old to tell what serves their disks; upgrade them"
                          .formatted(vms)));
      untold =
          ofOldAgents
              .and(unlistedGuests())
              .and(undescribed())
              .and(unheardForwarder())
              .and(unsureForwarder());
    }

    private Finding undescribed() {
      return naming(
          users.of(Kind.UNDESCRIBED, ""),
          vms ->
              Finding.unknown(
                  "no agent has said what serves the disks of %s; upgrade the agent there, or give those disks up with `waves leave`"
                      .formatted(vms)));
    }

    private Finding neverDefined(Set<Long> drains) {
      return new ShutOffVms(ledger)
          .neverDefined(drains)
          .findFirst()
          .map(server ->
              Finding.unknown(
                  "the control plane has %s on %s, where it has no definition, so no agent can say what serves its disks; start or delete it, or give those disks up with `%s`"
                      .formatted(
                          server.getKey(),
                          server.getValue(),
                          Shell.command("waves leave", server.getKey()))))
          .orElse(Finding.CLEAR);
    }

    /** The cloud's servers are looked through only for storage that is otherwise unused. */
    private Finding unlessNeverDefined(Finding storage) {
      return storage.isClear() ? neverDefined.get() : storage;
    }

    public Finding anywhere() {
      return anywhere;
    }

    /** Of the servers that could stand in any hall. */
    public Finding inAnyHall() {
      return unplaced.get().and(ofOldAgents);
    }

    /** Of the servers that cannot be followed, behind which any disk server may stand. */
    public Finding behindRelays() {
      return behindRelays.get();
    }

    /**
     * Of the servers that could stand in any hall, and of the stores that could stand in any rack
     * of this hall.
     */
    public Finding inAnyRack(String hall) {
      return inHalls.computeIfAbsent(hall, _ -> misplacedStore(hall).and(inAnyHall()));
    }

    private Finding misplacedStore(String hall) {
      Supplier<Set<String>> racks =
          Suppliers.memoize(
              () -> ledger.fleet().files().hostsOf(hall).stream().map(Host::rack).collect(toSet()));
      return ledger.fleet().site().stores().stream()
          .filter(store -> store.hall().equals(hall))
          .flatMap(store ->
              store
                  .unmatchedRacks(rack -> racks.get().contains(rack))
                  .filter(_ -> !ofStore(store).isClear())
                  .map(rack ->
                      Finding.unknown(
                          "store %s is in use, and may stand in any rack, since its rack %s has no host; correct that in site.yaml, or name it in own_racks"
                              .formatted(store.name(), rack))))
          .findFirst()
          .orElse(Finding.CLEAR);
    }

    /** A host that the inventory lacks does not say where its address is. */
    private Predicate<String> nobodysAddresses() {
      Set<String> ofStores =
          ledger.fleet().site().stores().stream()
              .flatMap(DiskDependents::addresses)
              .collect(toSet());
      Multiset<String> ofOutsiders = HashMultiset.create();
      ledger.outsiders().forEach(agent -> ofOutsiders.addAll(servesAt(agent.getHost())));
      return address ->
          !ofStores.contains(address) && hostAddresses.count(address) == ofOutsiders.count(address);
    }

    /** A server that nobody claims may be a proxy on a host that this leader has yet to hear. */
    private Finding unheardForwarder() {
      Stream<String> guests =
          Stream.concat(
                  users.names(Kind.ENDPOINT).map(Endpoints::address),
                  forwards.addresses().stream().filter(address -> !isUntraced(address)))
              .filter(address -> isNobodys.get().test(address))
              .flatMap(DiskDependents.this::unplacedAt);
      return naming(
          guests,
          vms ->
              awaiting(
                  ledger.fleet().site().hosts().stream()
                      .map(Host::name)
                      .filter(host -> !forwards.hasHeard(host)),
                  "whether it forwards the disks of " + vms));
    }

    private Finding unsureForwarder() {
      return forwards.unsure().stream()
          .map(host ->
              naming(
                  servesAt(host).stream().flatMap(DiskDependents.this::usersAt),
                  vms ->
                      Finding.unknown(
                          "the agent of %s cannot tell whether it forwards the disks of %s; see that it is upgraded, that `ss` works there, and that no mount or hypervisor hangs"
                              .formatted(host, vms))))
          .reduce(Finding.CLEAR, Finding::and);
    }

    private Finding unplacedServer() {
      boolean storesHaveAddresses =
          ledger.fleet().site().stores().stream().anyMatch(store -> !store.addresses().isEmpty());
      return Stream.concat(
              users.names(Kind.SERVER).filter(address -> !address.equals(Store.ANYWHERE)),
              forwards.addresses().stream())
          .distinct()
          .filter(isNobodys.get())
          .filter(address -> !forwards.namesMachinesOf(address))
          .map(address -> unplaced(address, storesHaveAddresses))
          .reduce(Finding.CLEAR, Finding::and);
    }

    /**
     * A host that is dialled at a port where its agent has found no server may pass the connection
     * on, by NAT or by a proxy that has closed its listener.
     */
    private Finding untracedServer() {
      SetMultimap<String, String> fronts = forwards.byDialledEndpoint();
      return Stream.concat(users.names(Kind.ENDPOINT), fronts.keySet().stream())
          .filter(endpoint -> tracingAddresses.contains(Endpoints.address(endpoint)))
          .filter(endpoint -> !tracedEndpoints.contains(endpoint))
          .map(endpoint ->
              naming(
                  Stream.concat(Stream.of(endpoint), fronts.get(endpoint).stream())
                      .flatMap(DiskDependents.this::unplacedDialling),
                  vms ->
                      Finding.unknown(
                          "the disks of %s are reached through %s, where that host's agent finds no server, so they may be in any rack; say in vms.csv which store holds them"
                              .formatted(vms, endpoint.replace("#", " port ")))))
          .reduce(Finding.CLEAR, Finding::and);
    }

    private Finding unplaced(String address, boolean storesHaveAddresses) {
      if (isUntraced(address)) {
        return naming(
            unplacedAt(address),
            vms ->
                Finding.unknown(
                    "the agents cannot see what is behind the disk servers of %s, and it may stand in any rack; say in vms.csv which store holds those disks"
                        .formatted(vms)));
      }
      if (address.startsWith(Store.CEPH)) {
        return naming(
            unplacedAt(address),
            vms ->
                Finding.unknown(
                    "no agent lists the machines of the Ceph cluster %s, which serves the disks of %s; start the agents of their hosts, or say in vms.csv which store holds those disks"
                        .formatted(address.substring(Store.CEPH.length()), vms)));
      }
      // A row's store that states its addresses accounts for no other.
      Stream<String> strayed =
          storesHaveAddresses
              ? users.of(Kind.SERVER, address).filter(this::hasOnlyAStoreWithAddresses)
              : Stream.of();
      return naming(
          Stream.concat(unplacedAt(address), strayed),
          vms ->
              Finding.unknown(
                  "%s serves the disks of %s, and may stand in any rack; start its agent, or add it to the addresses of a store in site.yaml, and survey"
                      .formatted(address, vms)));
    }

    private boolean hasOnlyAStoreWithAddresses(String name) {
      return ledger.fleet().find(name) instanceof VmState vm
          && ledger.diskRules().stores().get(vm.listed().store()) instanceof Store store
          && !store.addresses().isEmpty()
          && vm.observed().getStorage().getFilesList().stream()
              .allMatch(file -> file.getStore().isEmpty());
    }

    /** Of the host alone, were the rest of its rack to keep its power. */
    public Finding ofHost(String host) {
      if (!(listings.get(host) instanceof Listing own)) {
        return ledger.agent(host).getOff() ? Finding.CLEAR : anywhere;
      } else if (!StorageCensus.tellsServers(own)) {
        return Finding.unknown(
            "the agent of %s is too old to tell whether it serves disks; upgrade it"
                .formatted(host));
      }
      if (own.getServesAtCount() == 0) {
        return anywhere;
      }
      Finding served = servedBy(host).and(anywhere).and(untold);
      return own.getOwnServers().getAcceptsDisks() ? unlessNeverDefined(served) : served;
    }

    /** Whether the host has one of the addresses that the files give this store. */
    public boolean isServerOf(String host, Store store) {
      return addresses(store).anyMatch(servesAt(host)::contains);
    }

    /** Whether a guest anywhere could begin to use a disk on this host, without telling it. */
    public boolean acceptsDisks(String host) {
      return listings.get(host) instanceof Listing own
          && (own.getOwnServers().getAcceptsDisks()
              || own.getServesAtList().stream().anyMatch(users::hasServed)
              || own.getOwnServers().getClientsList().stream().anyMatch(this::isOfAHost));
    }

    /** The log has the addresses of the hosts that are silent. */
    private boolean isOfAHost(String address) {
      return hostAddresses.contains(address) || loggedAddresses.get().contains(address);
    }

    private Finding servedBy(String host) {
      return naming(
          servesAt(host).stream().flatMap(DiskDependents.this::usersAt),
          vms -> Finding.occupied("%s serves the disks of %s".formatted(host, vms)));
    }

    /** Of each host in the store's racks, which may be one of the machines that make it up. */
    public Finding beside(Store store) {
      return besideStores.computeIfAbsent(store, _ -> untraced(Stream.of(store.name()), ""));
    }

    public Finding ofStore(Store store) {
      return ofStores.computeIfAbsent(
          store, _ -> unlessNeverDefined(judge(store.name(), addresses(store))));
    }

    private Finding judge(String store, Stream<String> addresses) {
      Stream<String> arriving =
          ledger.transfers().all().stream()
              .filter(copies -> copies.getMayHaveRun() && !copies.getEnded())
              .filter(copies ->
                  copies.getDisksList().stream().anyMatch(one -> one.getStore().equals(store)))
              .map(Transfer::getVm);
      return naming(
              Streams.concat(
                  users.of(Kind.STORE, store),
                  addresses.flatMap(DiskDependents.this::usersAt),
                  arriving),
              vms -> Finding.occupied("store %s serves the disks of %s".formatted(store, vms)))
          .and(
              mayServe(
                  store,
                  users.of(Kind.DECLARED, store),
                  "since some are in no store's folder; if it does not, correct their store in"
                      + " vms.csv"))
          .and(
              unlistedStores(Kind.STORE)
                  .map(other ->
                      mayServe(
                          store,
                          users.of(Kind.STORE, other),
                          "whose agents name a store %s that site.yaml lacks; add it, or correct their store="
                              .formatted(other)))
                  .reduce(Finding.CLEAR, Finding::and))
          .and(anywhere)
          .and(untold);
    }

    private Finding mayServe(String store, Stream<String> guests, String why) {
      return naming(
          guests,
          vms -> Finding.unknown("store %s may serve disks of %s, %s".formatted(store, vms, why)));
    }

    private Stream<String> unlistedStores(Kind kind) {
      return users.names(kind).filter(name -> !ledger.diskRules().stores().containsKey(name));
    }

    private Finding untraced(Stream<String> stores, String remedy) {
      return stores
          .map(store ->
              naming(
                      users.of(Kind.FAILED, store),
                      vms ->
                          Finding.unknown(
                              "the agents cannot tell where the disks of %s are served from; mend their storage%s"
                                  .formatted(vms, remedy.replace(";", ", or"))))
                  .and(
                      naming(
                          users.of(Kind.HIDDEN, store),
                          vms ->
                              Finding.unknown(
                                  "no agent can tell which machines serve the disks of "
                                      + vms
                                      + remedy))))
          .reduce(Finding.CLEAR, Finding::and);
    }

    private Finding unlistedGuests() {
      return awaiting(
          users.hostsOfUntold().stream().filter(host -> !listings.containsKey(host)),
          "what serves its guests' disks");
    }

    private Finding awaiting(Stream<String> hosts, String what) {
      return hosts
          .filter(host -> !ledger.agent(host).getOff())
          .findFirst()
          .map(host ->
              Finding.unknown(
                  "%s has yet to tell %s; start its agent, or say that it is off with `%s`"
                      .formatted(host, what, Shell.option("waves resolve --host-off", host))))
          .orElse(Finding.CLEAR);
    }

    /** Clear if there are no such guests. It reads only as many as it names. */
    private Finding naming(Stream<String> guests, Function<String, Finding> finding) {
      List<String> first = guests.filter(counts).distinct().limit(MOST_NAMED + 1).toList();
      if (first.isEmpty()) {
        return Finding.CLEAR;
      }
      return finding.apply(
          first.size() > MOST_NAMED
              ? String.join(", ", first.subList(0, MOST_NAMED)) + " and others"
              : String.join(", ", first));
    }
  }
}
