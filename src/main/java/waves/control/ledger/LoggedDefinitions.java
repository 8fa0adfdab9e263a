package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Set;
import waves.control.proto.AgentState;
import waves.control.proto.Guest;

/**
 * What the log has of one host's shut-off definitions, as sets of names.
 *
 * @param counted those that were no leftovers at the host's last listing
 * @param staying those of them that were not their VMs' rows either
 * @param outdated those whose VMs have been proved to be on other hosts
 * @param ranAsStrays the guests that have run there while the ledger had their VMs elsewhere
 */
record LoggedDefinitions(
    Set<String> counted, Set<String> staying, Set<String> outdated, Set<String> ranAsStrays) {
  static LoggedDefinitions of(AgentState agent) {
    Set<String> counted = Set.copyOf(agent.getShutOffList());
    Set<String> outdated = Set.copyOf(agent.getLeftoversList());
    Set<String> described = agent.getStayingList().stream().map(Guest::getVm).collect(toSet());
    // Format 6 has no list of those that stay, and has a namesake in both of the others.
    return new LoggedDefinitions(
        counted,
        Sets.union(described, Sets.intersection(counted, outdated)),
        outdated,
        Set.copyOf(agent.getRanAsStraysList()));
  }

  /** Whether the definition was last found to be the VM itself, or a leftover. */
  boolean explains(String vm) {
    return (counted.contains(vm) || outdated.contains(vm)) && !staying.contains(vm);
  }
}
