package waves.control.leader.agents;

import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.Request;
import waves.site.Host;

/** The halls that VMs are to leave or enter. Traffic within any other is no link's chatter. */
public final class CrossedHalls {
  /** Up to so many VMs, every host's flows are gathered, for those who read them. */
  private static final int MOST_VMS_ALL_WATCHED = 100_000;

  private static final int MOST_AGENTS_WATCHED_AHEAD = 2_000;

  private final Ledger ledger;
  private Set<String> halls = Set.of();
  private long revision = -1;

  CrossedHalls(Ledger ledger) {
    this.ledger = ledger;
  }

  public Set<String> halls() {
    if (revision != ledger.rulesRevision()) {
      revision = ledger.rulesRevision();
      halls = find(ledger.fleet());
    }
    return halls;
  }

  public boolean wantsFlowsOf(String host) {
    if (!ledger.hasInventory()) {
      // The first files may come with an evacuation, whose first plan needs the flows.
      return ledger.agents().size() <= MOST_AGENTS_WATCHED_AHEAD;
    }
    return ledger.fleet().site().vms().size() <= MOST_VMS_ALL_WATCHED
        || (ledger.fleet().findHost(host) instanceof Host known && halls().contains(known.hall()));
  }

  private static Set<String> find(Fleet fleet) {
    Set<String> halls = new HashSet<>(fleet.site().evacuation().targets());
    halls.add(fleet.site().evacuation().from());
    for (Request drain : fleet.hostDrains().all()) {
      if (drain.getToHallsCount() > 0) {
        halls.addAll(drain.getToHallsList());
        Streams.concat(drain.getOutList().stream(), drain.getWaitingList().stream())
            .map(fleet::findHost)
            .filter(Objects::nonNull)
            .forEach(host -> halls.add(host.hall()));
      }
    }
    return halls;
  }
}
