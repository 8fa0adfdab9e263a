package waves.agent.libvirt;

import static waves.agent.libvirt.HostTopology.numbers;
import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.w3c.dom.Element;
import waves.agent.hypervisor.Compatibility.Way;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.HostMemory;
import waves.site.Dedicated;

/**
 * The parts of a host that a guest has to itself.
 *
 * @param cpus those that it is pinned to, unless they are more than its vCPUs, and so a pool that
 *     guests share
 */
record Allotment(SortedSet<Integer> cpus, List<Pool> memory) implements Need {

  private static final long SMALL_PAGE_KIB = 4;

  /**
   * Memory of one kind.
   *
   * @param pageKib 0 for ordinary pages
   * @param nodes empty for any
   */
  record Pool(long pageKib, SortedSet<Integer> nodes, long kib) {
    boolean covers(Pool other) {
      return pageKib == other.pageKib
          && (nodes.isEmpty() || (!other.nodes.isEmpty() && nodes.containsAll(other.nodes)));
    }

    boolean isPlain() {
      return pageKib == 0 && nodes.isEmpty();
    }

    /** Its name among {@link Dedicated} amounts, if it has at most one node. */
    String key() {
      return (nodes.isEmpty() ? "" : "node" + nodes.first() + "_") + HostMemory.key(pageKib);
    }

    String words() {
      if (isPlain()) {
        return "memory outside its huge pages";
      }
      return (pageKib > 0 ? "huge pages of %d KiB".formatted(pageKib) : "memory")
          + (nodes.isEmpty() ? "" : " on NUMA node " + Joiner.on(',').join(nodes));
    }
  }

  static Allotment of(Element domain) throws IOException {
    return of(domain, HostTopology.OWN);
  }

  /** What the definition takes on that host, whose mounts give unsized huge pages their size. */
  static Allotment of(Element domain, HostTopology host) throws IOException {
    List<Pool> memory = new ArrayList<>();
    for (Element cell : children(child(child(domain, "cpu"), "numa"), "cell")) {
      int id = (int) number(cell.getAttribute("id"));
      memory.add(pool(domain, id, number(cell.getAttribute("memory")), host));
    }
    if (memory.isEmpty()) { // The domain's total includes its memory devices, unlike its cells.
      memory.add(pool(domain, 0, number(Xml.text(domain, "memory")), host));
    } else {
      for (Element device : children(child(domain, "devices"), "memory")) {
        if (device.getAttribute("model").matches("dimm|virtio-mem")) {
          memory.add(poolOfDevice(domain, device, host));
        }
      }
    }
    return new Allotment(ownCpus(domain), memory);
  }

  /** The {@link #cpus} of a definition. */
  static SortedSet<Integer> ownCpus(Element domain) {
    long vcpus = number(Xml.text(domain, "vcpu"));
    List<Element> pins = children(child(domain, "cputune"), "vcpupin");
    SortedSet<Integer> cpus =
        numbers(pins.size() < vcpus ? Xml.attribute(domain, "vcpu", "cpuset") : "");
    pins.forEach(pin -> cpus.addAll(numbers(pin.getAttribute("cpuset"))));
    return cpus.size() <= vcpus ? cpus : new TreeSet<>();
  }

  /** What the plan adds up. Memory that may lie on several nodes counts on none of them. */
  Dedicated counted(HostTopology host) throws IOException {
    Map<String, Long> amounts = host.countCpus(cpus);
    for (Pool pool : drawnOn()) {
      if (pool.nodes.size() <= 1) {
        amounts.put(pool.key(), Math.ceilDiv(kibIn(pool), 1024));
      }
    }
    amounts.values().removeIf(amount -> amount == 0);
    return Dedicated.of(amounts);
  }

  /** Whether it has more than plain memory. */
  boolean holdsAny() {
    return !cpus.isEmpty() || !memory.stream().allMatch(Pool::isPlain);
  }

  /** What a survey asks about. The plan adds up plain memory. */
  Allotment withoutPlainMemory() {
    return new Allotment(cpus, memory.stream().filter(pool -> !pool.isPlain()).toList());
  }

  @Override
  public String words() {
    List<String> words = new ArrayList<>(cpus.isEmpty() ? List.of() : List.of("CPUs of its own"));
    memory.forEach(pool -> words.add("%d MiB of %s".formatted(pool.kib >> 10, pool.words())));
    return String.join(" and ", words);
  }

  /** Its own host would count the guest as being in its own way. */
  @Override
  public Way way() {
    return Way.OUT;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    try {
      var _ = fit(HostTopology.OWN, host.allotments().ofGuests());
      return Optional.empty();
    } catch (GuestRefusedException refusal) {
      return Optional.ofNullable(refusal.getMessage());
    }
  }

