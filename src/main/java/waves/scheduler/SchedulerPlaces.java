package waves.scheduler;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.net.ClusterFile;
import waves.net.ClusterFile.Place;

/**
 * Finds on which machine each scheduler runs, so that an operator can be warned before powering it
 * off. What the cluster file declares comes first. Otherwise a scheduler shares a machine with the
 * one agent that has connected from its address, or else with the host that its address names.
 */
final class SchedulerPlaces {
  private final Map<String, Place> declared = new HashMap<>();
  private final Map<String, InetAddress> addressOfScheduler = new HashMap<>();

  /** A host stays here when it falls silent, which is when its rack's schedulers matter most. */
  private final Map<String, InetAddress> addressOfHost = new HashMap<>();

  private final SetMultimap<InetAddress, String> hostsAt = HashMultimap.create();
  private List<ClusterFile.Scheduler> members;

  SchedulerPlaces(List<ClusterFile.Scheduler> ofClusterFile) {
    members = ofClusterFile;
    members.forEach(member -> declared.put(member.id(), member.place()));
  }

  /** Follows a change of the members. Their names are looked up on a thread of their own. */
  synchronized void membersAre(List<ClusterFile.Scheduler> present) {
    members = present;
    Thread.startVirtualThread(() -> present.forEach(this::lookUp));
  }

  void lookUp(ClusterFile.Scheduler member) {
    InetAddress address = member.agent().resolve().getAddress();
    // Every process of a lab has a loopback address, whichever host it stands for.
    if (address != null && !address.isLoopbackAddress()) {
      synchronized (this) {
        addressOfScheduler.put(member.id(), address);
      }
    }
  }

  synchronized void agentConnected(String host, InetAddress from) {
    hostsAt.remove(addressOfHost.put(host, from), host);
    hostsAt.put(from, host);
  }

  /** By id. A place's host may be one that the inventory does not have. */
  synchronized Map<String, Place> places() {
    Map<String, Place> places = new TreeMap<>();
    for (ClusterFile.Scheduler member : members) {
      Place place = declared.getOrDefault(member.id(), Place.UNKNOWN);
      if (place.equals(Place.UNKNOWN)) {
        Set<String> hosts =
            addressOfScheduler.get(member.id()) instanceof InetAddress at
                ? hostsAt.get(at)
                : Set.of();
        place =
            new Place(hosts.size() == 1 ? hosts.iterator().next() : member.agent().host(), "", "");
      }
      places.put(member.id(), place);
    }
    return places;
  }
}
