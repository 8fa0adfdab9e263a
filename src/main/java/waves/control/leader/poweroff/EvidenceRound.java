package waves.control.leader.poweroff;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.storage.DiskDependents;
import waves.control.leader.storage.Finding;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.PowerOff;
import waves.control.ledger.SafeRacks;
import waves.control.ledger.ShutOffVms;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.Listing;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Store;

/** Gathers the {@link Evidence} on hosts and stores at one moment, for one round of listings. */
public final class EvidenceRound {
  private static final int MOST_NAMED = 3;

  final SafeRacks racks;
  private final ShutOffVms shutOffVms;
  private final Ledger ledger;
  private final AgentRegistry registry;
  private final RackCheck check;
  private final Function<Host, Finding> cloud;
  private final long round;

  /** By the drains for which storage is to lose power, since each may have left VMs of its own. */
  private final Map<Set<Long>, DiskDependents.Testimony> testimonies = new HashMap<>();

  private final Supplier<Set<Long>> leavingDrains;

  /** For storage that no drain takes down. */
  private final DiskDependents.Testimony disks;

  private final Function<Host, Finding> outsiders;
  private final Function<Host, List<String>> offOutsiders;
  private final Map<HallRack, Boolean> vacantRacks = new HashMap<>();

  /** By host that could use any storage and has not been heard, that doubt. */
  private final Supplier<Map<String, Finding>> unheard;

  /** Some store or disk server has been found unused, on the word of every host's listing. */
  private boolean foundIdleStorage;

  /** By host, the stores that go down with it by one of its drains. */
  private final ListMultimap<String, Store> takenDown = ArrayListMultimap.create();

  /** The hosts that are out with their whole rack. */
  private final Set<String> outByRack = new HashSet<>();

  /** Those of them that are out for their rack's sake, and not only for their whole hall's. */
  private final Set<String> outByOneRack = new HashSet<>();

  EvidenceRound(
      Ledger ledger,
      AgentRegistry registry,
      RackCheck check,
      Function<Host, Finding> cloud,
      long round) {
    this.ledger = ledger;
    this.registry = registry;
    this.check = check;
    this.cloud = cloud;
    this.round = round;
    racks = new SafeRacks(ledger);
    shutOffVms = new ShutOffVms(ledger);
    leavingDrains = Suppliers.memoize(shutOffVms::leavingDrains);
    disks = testimony(Set.of());
    outsiders = check.outsiders(round);
    offOutsiders = check.offOutsiders();
    unheard = Suppliers.memoize(() -> check.unheardUsers(round));
    ledger.fleet().hostDrains().all().forEach(this::note);
  }

  private DiskDependents.Testimony testimony(Set<Long> drains) {
    return testimonies.computeIfAbsent(drains, registry.dependents::testify);
  }

  /** For the storage that goes down with a host that drains have out. */
  private DiskDependents.Testimony forItsDrains(String host) {
    return testimony(
        ledger.fleet().hostDrains().havingOut(host).stream()
            .map(Request::getId)
            .filter(leavingDrains.get()::contains)
            .collect(toSet()));
  }

  /** A store that stands beside none of the hosts that are out counts against them all. */
  private void note(Request drain) {
    Fleet fleet = ledger.fleet();
    Scope asked = drain.getSubject();
    int atOnce = NamedRequests.atOnce(drain);
    Set<String> withRack =
        new HashSet<>(drain.getOutCount() == 0 ? List.of() : drain.getWithRackList());
    if (atOnce == 0 && (asked.getRacksCount() > 0 || asked.getHostsCount() == 0)) {
      withRack.addAll(drain.getOutList());
    }
    outByRack.addAll(withRack);
    if (asked.getHostsCount() + asked.getRacksCount() + atOnce > 0) {
      outByOneRack.addAll(withRack);
    }
    for (Store store : fleet.site().stores()) {
      if (ledger.diskRules().drained().containsEntry(drain.getId(), store.name())) {
        List<String> beside =
            drain.getOutList().stream()
                .filter(name ->
                    fleet.findHost(name) instanceof Host host
                        && store.standsIn(host.hall(), host.rack()))
                .toList();
        (beside.isEmpty() ? drain.getOutList() : beside)
            .forEach(host -> takenDown.put(host, store));
      }
    }
  }

