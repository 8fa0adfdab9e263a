package waves.world.generate;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Vm;

/** A hall that is built host by host as VMs are packed into it, which proves that they fit. */
final class Hall {
  private static final double CORES = 128;
  private static final int HOSTS_FOR_EACH_LARGE = 24;

  private static final class Bin {
    final Host host;
    final Set<String> spreadGroups = new HashSet<>();
    final Set<String> rackGroups;
    double freeBytes;
    double freeVcpus;

    Bin(Host host, double fill, Limits limits, Set<String> rackGroups) {
      this.host = host;
      this.rackGroups = rackGroups;
      this.freeBytes = host.memoryBytes() * fill;
      this.freeVcpus = CORES * limits.vcpusPerCore();
    }

    boolean takes(Vm vm) {
      return vm.memoryBytes() <= freeBytes
          && vm.vcpus() <= freeVcpus
          && host.labels().containsAll(vm.rules().needs())
          && !groups(vm).contains(vm.spreadGroup());
    }

    void add(Vm vm) {
      freeBytes -= vm.memoryBytes();
      freeVcpus -= vm.vcpus();
      if (!vm.spreadGroup().isEmpty()) {
        groups(vm).add(vm.spreadGroup());
      }
    }

    private Set<String> groups(Vm vm) {
      return vm.rules().spreadByRack() ? rackGroups : spreadGroups;
    }
  }

  private final String letter;
  private final int hostGib;
  private final double fill;
  private final Recipe recipe;
  private final Limits limits;
  private final Dice dice;
  private final List<Bin> bins = new ArrayList<>();
  private final Map<String, Set<String>> groupsByRack = new HashMap<>();
  private final Map<String, String> hostByVm = new HashMap<>();

  Hall(String letter, int hostGib, double fill, Recipe recipe, Limits limits, Dice dice) {
    this.letter = letter;
    this.hostGib = hostGib;
    this.fill = fill;
    this.recipe = recipe;
    this.limits = limits;
    this.dice = dice;
  }

  /** Another host of the same make. */
  static Host like(Host model, String name, String hall, String rack) {
    return new Host(
            name, hall, rack, model.memoryBytes(), model.cores(), model.migrationBytesPerS())
        .withLabels(model.labels());
  }

  String name() {
    return "hall-" + letter;
  }

  List<Host> hosts() {
    return bins.stream().map(bin -> bin.host).toList();
  }

  Vm housed(Vm vm) {
    return vm.on(hostByVm.getOrDefault(vm.name(), vm.host()));
  }

  /** First fit. Hosts only fill up, so the search for a size resumes where the last one began. */
  void pack(List<Vm> vms) {
    Map<Long, Integer> firstWithRoom = new HashMap<>();
    for (Vm vm : vms) {
      int index = firstWithRoom.getOrDefault(vm.memoryBytes(), 0);
      while (bin(index).freeBytes < vm.memoryBytes()) {
        index++;
      }
      firstWithRoom.put(vm.memoryBytes(), index);
      while (!bin(index).takes(vm)) {
        index++;
      }
      bin(index).add(vm);
      hostByVm.put(vm.name(), bin(index).host.name());
    }
  }

  private Bin bin(int index) {
    if (index == bins.size()) {
      Host host = GeneratedRules.labelled(host(index), recipe);
      var rackGroups = groupsByRack.computeIfAbsent(host.rack(), _ -> new HashSet<>());
      bins.add(new Bin(host, fill, limits, rackGroups));
    }
    return bins.get(index);
  }

  private Host host(int index) {
    boolean unlike = recipe.has(Trait.UNLIKE_HOSTS);
    double size = unlike ? dice.pick(List.of(0.5, 1.0, 1.0, 2.0)) : 1;
    double gbps = unlike ? dice.chance(0.03) ? 2.5 : dice.pick(List.of(10, 25, 25, 100)) : 25;
    if (recipe.has(Trait.FAST_LINKS)) {
      gbps = dice.pick(List.of(10, 25, 25, 25, 25, 25, 25, 100, 100, 100));
    }
    if (recipe.has(Trait.HUGE_GUESTS) && index % HOSTS_FOR_EACH_LARGE == 1) {
      size = 2048.0 / hostGib;
      gbps = 100;
    }
    int rack = index / (recipe.has(Trait.TIGHT_RACKS) ? 16 : 2);
    return new Host(
        "%s-%04d".formatted(letter, index),
        name(),
        "r%s-%03d".formatted(letter, rack),
        (long) (hostGib * size * GIB),
        CORES,
        gbps * GBPS);
  }
}
