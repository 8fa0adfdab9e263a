package waves.control.leader.leases;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Reports each change in how the links' budgets are divided, and in each move's stage and lease.
 * {@code bench/time-table} adds these events up to show where an evacuation's time went.
 */
public final class LeaseTrace {
  private final Leases leases;
  private final BiConsumer<String, List<Object>> events;
  private Map<Object, List<Object>> reported = new HashMap<>();

  /**
   * Starts a trace of one leader's book.
   *
   * @param events takes an event's name, and its keys and values in turn
   */
  public LeaseTrace(Leases leases, BiConsumer<String, List<Object>> events) {
    this.leases = leases;
    this.events = events;
  }

  /** Reports the links and moves whose figures differ from those of the last call. */
  public void reportChanges() {
    Map<Object, List<Object>> current = new HashMap<>();
    Map<LinkAccount, Long> granted = new HashMap<>();
    for (LeaderAttempt flight : leases.flights()) {
      long bytesPerS = 0;
      for (LaneLease lane : flight.lease.lanes) {
        long boosted = Math.max(lane.grantedBytesPerS, lane.reachBytesPerS());
        bytesPerS += boosted;
        lane.account.links.forEach(link -> granted.merge(link, boosted, Long::sum));
      }
      report("move_lease", flight, describe(flight, bytesPerS), current);
    }
    for (LinkAccount link : leases.accounts().links()) {
      report("link_leases", link, describe(link, granted.getOrDefault(link, 0L)), current);
    }
    reported = current;
  }

  private void report(
      String event, Object subject, List<Object> fields, Map<Object, List<Object>> current) {
    current.put(subject, fields);
    if (!fields.equals(reported.get(subject))) {
      events.accept(event, fields);
    }
  }

  private static List<Object> describe(LeaderAttempt flight, long grantedBytesPerS) {
    return List.of(
        "vm",
        flight.vm.name(),
        "attempt",
        flight.attempt(),
        "stage",
        flight.undecided() ? flight.stage() : flight.attempt.getOutcome(),
        "round",
        flight.round(),
        "wanted",
        flight.lease.wantedBytesPerS,
        "granted",
        grantedBytesPerS);
  }

  private List<Object> describe(LinkAccount link, long grantedBytesPerS) {
    return List.of(
        "link",
        link.name,
        "from",
        link.hop.from(),
        "budget",
        link.budgetBytesPerS,
        "room",
        link.reviewedRoomBytesPerS,
        "usable",
        link.routableBytesPerS(),
        "routed",
        link.routedBytesPerS,
        "granted",
        grantedBytesPerS,
        "margin_s",
        leases.marginS());
  }
}
