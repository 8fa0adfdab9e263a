package waves.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.site.Flow;
import waves.site.LinkPath;
import waves.site.Site;
import waves.site.Vm;

/** The true traffic between the halls, kept current as VMs move. Half of it flows each way. */
public final class Chatter {
  private final World world;
  private final Map<String, List<Flow>> flowsByVm = new HashMap<>();
  private final Map<String, String> hallByHost = new HashMap<>();
  private final Map<String, String> hallByVm = new HashMap<>();
  private final Map<Set<String>, List<LinkPath>> pathsByHalls = new LinkedHashMap<>();
  private final Map<Set<String>, Double> bytesPerSByHalls = new HashMap<>();

  public Chatter(World world) {
    this.world = world;
    Site site = world.site();
    for (Flow flow : world.traffic()) {
      if (!flow.from().equals(flow.to())) {
        flowsByVm.computeIfAbsent(flow.from(), _ -> new ArrayList<>()).add(flow);
        flowsByVm.computeIfAbsent(flow.to(), _ -> new ArrayList<>()).add(flow);
      }
    }
    for (LinkPath path : site.allPaths()) {
      pathsByHalls
          .computeIfAbsent(Set.of(path.from(), path.to()), _ -> new ArrayList<>())
          .add(path);
    }
    site.hosts().forEach(host -> hallByHost.put(host.name(), host.hall()));
    site.vms().forEach(vm -> hallByVm.put(vm.name(), site.evacuation().to()));
    site.vms().forEach(vm -> runs(vm.name(), vm.host()));
    site.vms().stream().filter(Vm::isShutOff).forEach(vm -> ends(vm.name()));
  }

  /**
   * The VM now runs on this host, or nowhere if the site has none of that name. Returns whether
   * that changed any chatter.
   */
  public boolean runs(String vm, String host) {
    return move(vm, hallByHost.get(host));
  }

  /** The VM runs nowhere from now on. Returns the same. */
  public boolean ends(String vm) {
    return move(vm, null);
  }

  private boolean move(String vm, @Nullable String to) {
    String from = to == null ? hallByVm.remove(vm) : hallByVm.put(vm, to);
    if (Objects.equals(from, to)) {
      return false;
    }
    Map<Set<String>, Double> changes = new HashMap<>();
    for (Flow flow : flowsByVm.getOrDefault(vm, List.of())) {
      String peer = hallByVm.get(flow.from().equals(vm) ? flow.to() : flow.from());
      if (peer != null && from != null && !peer.equals(from)) {
        changes.merge(Set.of(from, peer), -flow.bytesPerS() / 2, Double::sum);
      }
      if (peer != null && to != null && !peer.equals(to)) {
        changes.merge(Set.of(to, peer), flow.bytesPerS() / 2, Double::sum);
      }
    }
    boolean changed = false;
    for (var change : changes.entrySet()) {
      double before = between(change.getKey());
      bytesPerSByHalls.merge(change.getKey(), change.getValue(), Double::sum);
      changed |= between(change.getKey()) != before;
    }
    return changed;
  }

  private double between(Set<String> halls) {
    return Math.max(0, bytesPerSByHalls.getOrDefault(halls, 0.0));
  }

  /**
   * By link, the bytes a second in each of its directions. Two halls' chatter is spread over their
   * paths in proportion to each one's narrowest link at that time.
   */
  public Map<String, Double> onLinks(double atS) {
    Map<String, Double> loads = new HashMap<>();
    pathsByHalls.forEach((halls, paths) -> {
      double total = 0;
      for (LinkPath path : paths) {
        total += narrowest(path, atS);
      }
      double perCapacity = total > 0 ? between(halls) / total : 0;
      for (LinkPath path : paths) {
        double bytesPerS = narrowest(path, atS) * perCapacity;
        path.links().forEach(link -> loads.merge(link.name(), bytesPerS, Double::sum));
      }
    });
    return loads;
  }

  private double narrowest(LinkPath path, double atS) {
    return path.links().stream()
        .mapToDouble(link -> world.link(link.name()).at(atS).bytesPerS())
        .min()
        .orElseThrow();
  }
}
