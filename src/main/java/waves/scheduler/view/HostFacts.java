package waves.scheduler.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.AgentState;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.scheduler.api.Status.Stray;
import waves.site.Host;
import waves.site.Link;

/**
 * What the log and the leader know of a host.
 *
 * @param listing what its hypervisor holds, unless a move has outdated that
 * @param strays the guests in that listing that the log does not have on this host
 */
record HostFacts(
    Host host, AgentState agent, boolean connected, @Nullable Listing listing, List<Stray> strays) {
  HostFacts(Host host, AgentState agent, boolean connected, @Nullable Listing listing) {
    this(host, agent, connected, listing, List.of());
  }

  /** How many guests its hypervisor holds, stopped copies included, or null if it has not said. */
  @Nullable Integer guests() {
    if (!connected || listing == null) {
      return null;
    }
    int guests = 0;
    for (int i = 0; i < listing.getGuestsCount(); i++) {
      guests += listing.getGuests(i).getState() == GuestState.ABSENT ? 0 : 1;
    }
    return guests;
  }

  /** The links for which its agent gave no address. */
  List<String> unreachable(List<Link> links) {
    if (!connected || agent.containsAddresses("*")) {
      return List.of();
    }
    return links.stream().map(Link::name).filter(link -> !agent.containsAddresses(link)).toList();
  }
}
