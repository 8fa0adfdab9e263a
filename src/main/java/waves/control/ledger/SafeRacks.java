package waves.control.ledger;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.PowerOff.Sight;
import waves.control.ledger.PowerOff.State;
import waves.control.ledger.PowerOff.Verdict;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.site.Host;

/**
 * Applies {@link PowerOff} to whole racks of the halls that are being emptied, as the ledger is at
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
  public @Nullable Verdict objection(HallRack rack, Function<Host, Verdict> verdicts) {
    Fleet fleet = ledger.fleet();
    if (!fleet.isToPowerOff(rack.hall())) {
      return new Verdict(State.RESERVED, rack.hall() + " is no longer being emptied");
    }
    List<Host> hosts = fleet.files().hostsOf(rack);
    Verdict unknown =
        hosts.isEmpty() ? new Verdict(State.UNKNOWN, "the inventory no longer has it") : null;
    for (Host host : hosts) {
      Verdict verdict = rule.forRack(host.name(), verdicts.apply(host));
      if (verdict.state() == State.UNKNOWN) {
        unknown = verdict;
      } else if (verdict.reason() != null) {
        return verdict;
      } else if (!rack.hall().equals(rule.hall()) && !fleet.hostDrains().hasOutWithHall(host)) {
        // Only the drain keeps guests off the hosts of its hall.
        return new Verdict(State.RESERVED, host.name() + " was given back, and takes guests");
      }
    }
    return unknown;
  }

  /** Why the rack is not safe whatever its agents may say, or null. */
  @Nullable String objectionInLog(HallRack rack) {
    Verdict verdict = objection(rack, host -> judge(host, atBest(ledger.agent(host.name()))));
    return verdict == null ? null : verdict.reason();
  }

  private static Sight atBest(AgentState agent) {
    boolean joined = agent.getIncarnation() > 0;
    return new Sight(agent.getOff(), joined, false, joined ? Integer.valueOf(0) : null, "");
  }
}
