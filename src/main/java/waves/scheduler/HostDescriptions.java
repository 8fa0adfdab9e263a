package waves.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import waves.control.leader.LeaderView;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.DiskFolder;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.GuestState;
import waves.control.proto.HostDescription;
import waves.control.proto.Listing;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.FoundHosts.FoundGuest;
import waves.scheduler.api.FoundHosts.FoundHost;
import waves.site.Dedicated;

/** What each connected agent has said of its machine. Its methods are for the loop. */
final class HostDescriptions {
  private final Map<String, HostDescription> byHost = new HashMap<>();

  void heard(String host, HostDescription description) {
    byHost.put(host, description);
  }

  void disconnected(String host) {
    byHost.remove(host);
  }

  FoundHosts found(LeaderView view) {
    Set<String> names = new TreeSet<>(byHost.keySet());
    if (view.ledger().hasInventory()) {
      view.ledger().fleet().site().hosts().forEach(host -> names.add(host.name()));
    }
    view.ledger().agents().forEach(agent -> names.add(agent.getHost()));
    // A definition of a name that another host has too may be a leftover.
    Multiset<String> copies = HashMultiset.create();
    names.stream()
        .map(view::listing)
        .filter(Objects::nonNull)
        .flatMap(HostDescriptions::guests)
        .forEach(guest -> copies.add(guest.getVm()));
    List<FoundHost> hosts = new ArrayList<>();
    List<String> unheard = new ArrayList<>();
    for (String name : names) {
      HostDescription host = byHost.get(name);
      Listing listing = view.listing(name);
      if (host != null && listing != null && listing.getAnswered()) {
        hosts.add(
            new FoundHost(
                name,
                host.getHall(),
                host.getRack(),
                host.getMemoryBytes(),
                host.getCores(),
                host.getPortBytesPerS(),
                diskBytes(listing),
                Dedicated.of(listing.getDedicatedMap()).toString(),
                guests(listing)
                    .filter(guest -> guest.getState() != GuestState.INCOMING)
                    .filter(guest ->
                        !guest.getShutOff()
                            || copies.count(guest.getVm()) == 1
                            || view.ledger().fleet().residents(name).contains(guest.getVm()))
                    .map(HostDescriptions::found)
                    .toList()));
      } else if (!view.ledger().agent(name).getOff()) {
        unheard.add(name);
      }
    }
    return new FoundHosts(hosts, unheard);
  }

  /** With every shut-off one, whether or not the leader takes it for its VM. */
  private static Stream<Guest> guests(Listing listing) {
    return Stream.concat(
        listing.getGuestsList().stream().filter(guest -> !guest.getShutOff()),
        listing.getShutOffGuestsList().stream());
  }

  private static FoundGuest found(Guest guest) {
    return new FoundGuest(
        guest.getVm(),
        guest.getUuid(),
        guest.getMemoryBytes(),
        guest.getVcpus(),
        localBytes(guest),
        Dedicated.of(guest.getDedicatedMap()).toString(),
        Inventories.power(guest.getShutOff(), guest.getSaved()));
  }

  private static long diskBytes(Listing listing) {
    return guests(listing).mapToLong(HostDescriptions::localBytes).sum()
        + listing.getDiskFoldersList().stream()
            .filter(folder -> folder.getStore().isEmpty())
            .mapToLong(DiskFolder::getFreeBytes)
            .sum();
  }

  private static long localBytes(Guest guest) {
    return guest.getDisksList().stream()
        .filter(disk -> disk.getStore().isEmpty())
        .mapToLong(GuestDisk::getDataBytes)
        .sum();
  }
}
