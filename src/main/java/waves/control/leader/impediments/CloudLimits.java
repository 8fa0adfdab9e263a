package waves.control.leader.impediments;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.CloudRows;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.cost.Impediments.Refusal;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Shell;

/** The moves that the cloud's rows say its control plane would refuse, in the planner's terms. */
final class CloudLimits {
  final Map<String, Obstacle> guests = new HashMap<>();
  final Map<String, Refusal> refusals = new HashMap<>();
  Map<String, Impediment> hosts = Map.of();

  private final Ledger ledger;
  private final Map<List<String>, Refusal> byNeeds = new HashMap<>();
  private @Nullable SiteIndex files;
  private long revision;

  CloudLimits(Ledger ledger) {
    this.ledger = ledger;
  }

  boolean bars(String vm, String host) {
    return (cloud().host(host) instanceof CloudHost known && !known.getClosed().isEmpty())
        || (refusals.get(vm) instanceof Refusal refusal && refusal.hosts().contains(host));
  }

  /** Follows the ledger, and says whether anything may have changed. */
  boolean follow() {
    CloudChanges latest = cloud().latest();
    long behind = ledger.fleet().files().equals(files) ? cloud().planRevision() - revision : -1;
    files = ledger.fleet().files();
    revision = cloud().planRevision();
    boolean changed = followClosedHosts();
    if (behind == 1 && latest.getHostsCount() + latest.getDeletedHostsCount() == 0) {
      for (String vm : CloudRows.vmsOf(latest)) {
        changed |= follow(vm);
      }
    } else if (behind != 0 && revision > 0) {
      byNeeds.clear();
      guests.clear();
      refusals.clear();
      cloud().vms().forEach(vm -> follow(vm.getName()));
      changed = true;
    }
    return changed;
  }

  private boolean follow(String name) {
    CloudVm vm = cloud().vm(name);
    Obstacle obstacle =
        vm == null || vm.getObstacle().isEmpty()
            ? null
            : new Obstacle(
                "the cloud will not move it %s: %s"
                    .formatted(vm.getShutOff() ? "cold" : "live", vm.getObstacle()),
                Shell.command("openstack server show", vm.getUuid()));
    Refusal refusal = vm == null ? null : byNeeds.computeIfAbsent(vm.getNeedsList(), this::refusal);
    boolean changed = put(guests, name, obstacle);
    return put(refusals, name, refusal == null || refusal.hosts().isEmpty() ? null : refusal)
        || changed;
  }

  private static <T> boolean put(Map<String, T> map, String key, @Nullable T value) {
    return !Objects.equals(value, value == null ? map.remove(key) : map.put(key, value));
  }

  private Refusal refusal(List<String> needs) {
    return new Refusal(
        "a host of the cloud" + (needs.isEmpty() ? "" : " with " + String.join(" ", needs)),
        ledger.fleet().site().hosts().stream()
            .map(Host::name)
            .filter(name ->
                !(cloud().host(name) instanceof CloudHost host
                    && host.getLabelsList().containsAll(needs)))
            .collect(toUnmodifiableSet()));
  }

  /** It is no finding that a host is closed while it is being emptied. */
  private boolean followClosedHosts() {
    Map<String, Impediment> before = hosts;
    hosts = new TreeMap<>();
    for (CloudHost closed : cloud().closed()) {
      if (ledger.fleet().findHost(closed.getName()) instanceof Host host
          && !host.hall().equals(ledger.fleet().site().evacuation().from())
          && !ledger.controls().emptied().contains(host.name())) {
        String why = "%s takes no guests: %s".formatted(host.name(), closed.getClosed());
        hosts.put(
            host.name(),
            new Impediment(
                new Obstacle(
                    why, Shell.option("openstack compute service list --long --host", host.name())),
                false));
      }
    }
    return !hosts.equals(before);
  }

  private CloudRows cloud() {
    return ledger.fleet().cloud();
  }
}
