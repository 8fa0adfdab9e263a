package waves.planner.preview;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Site;
import waves.world.generate.Generator;

/**
 * Rebalances uneven halls, and sets the bytes moved beside a lower bound. {@code bench/rebalance}
 * starts it.
 */
final class RebalanceBench {
  private static final int VMS = 9_000;

  private RebalanceBench() {}

  /** Takes a first and a last seed. */
  static void main(String[] args) {
    System.out.println(
        "hall                 VMs  hosts  points before  after  moves  moved / least  second run "
            + " talk in racks  seconds");
    for (long seed = Long.parseLong(args[0]); seed <= Long.parseLong(args[1]); seed++) {
      for (UnevenHalls.History history : UnevenHalls.History.values()) {
        row(history + " " + seed, UnevenHalls.draw(history, VMS, seed));
      }
      Site generated = Generator.hall(VMS, seed).site();
      Set<String> hosts =
          generated.hosts().stream()
              .filter(host -> host.hall().equals(generated.evacuation().from()))
              .map(Host::name)
              .collect(toSet());
      row(
          "generated " + seed,
          generated
              .withHosts(
                  generated.hosts().stream().filter(host -> hosts.contains(host.name())).toList())
              .withVms(
                  generated.vms().stream()
                      .filter(vm -> hosts.contains(vm.host()))
                      .map(vm -> vm.withRules(vm.rules().withWindow(null, null)))
                      .toList()));
    }
  }

  private static void row(String name, Site site) {
    Stopwatch watch = Stopwatch.createStarted();
    Preview preview = UnevenHalls.rebalance(site);
    double timeS = (double) watch.elapsed().toMillis() / 1e3;
    Site after = UnevenHalls.after(site, preview);
    System.out.printf(
        "%-17s %6d %6d %14.1f %6.1f %6d %14.3f %11d %6.1f to %4.1f%% %7.2f%n",
        name,
        site.vms().size(),
        site.hosts().size(),
        100 * UnevenHalls.worstDeviation(site),
        100 * UnevenHalls.worstDeviation(after),
        preview.moves().size(),
        UnevenHalls.movedBytes(preview) / UnevenHalls.leastBytes(site),
        UnevenHalls.rebalance(after).moves().size(),
        100 * talkInRacks(site),
        100 * talkInRacks(after),
        timeS);
  }

  private static double talkInRacks(Site site) {
    Map<String, Host> hosts = Maps.uniqueIndex(site.hosts(), Host::name);
    Map<String, String> racks = new HashMap<>();
    site.vms().forEach(vm -> racks.put(vm.name(), requireNonNull(hosts.get(vm.host())).rack()));
    return site.traffic().stream()
            .filter(flow -> Objects.equals(racks.get(flow.from()), racks.get(flow.to())))
            .mapToDouble(Flow::bytesPerS)
            .sum()
        / site.traffic().stream().mapToDouble(Flow::bytesPerS).sum();
  }
}
