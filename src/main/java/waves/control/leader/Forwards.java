package waves.control.leader;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Forward;
import waves.site.Endpoints;

/**
 * The machines behind the hosts' own servers, as each host last listed them. They stand while it is
 * silent, but it may then have more. A failover forgets them.
 */
final class Forwards {
  private final Map<String, List<Forward>> byHost = new HashMap<>();
  private final Set<String> heard = new HashSet<>();
  private @Nullable SetMultimap<String, String> fronts;

  void listed(String host, List<Forward> forwards) {
    if (!forwards.equals(byHost.getOrDefault(host, List.of()))) {
      fronts = null;
    }
    byHost.put(host, forwards);
    heard.add(host);
  }

  void disconnected(String host) {
    heard.remove(host);
  }

  boolean hasHeard(String host) {
    return heard.contains(host);
  }

  /** The addresses that some host's server depends on, in order. */
  Set<String> addresses() {
    return fronts().keySet();
  }

  /** The endpoints that lead to this address, through any number of hosts. */
  Set<String> leadingTo(String address) {
    return fronts().get(address);
  }

  private SetMultimap<String, String> fronts() {
    if (fronts == null) {
      SetMultimap<String, String> direct = MultimapBuilder.hashKeys().hashSetValues().build();
      byHost.values().forEach(own -> own.forEach(one -> direct.put(one.getTo(), one.getAt())));
      fronts = MultimapBuilder.treeKeys().treeSetValues().build();
      for (String to : direct.keySet()) {
        fronts.putAll(
            Endpoints.address(to),
            Traverser.<String>forGraph(direct::get).breadthFirst(direct.get(to)));
      }
    }
    return fronts;
  }
}
