package waves.control.leader.impediments;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Transfer;
import waves.planner.cost.Exclusives;

/**
 * Keeps a guest from a host on which another has, or is about to have, something that both claim.
 * Each plan keeps such guests apart, but a plan may be older than the claims or know only some of
 * the moves. Nothing here is logged: a new leader asks the agents again.
 */
final class Rivals {
  private final Ledger ledger;
  private Exclusives known = Exclusives.NONE;
  private ListMultimap<String, String> vmsByClaim = ImmutableListMultimap.of();

  Rivals(Ledger ledger) {
    this.ledger = ledger;
  }

  Exclusives known() {
    return known;
  }

  /** Takes what a check has found in place of all that was known, and says whether that differs. */
  boolean found(Exclusives exclusives) {
    if (exclusives.equals(known)) {
      return false;
    }
    known = exclusives;
    ImmutableListMultimap.Builder<String, String> index = ImmutableListMultimap.builder();
    exclusives.claims().forEach((vm, claims) -> claims.forEach(claim -> index.put(claim, vm)));
    vmsByClaim = index.build();
    return true;
  }

  boolean bars(String vm, String host) {
    for (String claim : known.claims().getOrDefault(vm, List.of())) {
      for (String rival : vmsByClaim.get(claim)) {
        if (!rival.equals(vm) && (isOnOrMovingTo(rival, host) || wasSeededFirst(rival, vm, host))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isOnOrMovingTo(String vm, String host) {
    return (ledger.fleet().find(vm) instanceof VmState state
            && state.present()
            && state.host().name().equals(host))
        || ledger.attempts().ofVm(vm).stream().anyMatch(move -> move.getDestination().equals(host));
  }

  /** Of two seeds that were placed on one host before the claims were known, the later must go. */
  private boolean wasSeededFirst(String rival, String vm, String host) {
    return ledger.transfers().seedOf(rival) instanceof Transfer theirs
        && ledger.transfers().seedOf(vm) instanceof Transfer own
        && theirs.getDestination().equals(host)
        && own.getDestination().equals(host)
        && theirs.getId() < own.getId();
  }
}
