package waves.planner.preview;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import waves.planner.PlanInput;
import waves.planner.cost.Backlog;
import waves.planner.model.PastMoves;
import waves.planner.placement.Rebalancer;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;

/**
 * Halls that were filled unevenly in several ways, and the least memory that could even one out.
 */
final class UnevenHalls {
  /** How a hall came to be uneven. */
  enum History {
    /** Each host was filled to a share of its own. */
    RANDOM,
    /** Hosts were filled one after another, and the last are empty. */
    PACKED,
    /** A tenth of the hosts are new. */
    NEW_HOSTS,
    /** A few hosts are nearly full. */
    HOT_SPOTS,
    /** Each host's VMs are mostly of one flavour, so memory and vCPUs disagree. */
    FLAVOURS
  }

  private UnevenHalls() {}

  /** Hosts of three sizes, and VMs of 2 to 128 GiB that belong to apps of ten, which talk. */
  static Site draw(History history, int vmCount, long seed) {
    var random = new SplittableRandom(seed);
    List<Host> hosts = new ArrayList<>();
    List<Vm> vms = new ArrayList<>();
    double mean = random.nextDouble(0.45, 0.65);
    double largeShare = random.nextDouble(0.03, 0.15);
    while (vms.size() < vmCount) {
      int size = 2 + random.nextInt(3);
      var host =
          new Host(
              "h" + hosts.size(),
              "a",
              "r" + hosts.size() / 20,
              (256L << 30) * size,
              16 * size,
              25 * Units.GBPS);
      hosts.add(host);
      double share =
          switch (history) {
            case RANDOM, FLAVOURS -> mean + random.nextDouble(-0.3, 0.3);
            case PACKED -> random.nextDouble() < mean / 0.9 ? 0.9 : 0;
            case NEW_HOSTS -> random.nextInt(10) == 0 ? 0 : mean + random.nextDouble(-0.05, 0.1);
            case HOT_SPOTS -> random.nextInt(8) == 0 ? 0.95 : mean + random.nextDouble(-0.08, 0.04);
          };
      int flavour = random.nextInt(3);
      long bytes = 0;
      double vcpus = 0;
      for (int misses = 0; misses < 5; ) {
        long gib =
            random.nextDouble() < largeShare ? 32L << random.nextInt(3) : 2L << random.nextInt(4);
        int gibPerVcpu =
            2
                << (history == History.FLAVOURS && random.nextInt(4) > 0
                    ? flavour
                    : random.nextInt(3));
        double cpus = Math.clamp((double) gib / gibPerVcpu, 1, 32);
        if ((double) (bytes + (gib << 30)) > share * (double) host.memoryBytes()
            || vcpus + cpus > 4 * host.cores()) {
          misses++;
          continue;
        }
        bytes += gib << 30;
        vcpus += cpus;
        String spread =
            random.nextInt(10) == 0
                ? "spread-%d-%d".formatted(random.nextInt(vmCount / 400 + 1), vms.size() % 97)
                : "";
        vms.add(
            new Vm(
                "vm" + vms.size(),
                host.name(),
                gib << 30,
                cpus,
                "",
                "",
                spread,
                0.3,
                0.99,
                5 * Units.MB,
                null,
                List.of()));
      }
    }
    List<Vm> shuffled = new ArrayList<>(vms);
    Collections.shuffle(shuffled, random);
    List<Flow> flows = new ArrayList<>();
    for (List<Vm> app : Lists.partition(shuffled, 10)) {
      app.stream()
          .skip(1)
          .forEach(vm ->
              flows.add(
                  new Flow(app.getFirst().name(), vm.name(), random.nextDouble(10) * Units.MBPS)));
    }
    return new Site(
        List.of(),
        new Limits(0.7, 100 * Units.GBPS, 10 * Units.GBPS, 0.3, 0.99, 600, 4, false),
        Evacuation.NONE,
        hosts,
        vms,
        flows);
  }

