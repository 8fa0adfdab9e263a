package waves.released.format5;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.released.format5.PowerOff.Sight;
import waves.released.format5.PowerOff.State;
import waves.released.format5.PowerOff.Verdict;
import waves.released.format5.proto.AgentState;
import waves.released.site.Host;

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

  /** The verdict on a host's own guests, with the VMs that the ledger has there. */
  public Verdict judge(Host host, Sight sight) {
    Fleet fleet = ledger.fleet();
    int unseen = (int) fleet.absentFrom(host.name()).stream().filter(VmState::missing).count();
    return rule.judge(host, sight, fleet.residents(host.name()).size(), unseen);
  }

  /**
   * The verdict on a host that keeps the rack from being safe, or null. A known reason outranks an
   * unknown host.
   */
  public @Nullable Verdict objection(String rack, Function<Host, Verdict> verdicts) {
    List<Host> hosts = ledger.fleet().racksToEmpty().get(rack);
    Verdict unknown =
        hosts.isEmpty() ? new Verdict(State.UNKNOWN, "the inventory no longer has it") : null;
    for (Host host : hosts) {
      Verdict verdict = verdicts.apply(host);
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
    Verdict verdict = objection(rack, host -> judge(host, atBest(ledger.agent(host.name()))));
    return verdict == null ? null : verdict.reason();
  }

  private static Sight atBest(AgentState agent) {
    boolean joined = agent.getIncarnation() > 0;
    return new Sight(agent.getOff(), joined, false, joined ? Integer.valueOf(0) : null, "");
  }
}
