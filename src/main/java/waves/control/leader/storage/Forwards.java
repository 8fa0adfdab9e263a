package waves.control.leader.storage;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger;
import waves.control.proto.Forward;
import waves.control.proto.Listing;
import waves.site.Endpoints;
import waves.site.Store;

/**
 * The machines behind the hosts' own servers. Where a host is silent or cannot tell, those of the
 * log stand under any leader, and it may have more.
 */
final class Forwards {
  private final Ledger ledger;
  private final Map<String, Set<Forward>> byHost = new HashMap<>();
  private final Set<String> heard = new HashSet<>();
  private final Set<String> unsure = new TreeSet<>();
  private Set<String> off = Set.of();
  private @Nullable SetMultimap<String, String> fronts;

  /** As {@link #fronts}, by endpoints with a port. The two are made together. */
  private final SetMultimap<String, String> frontsOfEndpoints = TreeMultimap.create();

  Forwards(Ledger ledger) {
    this.ledger = ledger;
    ledger.agents().forEach(agent -> addLogged(agent.getHost()));
  }

  void listed(String host, Listing listing) {
    heard.add(host);
    put(host, listing.getForwardsList());
    if (listing.getTellsStorage() && !listing.getForwardsUnknown()) {
      unsure.remove(host);
    } else {
      doubt(host);
    }
  }

  /** The host's agent is connected, and cannot tell them now. */
  void doubt(String host) {
    unsure.add(host);
    addLogged(host);
  }

  void disconnected(String host) {
    heard.remove(host);
    unsure.remove(host);
    addLogged(host);
  }

  private void addLogged(String host) {
    put(host, Iterables.concat(of(host), ledger.agent(host).getForwardsList()));
  }

  private void put(String host, Iterable<Forward> forwards) {
    Set<Forward> next = ImmutableSet.copyOf(forwards);
    if (!next.equals(of(host))) {
      byHost.put(host, next);
      fronts = null;
    }
  }

  private Set<Forward> of(String host) {
    return byHost.getOrDefault(host, Set.of());
  }

  /** Call it before any look-up. A host that is off forwards nothing. */
  void followLedger() {
    Set<String> now = Set.copyOf(Sets.filter(byHost.keySet(), host -> ledger.agent(host).getOff()));
    if (!now.equals(off)) {
      off = now;
      fronts = null;
    }
  }

  boolean hasHeard(String host) {
    return heard.contains(host);
  }

  /** The hosts whose agents answer, and cannot tell what they forward, in order. */
  Set<String> unsure() {
    return unsure;
  }

  /** The addresses that some host's server depends on, in order. */
  Set<String> addresses() {
    return fronts().keySet();
  }

  /**
   * Whether this is the name of a Ceph cluster, and some host has listed that cluster's machines.
   */
  boolean namesMachinesOf(String name) {
    return name.startsWith(Store.CEPH) && fronts().containsValue(name);
  }

  /** The endpoints that lead to this address, through any number of hosts. */
  Set<String> leadingTo(String address) {
    return fronts().get(address);
  }

  /** By each endpoint with a port that some host's server has dialled, those that lead to it. */
  SetMultimap<String, String> byDialledEndpoint() {
    var _ = fronts();
    return frontsOfEndpoints;
  }

  private SetMultimap<String, String> fronts() {
    if (fronts == null) {
      SetMultimap<String, String> direct = MultimapBuilder.hashKeys().hashSetValues().build();
      for (String host : Sets.difference(byHost.keySet(), off)) {
        of(host).forEach(one -> direct.put(one.getTo(), one.getAt()));
      }
      fronts = MultimapBuilder.treeKeys().treeSetValues().build();
      frontsOfEndpoints.clear();
      for (String to : direct.keySet()) {
        Set<String> leading =
            ImmutableSet.copyOf(
                Traverser.<String>forGraph(direct::get).breadthFirst(direct.get(to)));
        fronts.putAll(Endpoints.address(to), leading);
        if (Endpoints.hasPort(to)) {
          frontsOfEndpoints.putAll(to, leading);
        }
      }
    }
    return fronts;
  }
}
