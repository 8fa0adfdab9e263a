package waves.scheduler;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.control.leader.LeaderView;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.planner.cost.Exclusives;
import waves.site.Dedicated;
import waves.site.Store;

/**
 * What a {@link FitCheck} needs of the leader's state. It is copied on the loop, so that the
 * answers can be compared on another thread.
 *
 * @param hosts by VM, the host that the ledger has it on
 * @param unsettled by VM, the hosts of its attempts and its booking, which may have a copy of it
 * @param copiedFrom by VM, the stores from which its disks would be copied
 * @param listings by host
 */
record FitFacts(
    Map<String, String> hosts,
    SetMultimap<String, String> unsettled,
    SetMultimap<String, String> copiedFrom,
    Map<String, Listing> listings) {

  /** Of these hosts and their guests. */
  static FitFacts of(LeaderView view, List<String> connected) {
    Ledger ledger = view.ledger();
    var facts =
        new FitFacts(
            new HashMap<>(), HashMultimap.create(), HashMultimap.create(), new HashMap<>());
    for (String host : connected) {
      for (String name : ledger.fleet().residents(host)) {
        facts.hosts.put(name, host);
        VmState vm = ledger.fleet().get(name);
        if (vm.host().managed() || vm.goal() != null) {
          ledger
              .diskRules()
              .copies(vm)
              .forEach(copy -> facts.copiedFrom.put(name, copy.getFromStore()));
        } else { // A survey comes before any goal, and looks ahead to the store's emptying.
          vm.observed().getDisksList().stream()
              .map(GuestDisk::getStore)
              .filter(own ->
                  ledger.diskRules().stores().get(own) instanceof Store store
                      && !store.movesTo().isEmpty())
              .forEach(store -> facts.copiedFrom.put(name, store));
        }
      }
      if (view.listing(host) instanceof Listing listing) {
        facts.listings.put(host, listing);
      }
    }
    facts.addUnsettled(ledger);
    return facts;
  }

  /** Adds the moves that are under way now. */
  void addUnsettled(Ledger ledger) {
    for (Attempt move : ledger.attempts().all()) {
      unsettled.putAll(move.getVm(), List.of(move.getSource(), move.getDestination()));
    }
    ledger.bookings().all().forEach(move -> unsettled.put(move.getVm(), move.getDestination()));
  }

  boolean runsOn(String vm, String host) {
    return host.equals(hosts.get(vm));
  }

  /** These claims, with the pinned CPUs, huge pages and NUMA memory that the hosts have listed. */
  Exclusives exclusives(Map<String, List<String>> claims) {
    Map<String, Dedicated> byHost = new TreeMap<>();
    listings.forEach((host, listing) -> byHost.put(host, Dedicated.of(listing.getDedicatedMap())));
    byHost.values().removeIf(Dedicated::isEmpty);
    boolean hugePages = byHost.values().stream().anyMatch(Dedicated::hasHugePages);
    Map<String, String> taken = new TreeMap<>();
    Set<String> used = new HashSet<>();
    listings.forEach((host, listing) -> {
      for (Guest guest : listing.getGuestsList()) {
        Dedicated own = Dedicated.of(guest.getDedicatedMap()).taken(hugePages);
        if (!own.isEmpty() && runsOn(guest.getVm(), host)) {
          taken.put(guest.getVm(), own.toString());
          used.addAll(own.amounts().keySet());
        }
      }
    });
    Map<String, String> offered = new TreeMap<>();
    byHost.forEach((host, all) -> offered.put(host, all.offered(used, 0).toString()));
    offered.values().removeIf(String::isEmpty);
    return new Exclusives(claims, taken, offered);
  }
}
