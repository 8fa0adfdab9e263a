package waves.agent.libvirt;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import waves.agent.qemu.HostMemory;
import waves.site.Dedicated;

/** A host's CPUs, NUMA nodes and huge pages, as its {@code /sys} shows them. */
record HostTopology(Path sys) {
  static final HostTopology OWN = new HostTopology(Path.of("/sys"));

  private static final String CPUS = "devices/system/cpu/";
  private static final String NODES = "devices/system/node/";

  Set<Integer> cpus() throws IOException {
    return numbers(read(CPUS + "online", "0"));
  }

  /** Those that may be given to a guest: the isolated ones, if the host has any. */
  Set<Integer> guestCpus() throws IOException {
    Set<Integer> isolated = numbers(read(CPUS + "isolated", ""));
    return isolated.isEmpty() ? cpus() : isolated;
  }

  /** A kernel without NUMA has no list of nodes, and counts as node 0. */
  Set<Integer> nodes() throws IOException {
    return numbers(read(NODES + "online", "0"));
  }

  /** The CPUs of that one's node, or all if the host lacks it. */
  Set<Integer> near(int cpu) throws IOException {
    for (int node : nodes()) {
      Set<Integer> own = cpusOf(node);
      if (own.contains(cpu)) {
        return own;
      }
    }
    return cpus();
  }

  /**
   * The threads of a core come together, and the last core first: hosts keep the first for
   * themselves.
   */
  List<Integer> byCore(Set<Integer> cpus) throws IOException {
    Map<Integer, Integer> cores = new HashMap<>();
    for (int cpu : cpus) {
      cores.put(
          cpu,
          numbers(read(CPUS + "cpu" + cpu + "/topology/thread_siblings_list", "" + cpu))
              .getFirst());
    }
    List<Integer> sorted = new ArrayList<>(new TreeSet<>(cpus));
    sorted.sort(Comparator.comparing(cpu -> -cores.getOrDefault(cpu, cpu)));
    return sorted;
  }

  /** All that guests could have to themselves, used or not. */
  Dedicated offered() throws IOException {
    Map<String, Long> amounts = countCpus(guestCpus());
    List<SortedSet<Integer>> places = new ArrayList<>(List.of(new TreeSet<>()));
    nodes().forEach(node -> places.add(new TreeSet<>(Set.of(node))));
    for (long pageKib : new HostMemory(sys).pageSizesKib()) {
      for (SortedSet<Integer> place : places) {
        var pool = new Allotment.Pool(pageKib, place, 0);
        amounts.put(pool.key(), sizeKib(pool) >> 10);
      }
    }
    amounts.values().removeIf(amount -> amount == 0);
    return Dedicated.of(amounts);
  }

  boolean hasHugePages() throws IOException {
    return new HostMemory(sys).hasHugePages();
  }

  /** How many these are in all, and on each node. */
  Map<String, Long> countCpus(Set<Integer> some) throws IOException {
    Map<String, Long> counts = new HashMap<>(Map.of("cpus", (long) some.size()));
    for (int node : nodes()) {
      counts.put("node" + node + "_cpus", cpusOf(node).stream().filter(some::contains).count());
    }
    return counts;
  }

  private Set<Integer> cpusOf(int node) throws IOException {
    return numbers(read(NODES + "node" + node + "/cpulist", read(CPUS + "online", "0")));
  }

  /** All the memory that a pool has, used or not. */
  long sizeKib(Allotment.Pool pool) throws IOException {
    var memory = new HostMemory(sys);
    if (pool.nodes().isEmpty()) {
      return memory.sizeKib(pool.pageKib());
    }
    long kib = 0;
    for (int node : pool.nodes()) {
      kib += memory.sizeKib(pool.pageKib(), node);
    }
    return kib;
  }

  /** Reads a set such as {@code 0-3,8}, as libvirt and the kernel print them. */
  static SortedSet<Integer> numbers(String set) {
    SortedSet<Integer> numbers = new TreeSet<>();
    for (String range : Splitter.on(',').trimResults().split(set)) {
      if (range.matches("\\d{1,5}(-\\d{1,5})?")) {
        List<Integer> ends =
            Splitter.on('-').splitToStream(range).map(Integer::valueOf).sorted().toList();
        IntStream.rangeClosed(ends.getFirst(), ends.getLast()).forEach(numbers::add);
      }
    }
    return numbers;
  }

  private String read(String file, String otherwise) throws IOException {
    return Files.exists(sys.resolve(file))
        ? Files.readString(sys.resolve(file)).strip()
        : otherwise;
  }
}
