package waves.scheduler.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.PowerOff;
import waves.control.ledger.inventory.LinkAddresses;
import waves.control.proto.AgentState;
import waves.control.proto.Listing;
import waves.report.Notice;
import waves.scheduler.api.Status.Stray;
import waves.site.Host;
import waves.site.LinkPath;

/**
 * What the log and the leader know of a host.
 *
 * @param listing what its hypervisor holds, unless a move has outdated that
 * @param strays the guests in that listing that the log does not have on this host, and will not
 * @param found how many more it does not have yet, but is about to take in
 * @param shutOff the VMs that are defined there and do not run, but for those that run elsewhere
 */
record HostFacts(
    Host host,
    AgentState agent,
    boolean connected,
    boolean awaited,
    @Nullable Listing listing,
    List<Stray> strays,
    int found,
    List<String> shutOff) {
  HostFacts(Host host, AgentState agent, boolean connected, @Nullable Listing listing) {
    this(host, agent, connected, false, listing, List.of(), 0, List.of());
  }

  PowerOff.Sight sight() {
    String names = strays.isEmpty() ? "" : Notice.names(strays.stream().map(Stray::guest).toList());
    return PowerOff.Sight.of(agent, connected, awaited, listing, names);
  }

  /** The paths for which its agent gave no address, of those into its hall from each other. */
  List<String> unreachable(List<List<LinkPath>> waysIn) {
    if (!connected) {
      return List.of();
    }
    return waysIn.stream()
        .flatMap(
            paths -> paths.stream().filter(path -> LinkAddresses.of(agent, path, paths) == null))
        .map(LinkPath::name)
        .toList();
  }
}
