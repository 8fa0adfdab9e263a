package waves.world;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import waves.site.Host;
import waves.site.LinkPath;
import waves.site.PathRates;
import waves.site.Site;
import waves.site.Vm;

/**
 * The least time in which the paths could carry each moving VM's memory once. Any set of target
 * halls must take what the others have no free memory for, and the slowest such set decides.
 */
final class Floor {
  private Floor() {}

  static double of(World world) {
    Site site = world.site();
    double movingBytes = site.moving().stream().mapToDouble(Vm::memoryBytes).sum();
    Set<String> targets = new LinkedHashSet<>(site.evacuation().targets());
    Map<String, Double> free = freeBytes(site);
    ToDoubleFunction<Set<String>> freeIn =
        halls -> halls.stream().mapToDouble(hall -> free.getOrDefault(hall, 0.0)).sum();
    if (freeIn.applyAsDouble(targets) < movingBytes) {
      return carryS(world, targets, movingBytes);
    }
    return Sets.powerSet(targets).stream()
        .mapToDouble(halls ->
            carryS(
                world, halls, movingBytes - freeIn.applyAsDouble(Sets.difference(targets, halls))))
        .max()
        .orElseThrow();
  }

  private static Map<String, Double> freeBytes(Site site) {
    Map<String, Double> used = new HashMap<>();
    site.vms().forEach(vm -> used.merge(vm.host(), (double) vm.roomBytes(), Double::sum));
    Map<String, Double> free = new HashMap<>();
    for (Host host : site.hosts()) {
      free.merge(
          host.hall(),
          Math.max(0, host.memoryBytes() - used.getOrDefault(host.name(), 0.0)),
          Double::sum);
    }
    return free;
  }

  private static double carryS(World world, Set<String> halls, double bytes) {
    Site site = world.site();
    List<LinkPath> paths =
        halls.stream()
            .flatMap(hall -> site.paths(site.evacuation().from(), hall).stream())
            .toList();
    double leftBytes = bytes;
    double atS = 0;
    while (leftBytes > 0 && Double.isFinite(atS)) {
      double rate = roomBytesPerS(world, paths, atS);
      double untilS = world.nextLinkChange(atS);
      if (rate > 0) {
        if (leftBytes <= rate * (untilS - atS)) {
          return atS + leftBytes / rate;
        }
        leftBytes -= rate * (untilS - atS);
      }
      atS = untilS;
    }
    return atS;
  }

  private static double roomBytesPerS(World world, List<LinkPath> paths, double atS) {
    double share = world.site().limits().migrationShare();
    return PathRates.most(
        paths, hop -> world.link(hop.link().name()).at(atS).roomBytesPerS(share, 0));
  }
}
