package waves.control.leader.cloud;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import waves.control.ControlPlane.Standing;
import waves.control.ControlPlane.Vacancy;
import waves.control.leader.leases.Session;
import waves.control.leader.storage.Finding;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.ShutOffDefinitions;
import waves.control.ledger.ShutOffVms;
import waves.site.Host;

/**
 * What the control plane last said of the hosts that may be called empty. Nothing of it is logged,
 * so a new leader knows of none until it has asked.
 */
final class CloudWitness {
  /** An answer counts for so long from its question. */
  static final double FRESH_S = 15;

  private final Ledger ledger;
  private final Map<String, Vacancy> answers = new HashMap<>();
  private Set<String> closed = Set.of();
  private double askedAtS = Session.LONG_AGO;
  private String failure = "";

  CloudWitness(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The hosts that are to be emptied, and on which the log has no VM. */
  Set<String> vacant() {
    Fleet fleet = ledger.fleet();
    return Stream.concat(
            fleet.racksToEmpty().values().stream(),
            fleet.site().hosts().stream().filter(fleet::isDrained))
        .map(Host::name)
        .filter(host -> fleet.residents(host).isEmpty())
        .collect(ImmutableSet.toImmutableSet());
  }

  /** Takes the result of a call that was made at that time, and kept those hosts closed. */
  void hear(Map<String, Vacancy> said, Set<String> keptClosed, String why, double atS) {
    answers.clear();
    answers.putAll(said);
    closed = keptClosed;
    failure = why;
    askedAtS = atS;
  }

  /** What was said of a closed host counts for nothing once it may be opened. */
  void keepClosed(Set<String> hosts) {
    Sets.difference(closed, hosts).forEach(answers::remove);
  }

  Finding of(String host, double nowS) {
    if (nowS - askedAtS <= FRESH_S && answers.get(host) instanceof Vacancy vacancy) {
      Standing answer = vacancy.standing();
      return switch (answer.kind()) {
        case DONE -> ofIdle(host, vacancy.idle());
        case PENDING -> Finding.occupied(answer.why());
        case CANNOT_MEND, HOST_REFUSED, GUEST_REFUSED -> Finding.unknown(answer.why());
      };
    }
    return Finding.unknown(
        "the control plane has yet to say that it puts no guest on "
            + host
            + (failure.isEmpty() ? "" : ": " + failure));
  }

  /**
   * It objects to the guests of which the log has yet to hear. The others count as shut-off VMs.
   */
  private Finding ofIdle(String host, Set<String> idle) {
    if (idle.isEmpty()) {
      return Finding.CLEAR;
    }
    Set<String> logged = Set.copyOf(new ShutOffDefinitions(ledger).staying(host, null));
    return Sets.difference(idle, logged).stream()
        .filter(new ShutOffVms(ledger).leftOn(host).negate())
        .min(Comparator.naturalOrder())
        .map(vm ->
            Finding.occupied(
                "the control plane has %s on %s, where it does not run".formatted(vm, host)))
        .orElse(Finding.CLEAR);
  }
}
