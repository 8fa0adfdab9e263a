package waves.released.format3;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.released.format3.proto.Evacuate;
import waves.released.format3.proto.Settings;

/** Keeps the record of what {@code evacuate} has asked to be empty. */
final class Emptying {
  private Emptying() {}

  /** Adds a request, which covers these hosts now. */
  static void add(Ledger ledger, Evacuate request, Set<String> scope) {
    ledger.changeSettings(settings -> {
      if (request.getHostsCount() + request.getRacksCount() == 0) {
        settings.setWholeHall(true);
        return;
      }
      addHosts(settings, scope);
      if (ledger.format().atLeast(Format.V3)) {
        Set<String> racks = union(settings.getEmptyingRacksList(), request.getRacksList());
        settings.clearEmptyingRacks().addAllEmptyingRacks(racks);
      }
    });
    if (ledger.format().atLeast(Format.V3)) {
      askedBack(ledger.fleet()).forEach(vm -> keepOff(ledger.fleet(), vm, scope));
    }
  }

  static Settings.Builder forget(Settings.Builder settings) {
    return settings.clearWholeHall().clearEmptyingHosts().clearEmptyingRacks();
  }

  /**
   * After new files: takes in the hosts that they put in a rack to empty. Returns the VMs there of
   * which nothing has been asked.
   */
  static List<String> followRacks(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    Set<String> added = new HashSet<>();
    for (String rack : ledger.settings().getEmptyingRacksList()) {
      fleet.racksToEmpty().get(rack).forEach(host -> added.add(host.name()));
    }
    ledger.settings().getEmptyingHostsList().forEach(added::remove);
    if (added.isEmpty()) {
      return List.of();
    }
    ledger.changeSettings(settings -> addHosts(settings, added));
    for (Tracked vm : askedBack(fleet)) {
      List<String> outranking =
          added.stream().filter(host -> isInEmptiedRack(fleet, vm, host)).toList();
      if (outranking.contains(vm.host().name())) {
        fleet.update(vm.name(), state -> state.clearGoalHall().clearEmptiedHosts());
      } else {
        keepOff(fleet, vm, outranking);
      }
    }
    return fleet.all().stream()
        .filter(vm -> added.contains(vm.host().name()) && vm.state().getGoalHall().isEmpty())
        .map(Tracked::name)
        .toList();
  }

  /** The VMs of which nothing has been asked, on hosts that new files move into the hall. */
  static List<String> putInHall(Fleet old, Fleet next) {
    return next.racksToEmpty().values().stream()
        .filter(host -> old.findHost(host.name()) != null && !old.isBeingEmptied(host.name()))
        .flatMap(host -> next.residents(host.name()).stream())
        .filter(vm -> next.get(vm).state().getGoalHall().isEmpty())
        .toList();
  }

  /** A group that was asked back keeps off the hosts that any of its members must. */
  static void share(Fleet fleet, List<Tracked> group) {
    List<String> hosts =
        group.stream().flatMap(vm -> vm.state().getEmptiedHostsList().stream()).toList();
    group.stream()
        .map(vm -> fleet.get(vm.name()))
        .filter(vm -> vm.state().getGoalHall().equals(fleet.inventory().getFromHall()))
        .forEach(vm -> keepOff(fleet, vm, hosts));
  }

  private static List<Tracked> askedBack(Fleet fleet) {
    String hall = fleet.inventory().getFromHall();
    return fleet.all().stream().filter(vm -> vm.state().getGoalHall().equals(hall)).toList();
  }

  private static void keepOff(Fleet fleet, Tracked vm, Collection<String> hosts) {
    Set<String> all = union(vm.state().getEmptiedHostsList(), hosts);
    fleet.update(vm.name(), state -> state.clearEmptiedHosts().addAllEmptiedHosts(all));
  }

  /** Whether the host's rack was asked to be empty after the VM was asked back. */
  private static boolean isInEmptiedRack(Fleet fleet, Tracked vm, String host) {
    return fleet.racksToEmpty().get(fleet.host(host).rack()).stream()
        .anyMatch(other -> vm.state().getEmptiedHostsList().contains(other.name()));
  }

  private static void addHosts(Settings.Builder settings, Set<String> hosts) {
    Set<String> all = union(settings.getEmptyingHostsList(), hosts);
    settings.clearEmptyingHosts().addAllEmptyingHosts(all);
  }

  private static Set<String> union(Collection<String> some, Collection<String> others) {
    return ImmutableSortedSet.<String>naturalOrder().addAll(some).addAll(others).build();
  }
}
