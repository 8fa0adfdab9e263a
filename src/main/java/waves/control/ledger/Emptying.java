package waves.control.ledger;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.control.proto.Evacuate;
import waves.control.proto.Settings;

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
    return fleet.all().stream()
        .filter(vm -> added.contains(vm.host().name()) && vm.state().getGoalHall().isEmpty())
        .map(Tracked::name)
        .toList();
  }

  private static void addHosts(Settings.Builder settings, Set<String> hosts) {
    Set<String> all = union(settings.getEmptyingHostsList(), hosts);
    settings.clearEmptyingHosts().addAllEmptyingHosts(all);
  }

  private static Set<String> union(Collection<String> some, Collection<String> others) {
    return ImmutableSortedSet.<String>naturalOrder().addAll(some).addAll(others).build();
  }
}
