package waves.planner.cost;

import java.util.List;
import java.util.Map;
import waves.site.Dedicated;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;

/**
 * What the hypervisors say that guests must have to themselves on a host, whatever the files state.
 * Amounts are written as in the {@code dedicated} columns.
 *
 * @param claims by VM, the things of which a host has one, and that another VM would take too
 * @param taken by VM, its pinned CPUs, huge pages and memory on NUMA nodes
 * @param offered by host, how much of those it has
 */
public record Exclusives(
    Map<String, List<String>> claims, Map<String, String> taken, Map<String, String> offered) {
  public static final Exclusives NONE = new Exclusives(Map.of(), Map.of(), Map.of());

  /** The site with these as rules. An amount that the files state stands. */
  public Site appliedTo(Site site) {
    if (equals(NONE)) {
      return site;
    }
    return site.withHosts(
            site.hosts().stream()
                .map(host -> host.withDedicated(completed(host.dedicated(), offered, host.name())))
                .toList())
        .withVms(site.vms().stream().map(this::appliedTo).toList());
  }

  private Vm appliedTo(Vm vm) {
    VmRules rules = vm.rules();
    return vm.withRules(
        rules
            .withClaims(claims.getOrDefault(vm.name(), List.of()))
            .withDedicated(
                vm.isShutOff() ? Dedicated.NONE : completed(rules.dedicated(), taken, vm.name())));
  }

  private static Dedicated completed(Dedicated stated, Map<String, String> found, String name) {
    return found.get(name) instanceof String amounts
        ? stated.orElse(Dedicated.parse(amounts))
        : stated;
  }
}