  /**
   * Returns a free CPU of the same node for each of its own that is taken or missing. It throws if
   * there is no room. On a host with no huge pages only its row limits plain memory, which the
   * operator may overcommit.
   */
  Map<Integer, Integer> fit(HostTopology host, Collection<Allotment> others) throws IOException {
    for (Pool pool : drawnOn()) {
      long freeKib =
          host.sizeKib(pool) - others.stream().mapToLong(other -> other.kibIn(pool)).sum();
      if (freeKib < kibIn(pool) && (!pool.isPlain() || host.hasHugePages())) {
        throw new GuestRefusedException(
            "it has %d MiB of %s left, and not %d"
                .formatted(Math.max(0, freeKib) >> 10, pool.words(), kibIn(pool) >> 10));
      }
    }
    Set<Integer> free = new TreeSet<>(host.cpus());
    others.forEach(other -> free.removeAll(other.cpus));
    List<Integer> spare =
        host.byCore(Sets.difference(Sets.intersection(free, host.guestCpus()), cpus));
    Map<Integer, Integer> instead = new TreeMap<>();
    for (int cpu : host.byCore(Sets.difference(cpus, free))) {
      Integer other =
          spare.stream()
              .filter(host.near(cpu)::contains)
              .findFirst()
              .orElseThrow(() ->
                  new GuestRefusedException("it has no free CPU to pin in place of CPU " + cpu));
      spare.remove(other);
      instead.put(cpu, other);
    }
    return instead;
  }

  /**
   * Pins a definition to the CPUs that {@link #fit} chose, wherever it names its own and no others.
   */
  static void repin(Element domain, Map<Integer, Integer> instead) {
    Set<Integer> own = ownCpus(domain);
    for (Element part : Xml.descendants(domain)) {
      Set<Integer> named = numbers(part.getAttribute("cpuset"));
      if (own.containsAll(named) && named.stream().anyMatch(instead::containsKey)) {
        part.setAttribute(
            "cpuset",
            Joiner.on(',')
                .join(named.stream().map(cpu -> instead.getOrDefault(cpu, cpu)).sorted().toList()));
      }
    }
  }

  /** The pages of a node are among the whole host's too. */
  private List<Pool> drawnOn() {
    List<Pool> pools = new ArrayList<>(memory);
    memory.forEach(pool -> pools.add(new Pool(pool.pageKib, new TreeSet<>(), pool.kib)));
    return pools;
  }

  private long kibIn(Pool pool) {
    return memory.stream().filter(pool::covers).mapToLong(Pool::kib).sum();
  }

  /**
   * A DIMM or virtio-mem device is backed like the guest's node that it is plugged into, unless it
   * names its own page size or host nodes. Of virtio-mem, only the plugged part takes room.
   */
  private static Pool poolOfDevice(Element domain, Element device, HostTopology host)
      throws IOException {
    Element target = child(device, "target");
    long kib =
        device.getAttribute("model").equals("dimm")
            ? number(Xml.text(target, "size"))
            : Math.max(number(Xml.text(target, "current")), number(Xml.text(target, "requested")));
    Pool ofCell = pool(domain, (int) number(Xml.text(target, "node")), kib, host);
    long pageKib = number(Xml.text(child(device, "source"), "pagesize"));
    SortedSet<Integer> nodes = numbers(Xml.text(child(device, "source"), "nodemask"));
    return new Pool(
        pageKib == 0 ? ofCell.pageKib : hugeOrPlain(pageKib),
        nodes.isEmpty() ? ofCell.nodes : nodes,
        kib);
  }

  private static long hugeOrPlain(long pageKib) {
    return pageKib > SMALL_PAGE_KIB ? pageKib : 0;
  }

  /** A setting for one of the guest's own nodes outranks one for all. */
  private static Pool pool(Element domain, int cell, long kib, HostTopology host)
      throws IOException {
    Element huge = child(child(domain, "memoryBacking"), "hugepages");
    long pageKib =
        huge != null && child(huge, "page") == null
            ? new HostMemory(host.sys()).defaultHugePageKib()
            : 0;
    for (Element page : children(huge, "page")) {
      if (page.hasAttribute("nodeset")
          ? numbers(page.getAttribute("nodeset")).contains(cell)
          : pageKib == 0) {
        pageKib = number(page.getAttribute("size"));
      }
    }
    Element tuning = child(domain, "numatune");
    Element binding =
        children(tuning, "memnode").stream()
            .filter(node -> number(node.getAttribute("cellid")) == cell)
            .findAny()
            .orElse(child(tuning, "memory"));
    boolean bound = binding != null && binding.getAttribute("mode").matches("|strict|restrictive");
    return new Pool(
        hugeOrPlain(pageKib),
        numbers(binding != null && bound ? binding.getAttribute("nodeset") : ""),
        kib);
  }

  private static long number(String text) {
    return Objects.requireNonNullElse(Longs.tryParse(text.strip()), 0L);
  }
}
