package waves.control.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.site.Constraint;

/**
 * What is true of every ledger, and what leaders and views rely on. These checks change nothing.
 */
public final class Invariants {
  private Invariants() {}

  /** Every breach. It takes a step for each VM, so it is for a restore and not for each entry. */
  public static List<String> ofAll(Ledger ledger) {
    List<String> breaches = new ArrayList<>();
    ledger.attempts().all().stream()
        .map(attempt -> of(ledger, attempt))
        .filter(Objects::nonNull)
        .forEach(breaches::add);
    checkCounts(ledger.fleet(), breaches);
    checkSplits(ledger.fleet(), breaches);
    return breaches;
  }

  /** What is wrong with an attempt that the ledger holds, or null. */
  static @Nullable String of(Ledger ledger, Attempt attempt) {
    String wrong = wrongWith(ledger, attempt);
    return wrong == null
        ? null
        : "attempt %d of %s %s".formatted(attempt.getId(), attempt.getVm(), wrong);
  }

  /** What the attempt names and the ledger does not have, or null. */
  static @Nullable String unknownPart(Fleet fleet, Attempt attempt) {
    if (fleet.findHost(attempt.getSource()) == null
        || fleet.findHost(attempt.getDestination()) == null) {
      return "names a host that the inventory lacks";
    }
    return fleet.find(attempt.getVm()) == null ? "names a VM that the ledger lacks" : null;
  }

  private static @Nullable String wrongWith(Ledger ledger, Attempt attempt) {
    String unknown = unknownPart(ledger.fleet(), attempt);
    if (unknown != null || !Attempts.isLive(attempt)) {
      return unknown;
    }
    VmState vm = ledger.fleet().get(attempt.getVm());
    boolean undecided = AttemptEntries.undecided(attempt);
    String owner = undecided ? attempt.getSource() : attempt.getDestination();
    if (!vm.host().name().equals(owner)) {
      return "has it on %s, and the ledger on %s".formatted(owner, vm.host().name());
    } else if (ledger.attempts().ofVm(vm.name()).stream().filter(Attempts::isLive).count() > 1) {
      return "is not its only move under way";
    } else if (undecided && (attempt.getSourceSettled() || attempt.getDestinationSettled())) {
      return "was settled before it was decided";
    } else if (undecided && !hasItsAgents(ledger, attempt)) {
      return "has outlived an agent";
    } else if (undecided
        && Admissions.broken(ledger, vm, ledger.fleet().host(attempt.getDestination()))
            instanceof Constraint rule) {
      return "breaks " + rule.words(vm.vm());
    }
    return null;
  }

  private static boolean hasItsAgents(Ledger ledger, Attempt attempt) {
    return ledger.agent(attempt.getSource()).getIncarnation() == attempt.getSourceIncarnation()
        && ledger.agent(attempt.getDestination()).getIncarnation()
            == attempt.getDestinationIncarnation();
  }

  private static void checkCounts(Fleet fleet, Collection<String> breaches) {
    int due = 0;
    for (VmState vm : fleet.all()) {
      due += vm.due() ? 1 : 0;
      if (!vm.equals(fleet.derive(vm.declared(), vm.listed(), vm.observed(), vm.request()))) {
        breaches.add("the state of %s does not follow from its rows".formatted(vm.name()));
      }
      if (fleet.residents(vm.host().name()).contains(vm.name()) != vm.present()) {
        breaches.add("%s and its host %s disagree".formatted(vm.name(), vm.host().name()));
      }
    }
    if (due != fleet.vmsLeft()) {
      breaches.add("%d VMs are due, and %d are counted".formatted(due, fleet.vmsLeft()));
    }
  }

  private static void checkSplits(Fleet fleet, Collection<String> breaches) {
    Set<String> groups = new HashSet<>(fleet.index().members.keySet());
    fleet.groups().open().forEach(split -> groups.add(split.getGroup()));
    for (String group : groups) {
      GroupState state = fleet.groups().of(group);
      if (state.isSplit() != fleet.groups().runsInBothHalls(group, state.split())
          || !state.equals(fleet.groups().derive(group, state.split()))) {
        breaches.add("the state of group %s does not follow from its members".formatted(group));
      }
    }
  }
}
