package waves.control.ledger;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Attempt;
import waves.control.proto.Outcome;
import waves.site.Host;

/**
 * The moves into the hall that is being emptied which can still begin with no further command. A VM
 * that was asked back may go to any host, and one of a host drain to any that is not being emptied.
 * A declared group that is split may turn back by itself, but {@link #mayEnter} keeps that to hosts
 * which were never called empty.
 *
 * @param returning the first of the VMs that were asked back and may yet need a host, if any
 * @param groupByHost the hosts that are kept for a group's way back
 * @param drainByHost the hosts to which a host drain may send guests
 * @param startingByHost the hosts on which a control plane is at work on a guest that does not run
 */
public record Inbound(
    @Nullable VmState returning,
    Map<String, String> groupByHost,
    Map<String, String> drainByHost,
    Map<String, String> startingByHost) {
  public static final Inbound NONE = new Inbound(null, Map.of(), Map.of(), Map.of());

  /**
   * A commit may yet be reverted, which renews its VM's request and splits a group that has
   * crossed.
   */
  public static Inbound of(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    String hall = fleet.files().fromHall();
    VmState returning =
        fleet.index().askedBack.stream()
            .map(fleet::get)
            .filter(vm -> isAskedInto(fleet, vm, hall))
            .findFirst()
            .orElse(null);
    Set<String> groups = new TreeSet<>();
    fleet.groups().open().forEach(split -> groups.add(split.getGroup()));
    for (Attempt attempt : ledger.attempts().all()) {
      if (attempt.getOutcome() == Outcome.COMMITTED) {
        VmState vm = fleet.get(attempt.getVm());
        groups.add(MoveRecords.isInHall(fleet, attempt) ? "" : vm.group());
        returning = returning == null && isAskedInto(fleet, vm, hall) ? vm : returning;
      }
    }
    Map<String, String> groupByHost = new TreeMap<>();
    for (String group : groups) {
      fleet.get(fleet.members(group)).stream()
          .filter(vm ->
              fleet.hostDrains().out().contains(vm.leftHost())
                  || (!vm.host().hall().equals(hall) && !vm.leftHost().isEmpty()))
          .forEach(vm -> groupByHost.put(vm.leftHost(), group));
    }
    Map<String, String> startingByHost = new TreeMap<>();
    fleet.cloud().busy().stream()
        .filter(row -> !(fleet.find(row.getName()) instanceof VmState vm && vm.present()))
        .forEach(row -> startingByHost.put(row.getHost(), row.getName()));
    return new Inbound(
        returning, groupByHost, fleet.hostDrains().reserved(fleet.files()), startingByHost);
  }

  /**
   * Whether a request for it to be in the hall stands, or would if it or a member of its group were
   * found to run.
   */
  private static boolean isAskedInto(Fleet fleet, VmState vm, String hall) {
    return vm.askedHall().equals(hall)
        && !vm.excluded()
        && (!vm.cancelled() || fleet.isCrossing(vm.group()));
  }

  /**
   * A VM that nobody asked back may return only to the host that it left, or to one that has been
   * in use all along. A host that a drain has out takes only a group that turns back to it.
   */
  public static boolean mayEnter(Ledger ledger, VmState vm, Host host) {
    Fleet fleet = ledger.fleet();
    String hall = fleet.files().fromHall();
    if (fleet.hostDrains().out().contains(host.name())) {
      return fleet.groups().isAway(vm) && host.name().equals(vm.leftHost());
    }
    return !host.hall().equals(hall)
        || (vm.drainsOnly() && fleet.hostDrains().reserved(fleet.files()).containsKey(host.name()))
        || isAskedInto(fleet, vm, hall)
        || host.name().equals(vm.leftHost())
        || fleet.residents(host.name()).stream().anyMatch(other -> neverLeft(fleet.get(other)));
  }

  private static boolean neverLeft(VmState vm) {
    return !vm.journey().getTurnedUp() && vm.journey().getSwitchedEpochMs() == 0;
  }
}
