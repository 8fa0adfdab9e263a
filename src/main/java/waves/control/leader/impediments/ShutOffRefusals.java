package waves.control.leader.impediments;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.planner.cost.Impediments.Refusal;
import waves.site.Host;
import waves.site.Units;

/**
 * Keeps a shut-off VM from the hosts that could never start it, even empty, and from those whose
 * agents cannot take one in. An agent of an earlier release would wait for a running guest's
 * memory.
 */
final class ShutOffRefusals {
  private final Ledger ledger;
  private final Set<String> unable = new TreeSet<>();
  private Set<String> vms = Set.of();
  private long digest;

  ShutOffRefusals(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Takes a host's word, and returns whether that changes any refusal. */
  boolean listed(String host, boolean takesShutOff) {
    return (takesShutOff ? unable.remove(host) : unable.add(host)) && !vms.isEmpty();
  }

  /** Returns the VMs that have begun or ceased to be shut off since the last call. */
  Set<String> follow() {
    if (digest == ledger.fleet().shutOffDigest()) {
      return Set.of();
    }
    digest = ledger.fleet().shutOffDigest();
    Set<String> before = vms;
    vms = ImmutableSet.copyOf(ledger.fleet().shutOff());
    return Sets.symmetricDifference(before, vms);
  }

  boolean bars(String vm, String host) {
    return vms.contains(vm)
        && (unable.contains(host)
            || (ledger.fleet().findHost(host) instanceof Host known
                && known.memoryBytes() < bootBytes(vm)));
  }

  private long bootBytes(String vm) {
    return ledger.fleet().find(vm) instanceof VmState known ? known.listed().memoryBytes() : 0;
  }

  void addTo(Map<String, Refusal> refusals) {
    var ofAgents = new Refusal("an agent that can take a shut-off VM", ImmutableSet.copyOf(unable));
    Map<Long, Refusal> bySize = new HashMap<>();
    for (String vm : vms) {
      Refusal ofSize = bySize.computeIfAbsent(bootBytes(vm), this::ofHostsBelow);
      for (Refusal refusal : List.of(ofAgents, ofSize)) {
        if (!refusal.hosts().isEmpty()) {
          refusals.merge(vm, refusal, Refusal::and);
        }
      }
    }
  }

  private Refusal ofHostsBelow(long bytes) {
    return new Refusal(
        "%s of memory in all, to start it".formatted(Units.size(bytes)),
        ledger.fleet().site().hosts().stream()
            .filter(host -> host.memoryBytes() < bytes)
            .map(Host::name)
            .collect(toImmutableSet()));
  }
}
