package waves.control.leader.poweroff;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;
import waves.control.proto.AgentState;

/**
 * Tests the operator's word that a host is off, each time that an answer is to rest on it. The host
 * may have regained power since, and boots its guests before its agent reaches a leader. Nothing
 * here is logged, and a failover forgets it all.
 */
final class PowerProbes {
  /** A host that is off never answers, so each read that rests on one waits this long. */
  private static final double PATIENCE_S = 0.25;

  /** What the probe for one round of listings found. */
  private record Result(long round, boolean answered) {}

  private final Ledger ledger;
  private final SchedulerEffects effects;
  private final Map<String, Result> latest = new HashMap<>();

  PowerProbes(Ledger ledger, SchedulerEffects effects) {
    this.ledger = ledger;
    this.effects = effects;
  }

  /** Returns those of the hosts that it probes, and gives them to {@code then} once it has. */
  Set<String> probe(Collection<String> hosts, long round, Consumer<Set<String>> then) {
    Map<String, Map<String, String>> addresses = new LinkedHashMap<>();
    for (String host : hosts) {
      AgentState agent = ledger.agent(host);
      if (agent.getOff() && agent.getOffAddressesCount() > 0) {
        addresses.put(host, agent.getOffAddressesMap());
      }
    }
    if (!addresses.isEmpty()) {
      effects.probe(
          addresses,
          PATIENCE_S,
          answered -> {
            addresses
                .keySet()
                .forEach(host -> note(host, new Result(round, answered.contains(host))));
            then.accept(addresses.keySet());
          });
    }
    return addresses.keySet();
  }

  private void note(String host, Result result) {
    latest.merge(host, result, (known, _) -> known.round > result.round ? known : result);
  }

  /**
   * Whether the host was declared off, and the probe of this round or a later one agreed. For any
   * listing it is enough that the last did not disagree.
   */
  boolean isOff(String host, long round) {
    AgentState agent = ledger.agent(host);
    return agent.getOff()
        && !agent.getOffAddressLost()
        && !hasPower(host)
        && (agent.getOffAddressesCount() == 0
            || round == RackCheck.ANY_LISTING
            || (latest.get(host) instanceof Result last && last.round >= round));
  }

  /** Whether the host was declared off, not anyway, and yet answered its last probe. */
  boolean hasPower(String host) {
    AgentState agent = ledger.agent(host);
    return agent.getOff()
        && agent.getOffAddressesCount() > 0
        && latest.get(host) instanceof Result last
        && last.answered;
  }
}
