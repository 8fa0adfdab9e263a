package waves.scheduler.view;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.SiteIndex;

/** Makes a status from any replica's ledger, only to warm up the code of a read. */
public final class DryRun {
  /** In a smaller hall a read is quick however cold its code. */
  private static final int LEAST_VMS = 15_000;

  private final VmIndex index;
  private LeaderFacts leaderFacts = LeaderFacts.NONE;
  private @Nullable SiteIndex factsOf;

  /** It fills the index that this replica will read from if it comes to lead. */
  DryRun(VmIndex index) {
    this.index = index;
  }

  /** Whether a read would be slow if nothing had prepared for it. */
  public static boolean isLarge(Ledger ledger) {
    return ledger.hasInventory() && ledger.fleet().all().size() >= LEAST_VMS;
  }

  /** On the decision loop. Empty unless a large hall has moves under way. */
  public Optional<StatusSnapshot> snapshot(Ledger ledger, long epochMs) {
    if (!isLarge(ledger) || ledger.attempts().all().isEmpty()) {
      return Optional.empty();
    }
    if (!ledger.fleet().files().equals(factsOf)) {
      factsOf = ledger.fleet().files();
      List<HostFacts> hosts =
          ledger.fleet().site().hosts().stream()
              .map(host -> new HostFacts(host, ledger.agent(host.name()), true, null))
              .toList();
      leaderFacts = LeaderFacts.of(hosts);
    }
    return Optional.of(
        new StatusReader("", LiveState.guessed(ledger), leaderFacts, index, Map.of(), epochMs)
            .snapshot());
  }
}
