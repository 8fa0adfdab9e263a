package waves.released.format3;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.released.format3.PowerOff.Sight;
import waves.released.format3.PowerOff.State;
import waves.released.format3.PowerOff.Verdict;
import waves.released.site.Host;

/**
 * Applies {@link PowerOff} to whole racks of the hall that is being emptied, as the ledger is at
 * one moment.
 */
final class SafeRacks {
  private final Ledger ledger;
  private final PowerOff rule;
  private final Multiset<String> unseen = HashMultiset.create();

  public SafeRacks(Ledger ledger) {
    this.ledger = ledger;
    rule = PowerOff.of(ledger, false);
    ledger.fleet().missing().forEach(vm -> unseen.add(vm.host().name()));
  }

  /**
   * The verdict on a host that keeps the rack from being safe, or null. A known reason outranks an
   * unknown host.
   */
  public @Nullable Verdict objection(String rack, Function<String, Sight> sights) {
    Fleet fleet = ledger.fleet();
    List<Host> hosts = fleet.racksToEmpty().get(rack);
    Verdict unknown =
        hosts.isEmpty() ? new Verdict(State.UNKNOWN, "the inventory no longer has it") : null;
    for (Host host : hosts) {
      String name = host.name();
      Verdict verdict =
          rule.judge(host, sights.apply(name), fleet.residents(name).size(), unseen.count(name));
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
    Verdict verdict =
        objection(
            rack,
            host -> {
              boolean joined = ledger.agent(host).getIncarnation() > 0;
              return new Sight(
                  ledger.agent(host).getOff(),
                  joined,
                  false,
                  joined ? Integer.valueOf(0) : null,
                  "");
            });
    return verdict == null ? null : verdict.reason();
  }
}
