package waves.control.leader.agents;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import waves.control.proto.AgentState;
import waves.control.proto.Listing;

/** The hosts that have a shut-off definition of each name, by their last listings or by the log. */
final class Definers {
  private final SetMultimap<String, String> hostsByVm = HashMultimap.create();
  private final SetMultimap<String, String> vmsByHost = HashMultimap.create();

  Definers(Collection<AgentState> agents) {
    for (AgentState agent : agents) {
      var _ = replace(agent.getHost(), agent.getShutOffList());
    }
  }

  Set<String> of(String vm) {
    return hostsByVm.get(vm);
  }

  /** Returns the other hosts that define a name which this one has begun or ceased to define. */
  Set<String> listed(String host, Listing listing) {
    return listing.getAnswered() ? replace(host, listing.getShutOffList()) : Set.of();
  }

  private Set<String> replace(String host, Collection<String> vms) {
    Set<String> rivals = new TreeSet<>();
    for (String vm :
        Sets.symmetricDifference(vmsByHost.replaceValues(host, vms), vmsByHost.get(host))) {
      if (!hostsByVm.remove(vm, host)) {
        hostsByVm.put(vm, host);
      }
      rivals.addAll(hostsByVm.get(vm));
    }
    rivals.remove(host);
    return rivals;
  }
}