  /** Every VM of the site may be moved. */
  static PlanInput input(Site site) {
    Map<String, String> halls =
        site.hosts().stream().collect(Collectors.toMap(Host::name, Host::hall));
    Map<String, Goal> goals = new LinkedHashMap<>();
    site.vms()
        .forEach(vm ->
            goals.put(
                vm.name(),
                new Goal(
                    List.of(requireNonNull(halls.get(vm.host()))), "", 0, null, Goal.REBALANCE)));
    return new PlanInput(new Backlog(site, goals, Map.of(), Controls.NONE, 0), Map.of(), Map.of());
  }

  static Preview rebalance(Site site) {
    return RebalancePreview.of(
        input(site), PastMoves.NONE, site.hosts().stream().map(Host::name).collect(toSet()));
  }

  static Site after(Site site, Preview preview) {
    Map<String, String> hosts = new HashMap<>();
    preview.moves().forEach(move -> hosts.put(move.vm(), move.toHost()));
    return site.withVms(
        site.vms().stream().map(vm -> vm.on(hosts.getOrDefault(vm.name(), vm.host()))).toList());
  }

  static double movedBytes(Preview preview) {
    return preview.moves().stream().mapToDouble(move -> (double) move.memoryBytes()).sum();
  }

  /** How far the furthest host lies from the mean, in memory or in vCPUs. */
  static double worstDeviation(Site site) {
    ListMultimap<String, Vm> residents = Multimaps.index(site.vms(), Vm::host);
    double worst = 0;
    for (Measure measure : measures(site)) {
      double mean = measure.mean(site);
      for (Host host : site.hosts()) {
        worst =
            Math.max(
                worst,
                Math.abs(
                    measure.used(residents.get(host.name())) / measure.size.applyAsDouble(host)
                        - mean));
      }
    }
    return worst;
  }

  /**
   * No plan that brings every host within the band can move less memory than this. It is the most
   * of what must leave the hosts and what must arrive on them, were VMs divisible and free of
   * rules.
   */
  static double leastBytes(Site site) {
    ListMultimap<String, Vm> residents = Multimaps.index(site.vms(), Vm::host);
    Map<String, Double> leaving = new HashMap<>();
    double arriving = 0;
    for (Measure measure : measures(site)) {
      double mean = measure.mean(site);
      double lacking = 0;
      for (Host host : site.hosts()) {
        double size = measure.size.applyAsDouble(host);
        double used = measure.used(residents.get(host.name()));
        leaving.merge(
            host.name(),
            measure.leastBytesWith(
                used - (mean + Rebalancer.BAND) * size, residents.get(host.name())),
            Math::max);
        lacking += Math.max(0, (mean - Rebalancer.BAND) * size - used);
      }
      arriving = Math.max(arriving, measure.leastBytesWith(lacking, site.vms()));
    }
    return Math.max(arriving, leaving.values().stream().mapToDouble(Double::doubleValue).sum());
  }

  private static List<Measure> measures(Site site) {
    return List.of(
        new Measure(vm -> (double) vm.memoryBytes(), host -> (double) host.memoryBytes()),
        new Measure(Vm::vcpus, host -> host.cores() * site.limits().vcpusPerCore()));
  }

  /** Memory, or vCPUs. */
  private record Measure(ToDoubleFunction<Vm> use, ToDoubleFunction<Host> size) {
    double used(List<Vm> vms) {
      return vms.stream().mapToDouble(use).sum();
    }

    double mean(Site site) {
      return used(site.vms()) / site.hosts().stream().mapToDouble(size).sum();
    }

    /** The least memory in parts of these VMs that have so much of it together. */
    double leastBytesWith(double amount, List<Vm> vms) {
      double bytes = 0;
      double left = Math.max(0, amount);
      for (Vm vm :
          vms.stream()
              .sorted(
                  Comparator.comparingDouble(
                      one -> (double) one.memoryBytes() / use.applyAsDouble(one)))
              .toList()) {
        double part = Math.min(left, use.applyAsDouble(vm));
        bytes += part / use.applyAsDouble(vm) * (double) vm.memoryBytes();
        left -= part;
      }
      return bytes;
    }
  }
}
