package waves.released.format3;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Outcome;
import waves.released.site.Host;

/**
 * The moves into the hall that is being emptied which can still begin with no further command.
 * There are two kinds. A VM that was asked back may go to any host. A declared group that is split
 * may turn back by itself, but {@link #mayEnter} keeps that to hosts which were never called empty.
 *
 * @param returning the first of the VMs that were asked back and may yet need a host, if any
 * @param groupByHost the hosts that are kept for a group's way back
 */
record Inbound(@Nullable Tracked returning, Map<String, String> groupByHost) {

  /** A commit may yet be reverted, which renews its VM's request and splits its group. */
  public static Inbound of(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    String hall = fleet.inventory().getFromHall();
    Tracked returning = fleet.returning().stream().findFirst().map(fleet::get).orElse(null);
    Set<String> groups = new TreeSet<>();
    fleet.openSplits().forEach(split -> groups.add(split.getGroup()));
    for (Attempt attempt : ledger.attempts().all()) {
      if (attempt.getOutcome() == Outcome.COMMITTED) {
        Tracked vm = fleet.get(attempt.getVm());
        groups.add(vm.group());
        returning = returning == null && isAskedInto(vm, hall) ? vm : returning;
      }
    }
    Map<String, String> groupByHost = new TreeMap<>();
    for (String group : groups) {
      for (String name : fleet.members(group)) {
        Tracked member = fleet.get(name);
        if (!member.host().hall().equals(hall) && !member.state().getLeftHost().isEmpty()) {
          groupByHost.put(member.state().getLeftHost(), group);
        }
      }
    }
    return new Inbound(returning, groupByHost);
  }

  /** Whether a request stands, or would if the VM were found to run, for it to be in the hall. */
  static boolean isAskedInto(Tracked vm, String hall) {
    return vm.state().getGoalHall().equals(hall) && !vm.state().getExcluded();
  }

  /**
   * A VM that nobody asked back may return only to the host that it left, or to one that has been
   * in use all along.
   */
  public static boolean mayEnter(Ledger ledger, Tracked vm, Host host) {
    Fleet fleet = ledger.fleet();
    String hall = fleet.inventory().getFromHall();
    return !host.hall().equals(hall)
        || isAskedInto(vm, hall)
        || host.name().equals(vm.state().getLeftHost())
        || fleet.residents(host.name()).stream()
            .anyMatch(other -> !ledger.format().atLeast(Format.V3) || neverLeft(fleet.get(other)));
  }

  private static boolean neverLeft(Tracked vm) {
    return !vm.state().getTurnedUp() && vm.state().getSwitchedEpochMs() == 0;
  }
}
