package waves.control.ledger;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.PowerOff.Sight;
import waves.control.ledger.PowerOff.State;
import waves.control.ledger.PowerOff.Verdict;
import waves.control.proto.AgentState;
import waves.site.Host;

/**
 * Applies {@link PowerOff} to whole racks of the hall that is being emptied, as the ledger is at
 * one moment.
 */
public final class SafeRacks {
  private final Ledger ledger;
  private final PowerOff rule;

  public SafeRacks(Ledger ledger) {
    this.ledger = ledger;
    rule = PowerOff.of(ledger, false);
  }

  public Inbound inbound() {
    return rule.inbound();
  }

  /**
   * The verdict on a host that keeps the rack from being safe, or null. A known reason outranks an
   * unknown host.
   *
   * @param served by host, whose disks it serves
   */
  public @Nullable Verdict objection(
      String rack, Function<String, Sight> sights, Map<String, String> served) {
    Fleet fleet = ledger.fleet();
    List<Host> hosts = fleet.racksToEmpty().get(rack);
    Verdict unknown =
        hosts.isEmpty() ? new Verdict(State.UNKNOWN, "the inventory no longer has it") : null;
    for (Host host : hosts) {
      String name = host.name();
      int unseen = (int) fleet.absentFrom(name).stream().filter(VmState::missing).count();
      Verdict verdict =
          rule.judge(host, sights.apply(name), fleet.residents(name).size(), unseen)
              .unlessServing(served.get(name));
      if (verdict.state() == State.UNKNOWN) {
        unknown = verdict;
      } else if (verdict.reason() != null) {
        return verdict;
      }
    }
    return unknown;
  }

  /** Why the rack is not safe whatever its agents may say, or null. */
  @Nullable String objectionInLog(String rack) {
    Verdict verdict = objection(rack, host -> atBest(ledger.agent(host)), Map.of());
    return verdict == null ? null : verdict.reason();
  }

  private static Sight atBest(AgentState agent) {
    boolean joined = agent.getIncarnation() > 0;
    return new Sight(agent.getOff(), joined, false, joined ? Integer.valueOf(0) : null, "");
  }
}