  /**
   * By name, on the hosts that drains have out, and on those of the hall that is being emptied of
   * which there is more to say than that they hold VMs.
   */
  public Map<String, Evidence> ofHosts() {
    Fleet fleet = ledger.fleet();
    Map<String, Evidence> all = new HashMap<>();
    for (Host host : fleet.racksToEmpty().values()) {
      if (fleet.residents(host.name()).isEmpty() || mayServeDisks(host)) {
        all.put(host.name(), of(host));
      }
    }
    ledger.controls().emptied().forEach(name -> all.computeIfAbsent(name, this::of));
    return all;
  }

  private boolean mayServeDisks(Host host) {
    for (Store store : ledger.fleet().site().stores()) {
      if (store.standsIn(host.hall(), host.rack())) {
        return true;
      }
    }
    return disks.ofHost(host.name()).kind() == Finding.Kind.OCCUPIED;
  }

  /** On the stores of the hall that is being emptied. */
  public Map<Store, Finding> ofStores() {
    Fleet fleet = ledger.fleet();
    String hall = fleet.site().evacuation().from();
    return Maps.toMap(
        Iterables.filter(fleet.site().stores(), store -> store.hall().equals(hall)),
        store ->
            fleet.files().hostsOf(hall).stream().map(HallRack::of).allMatch(this::isVacant)
                ? unlessUnheard(ofStore(store, disks), _ -> false)
                : ofStore(store, disks));
  }

  /** Whether any finding rests on no guest anywhere using some store or disk server. */
  boolean findsIdleStorage() {
    var _ = ofHosts();
    var _ = ofStores();
    return foundIdleStorage;
  }

  /**
   * Storage is unused only if every host that could use it has said so. Any other may have started
   * a guest, or plugged a disk in, since its last listing.
   */
  private Finding unlessUnheard(Finding storage, Predicate<String> isExcused) {
    if (!storage.isClear()) {
      return storage;
    }
    Finding doubt =
        Maps.filterKeys(unheard.get(), host -> !isExcused.test(host)).values().stream()
            .findFirst()
            .orElse(Finding.CLEAR);
    foundIdleStorage |= doubt.isClear();
    return doubt;
  }

  /**
   * What a drained host, and the stores that go down with it, serve. The hosts that its drains have
   * already emptied are excused from answering, since the operator is taking them down too.
   */
  private Finding forDrains(Finding own, String host) {
    Finding all =
        takenDown.get(host).stream().map(forItsDrains(host)::ofStore).reduce(own, Finding::and);
    if (!takenDown.containsKey(host) && !disks.acceptsDisks(host)) {
      return all;
    }
    return unlessUnheard(
        all.and(forItsDrains(host).behindRelays()),
        other ->
            other.equals(host)
                || ledger.fleet().hostDrains().all().stream()
                    .anyMatch(drain ->
                        drain.getOutList().containsAll(List.of(host, other))
                            && drain.getEmptiedList().contains(other)));
  }

  private boolean isVacant(HallRack rack) {
    return vacantRacks.computeIfAbsent(rack, check::isVacant);
  }

  private Finding ofStore(Store store, DiskDependents.Testimony testimony) {
    return testimony.ofStore(store).and(awaitedDisks(store));
  }

  /** Reserves a store that an open drain or evacuation may send disks to. */
  private Finding awaitedDisks(Store store) {
    return ledger.diskRules().filled().get(store.name()) instanceof String drain
        ? new Finding(
            Finding.Kind.RESERVED,
            "drain %s may send disks to store %s".formatted(drain, store.name()))
        : Finding.CLEAR;
  }

  /** The log has no VMs on a host that files have dropped, so its listing says all. */
  private Evidence of(String name) {
    if (ledger.fleet().findHost(name) instanceof Host host) {
      return of(host);
    }
    Finding proof = check.proof(name, round);
    Listing listing = registry.currentListing(name);
    if (listing == null ? !ledger.agent(name).getOff() : ListingCheck.holdsGuest(listing)) {
      proof =
          Finding.unknown(
              "the inventory no longer has %s, which %s; put it back, say that it is off with `%s`, or give it up with `%s`"
                  .formatted(
                      name,
                      listing == null ? "does not answer" : "holds guests",
                      Shell.option("waves resolve --host-off", name),
                      Shell.option("waves drain --skip", name)));
    }
    Finding served = forDrains(forItsDrains(name).ofHost(name), name);
    return new Evidence(
        proof, Finding.CLEAR, Finding.CLEAR, served, served, shutOff(name), false, List.of());
  }

