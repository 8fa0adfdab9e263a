package waves.scheduler.view;

import java.util.List;
import java.util.Map;
import waves.control.ledger.Archive;
import waves.control.ledger.Ledger;
import waves.control.proto.Listing;
import waves.control.proto.PastEvacuation;

/** The status of evacuations that are over. It calls no rack safe. */
public final class PastEvacuations {
  private PastEvacuations() {}

  /** As it was when it was closed, taking each hypervisor to have held what the log said. */
  public static StatusSnapshot snapshot(String leader, PastEvacuation record) {
    Ledger ledger = Archive.open(record);
    Listing agrees = Listing.newBuilder().setAnswered(true).build();
    List<HostFacts> hosts =
        ledger.fleet().site().hosts().stream()
            .map(host -> new HostFacts(host, ledger.agent(host.name()), true, agrees))
            .toList();
    var leaderFacts = LeaderFacts.of(hosts);
    return new StatusReader(
            leader,
            LiveState.guessed(ledger),
            leaderFacts,
            new VmIndex(),
            Map.of(),
            record.getClosedEpochMs())
        .snapshot(true);
  }
}
