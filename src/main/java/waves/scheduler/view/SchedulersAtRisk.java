package waves.scheduler.view;

import com.google.common.base.Strings;
import com.google.common.net.InetAddresses;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Fleet;
import waves.control.proto.Scope;
import waves.net.ClusterFile.Place;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.SchedulerPlace;
import waves.site.Host;

/**
 * Finds the schedulers that stand in what is being emptied. An operator who powers that off with a
 * majority of them in it stops every move, and can leave a guest stopped in its switchover.
 */
final class SchedulersAtRisk {
  private SchedulersAtRisk() {}

  /** Looks each scheduler's host up in the inventory, by its whole name or by its first label. */
  static List<SchedulerPlace> locate(Map<String, Place> byId, Fleet fleet) {
    return byId.entrySet().stream()
        .map(each ->
            find(each.getValue().host(), fleet) instanceof Host host
                ? new SchedulerPlace(each.getKey(), host.hall(), host.rack(), host.name())
                : new SchedulerPlace(
                    each.getKey(),
                    Strings.emptyToNull(each.getValue().hall()),
                    Strings.emptyToNull(each.getValue().rack()),
                    null))
        .toList();
  }

  private static @Nullable Host find(String name, Fleet fleet) {
    Host host = fleet.findHost(name);
    return host != null || InetAddresses.isInetAddress(name)
        ? host
        : fleet.findHost(name.replaceFirst("\\..*", ""));
  }

  /**
   * The schedulers that are at risk, if the others would be no majority, and otherwise none. Until
   * an evacuation is asked for, the whole hall that the files name counts.
   */
  static List<SchedulerPlace> ifMajority(StatusSnapshot.Facts facts, List<DrainStatus> drains) {
    if (facts.schedulers().stream().allMatch(place -> place.hall() == null)) {
      return List.of();
    }
    Scope scope = facts.emptying();
    Set<String> halls = new HashSet<>();
    Set<String> hosts = new HashSet<>(scope.getHostsList());
    if (scope.getWholeHall() || (hosts.isEmpty() && !facts.isReturning())) {
      halls.add(facts.rows().fromHall());
    }
    for (DrainStatus drain : drains) {
      if (drain.hall() instanceof String hall) {
        halls.add(hall);
      }
      hosts.addAll(drain.hostsAt(Stage.EMPTYING));
      hosts.addAll(drain.hostsAt(Stage.EMPTY));
    }
    List<SchedulerPlace> atRisk =
        facts.schedulers().stream()
            .filter(place -> halls.contains(place.hall()) || isAmong(place, hosts, facts))
            .toList();
    return 2 * atRisk.size() >= facts.schedulers().size() ? atRisk : List.of();
  }

  /** A machine of its own is at risk once all the hosts of its rack are being emptied. */
  private static boolean isAmong(
      SchedulerPlace place, Set<String> hosts, StatusSnapshot.Facts facts) {
    if (place.host() != null || hosts.isEmpty()) {
      return hosts.contains(place.host());
    }
    List<String> rack =
        facts.hosts().stream()
            .map(HostFacts::host)
            .filter(host -> host.hall().equals(place.hall()) && host.rack().equals(place.rack()))
            .map(Host::name)
            .toList();
    return !rack.isEmpty() && hosts.containsAll(rack);
  }
}
