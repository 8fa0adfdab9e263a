package waves.control.flows;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.control.proto.SampledFlow;
import waves.site.Addresses;
import waves.site.Vm;

/**
 * Finds the VMs at a flow's ends. An end is known by its MAC address, or else by its IP address.
 * Tenants' addresses may overlap, but only the hosts of a flow's two ends sample it. So where
 * several VMs have an address, the ends are those that run on the hosts which report the flow.
 */
final class EndMatcher {
  private final Long2ObjectMap<Set<String>> vmsByAddress = new Long2ObjectOpenHashMap<>();
  private final List<HostFlows> hosts;
  private @Nullable ListMultimap<FlowKey, HostFlows> witnesses;

  EndMatcher(List<Vm> inventory, Collection<Listing> listings, List<HostFlows> hosts) {
    this.hosts = hosts;
    for (Vm vm : inventory) {
      vm.ips().forEach(ip -> add(Addresses.key(ip), vm.name()));
    }
    for (Listing listing : listings) {
      for (Guest guest : listing.getGuestsList()) {
        guest.getAddressesList().forEach(address -> add(address, guest.getVm()));
      }
    }
    vmsByAddress.remove(Addresses.NONE);
  }

  private void add(long address, String vm) {
    Set<String> others = vmsByAddress.putIfAbsent(address, Set.of(vm));
    if (others != null && !others.contains(vm)) {
      Set<String> all = others.size() == 1 ? new HashSet<>(others) : others;
      all.add(vm);
      vmsByAddress.put(address, all);
    }
  }

  /** Whether some VM has the address of each end. */
  boolean knowsBothEnds(FlowKey key) {
    return !senders(key).isEmpty() && !receivers(key).isEmpty();
  }

  /** The ends of a flow that this host reports, or null if they cannot be told. */
  @Nullable VmPair match(FlowKey key, HostFlows host) {
    Set<String> senders = senders(key);
    Set<String> receivers = receivers(key);
    if (senders.isEmpty() || receivers.isEmpty()) {
      return null;
    } else if (senders.size() == 1 && receivers.size() == 1) {
      return new VmPair(senders.iterator().next(), receivers.iterator().next());
    }
    List<HostFlows> seenBy = witnesses().get(key);
    List<HostFlows> routed = witnesses().get(key.withoutMacs());
    if (seenBy.size() == 1 && routed.size() == 2) {
      VmPair pair = only(between(senders, receivers, routed.getFirst(), routed.getLast()));
      if (pair != null) {
        return pair;
      }
    }
    if (seenBy.size() == 2) {
      return only(between(senders, receivers, seenBy.getFirst(), seenBy.getLast()));
    }
    // With no second witness, an end elsewhere is known only if no other VM has its address.
    Set<VmPair> pairs = new HashSet<>();
    addPairs(on(host, senders), receivers.size() == 1 ? receivers : Set.of(), pairs);
    addPairs(senders.size() == 1 ? senders : Set.of(), on(host, receivers), pairs);
    if (pairs.isEmpty() && seenBy.size() == 1) {
      addPairs(on(host, senders), on(host, receivers), pairs);
    }
    return only(pairs);
  }

  private static Set<VmPair> between(
      Set<String> senders, Set<String> receivers, HostFlows one, HostFlows other) {
    Set<VmPair> pairs = new HashSet<>();
    addPairs(on(one, senders), on(other, receivers), pairs);
    addPairs(on(other, senders), on(one, receivers), pairs);
    return pairs;
  }

  private static void addPairs(Set<String> senders, Set<String> receivers, Set<VmPair> pairs) {
    senders.forEach(from -> receivers.forEach(to -> pairs.add(new VmPair(from, to))));
  }

  private static Set<String> on(HostFlows host, Set<String> vms) {
    Set<String> found = new HashSet<>();
    for (String guest : host.watchedS().keySet()) {
      if (vms.contains(guest)) {
        found.add(guest);
      }
    }
    return found;
  }

  private static @Nullable VmPair only(Set<VmPair> pairs) {
    return pairs.size() == 1 ? pairs.iterator().next() : null;
  }

  private Set<String> senders(FlowKey key) {
    return holders(key.fromMac(), key.fromIp());
  }

  private Set<String> receivers(FlowKey key) {
    return holders(key.toMac(), key.toIp());
  }

  private Set<String> holders(long mac, long ip) {
    Set<String> byMac = vmsByAddress.get(mac);
    return byMac != null ? byMac : vmsByAddress.getOrDefault(ip, Set.of());
  }

  /** The hosts that report each flow, with its MAC addresses and without. */
  private ListMultimap<FlowKey, HostFlows> witnesses() {
    if (witnesses == null) {
      witnesses = ArrayListMultimap.create(hosts.size(), 2);
      for (HostFlows host : hosts) {
        Set<FlowKey> keys = new HashSet<>();
        for (SampledFlow flow : host.flows()) {
          FlowKey key = FlowKey.of(flow);
          if (isOfGuest(key, host)) {
            keys.add(key);
            keys.add(key.withoutMacs());
          }
        }
        for (FlowKey key : keys) {
          witnesses.put(key, host);
        }
      }
    }
    return witnesses;
  }

  /** Whether either end may be one of the host's guests. If not, its guest has left. */
  boolean isOfGuest(FlowKey key, HostFlows host) {
    Set<String> senders = senders(key);
    Set<String> receivers = receivers(key);
    for (String guest : host.watchedS().keySet()) {
      if (senders.contains(guest) || receivers.contains(guest)) {
        return true;
      }
    }
    return false;
  }
}
