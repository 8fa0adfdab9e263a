package waves.control.leader.impediments;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import waves.planner.cost.Impediments.Refusal;

/**
 * Keeps shut-off VMs from the hosts whose agents cannot take one in. An agent of an earlier release
 * would wait for a running guest's memory.
 */
final class ShutOffRefusals {
  private final Set<String> hosts = new TreeSet<>();
  private Set<String> vms = Set.of();

  /** Takes a host's word, and returns whether that changes any refusal. */
  boolean listed(String host, boolean takesShutOff) {
    return (takesShutOff ? hosts.remove(host) : hosts.add(host)) && !vms.isEmpty();
  }

  /** Takes the VMs that are shut off now, and returns those that have begun or ceased to be. */
  Set<String> follow(Set<String> shutOff) {
    if (vms.equals(shutOff)) {
      return Set.of();
    }
    Set<String> before = vms;
    vms = ImmutableSet.copyOf(shutOff);
    return Sets.symmetricDifference(before, vms);
  }

  boolean bars(String vm, String host) {
    return hosts.contains(host) && vms.contains(vm);
  }

  void addTo(Map<String, Refusal> refusals) {
    if (!hosts.isEmpty() && !vms.isEmpty()) {
      var refusal = new Refusal("an agent that can take a shut-off VM", ImmutableSet.copyOf(hosts));
      vms.forEach(vm -> refusals.merge(vm, refusal, Refusal::and));
    }
  }
}