  private Finding shutOff(String host) {
    List<String> vms = shutOffVms.notLeft(host, registry.currentListing(host));
    return vms.isEmpty()
        ? check.leftInDoubt(host)
        : Finding.occupied(
            "%s holds shut-off VMs: %s%s. They stay because %s. To leave them there, run `%s`"
                .formatted(
                    host,
                    String.join(", ", Iterables.limit(vms, MOST_NAMED)),
                    vms.size() > MOST_NAMED
                        ? " and %,d more".formatted(vms.size() - MOST_NAMED)
                        : "",
                    registry.whyItStays(host, vms.getFirst()),
                    Shell.option("waves leave --host", host)));
  }

  private Evidence of(Host host) {
    String name = host.name();
    boolean vacant = ledger.fleet().residents(name).isEmpty();
    boolean drained = vacant && ledger.controls().emptied().contains(name);
    boolean inVacantRack =
        vacant && ledger.fleet().isToPowerOff(host.hall()) && isVacant(HallRack.of(host));
    DiskDependents.Testimony drainDisks = forItsDrains(name);
    DiskDependents.Testimony rackDisks = shutOffVms.isEvacuated(host) ? disks : drainDisks;
    Finding awaited = Finding.CLEAR;
    for (Store store : ledger.fleet().site().stores()) {
      awaited = disks.isServerOf(name, store) ? awaited.and(awaitedDisks(store)) : awaited;
    }
    Finding ofRack = rackDisks.ofHost(name).and(awaited);
    Finding ofDrain = drainDisks.ofHost(name).and(awaited);
    boolean hasStorage = inVacantRack && disks.acceptsDisks(name);
    for (Store store : ledger.fleet().site().stores()) {
      if (store.standsIn(host.hall(), host.rack())) {
        hasStorage |= inVacantRack;
        ofRack = ofRack.and(ofStore(store, rackDisks));
        ofDrain = ledger.agent(name).getOff() ? ofDrain : ofDrain.and(drainDisks.beside(store));
      }
    }
    if (inVacantRack
        && ledger.fleet().files().isBeingEmptied(name)
        && ledger.diskRules().exposedRacks().get(host.rack()) instanceof String store) {
      ofRack =
          ofRack.and(
              new Finding(
                  Finding.Kind.RESERVED,
                  "store %s is the moves_to of another, and may yet get disks; evacuate this rack too, or change that in site.yaml"
                      .formatted(store)));
    }
    if (outByRack.contains(name)) {
      ofDrain =
          ofDrain.and(
              outByOneRack.contains(name)
                  ? drainDisks.inAnyRack(host.hall())
                  : drainDisks.inAnyHall());
    }
    Finding shutOff = vacant ? shutOff(name) : Finding.CLEAR;
    ofRack = ofRack.and(rackDisks.anywhere()).and(rackDisks.inAnyRack(host.hall()));
    return new Evidence(
        drained || inVacantRack ? check.proof(name, round) : Finding.CLEAR,
        vacant ? cloud.apply(host) : Finding.CLEAR,
        inVacantRack || outByRack.contains(name) ? outsiders.apply(host) : Finding.CLEAR,
        hasStorage ? unlessUnheard(ofRack, name::equals) : ofRack,
        drained ? forDrains(ofDrain, name) : Finding.CLEAR,
        shutOff,
        !shutOff.isClear() && shutOffVms.rackLeavesAll(host),
        vacant ? offOutsiders.apply(host) : List.of());
  }

  PowerOff.Verdict forRack(Host host) {
    return of(host).forRack(guestsOf(host));
  }

  PowerOff.Verdict forDrain(String name, Request drain) {
    PowerOff.Verdict guests =
        ledger.fleet().findHost(name) instanceof Host host ? guestsOf(host) : Evidence.NO_VMS;
    return of(name).forDrain(guests, drain);
  }

  private PowerOff.Verdict guestsOf(Host host) {
    String name = host.name();
    return racks.judge(
        host,
        PowerOff.Sight.of(
            ledger.agent(name),
            registry.reachable(name),
            registry.awaits(name),
            registry.currentListing(name),
            ""));
  }
}
