package waves.world;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.site.Flow;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/**
 * A site and the truth about it. Times are seconds since the evacuation was acknowledged.
 *
 * @param guests by VM; one that is left out is filled in as its operator guesses, or idle
 * @param links by name; one that is left out is filled in at full capacity, with no tenants
 * @param traffic what really flows between VMs
 * @param faults put in time order
 * @param counterRefreshS by link, how often its switch refreshes its counters; the others are live
 * @param memories by VM, how its memory compresses; that of one that is left out does not
 * @param disks by VM; one that is left out writes its disks as its operator guesses
 */
public record World(
    Site site,
    Map<String, Steps<GuestLoad>> guests,
    Map<String, Steps<LinkLoad>> links,
    List<Flow> traffic,
    List<Fault> faults,
    Map<String, Double> counterRefreshS,
    Defects defects,
    Map<String, Steps<GuestMemory>> memories,
    Script script,
    Map<String, DiskLoad> disks) {
  /** The load of a guest that writes nothing. */
  public static final Steps<GuestLoad> IDLE = Steps.constant(new GuestLoad(0, 0));

  private static final Steps<GuestMemory> INCOMPRESSIBLE =
      Steps.constant(GuestMemory.INCOMPRESSIBLE);

  /** With sound guests and hosts, and memory that does not compress. */
  public World(
      Site site,
      Map<String, Steps<GuestLoad>> guests,
      Map<String, Steps<LinkLoad>> links,
      List<Flow> traffic,
      List<Fault> faults,
      Map<String, Double> counterRefreshS) {
    this(
        site,
        guests,
        links,
        traffic,
        faults,
        counterRefreshS,
        Defects.NONE,
        Map.of(),
        Script.NONE,
        Map.of());
  }

  public World {
    Map<String, Steps<GuestLoad>> allGuests = new LinkedHashMap<>();
    for (Vm vm : site.vms()) {
      Steps<GuestLoad> given = guests.get(vm.name());
      allGuests.put(vm.name(), given != null ? given : Steps.constant(GuestLoad.guessed(vm)));
    }
    Map<String, Steps<LinkLoad>> allLinks = new LinkedHashMap<>();
    for (Link link : site.links()) {
      allLinks.put(
          link.name(),
          links.getOrDefault(link.name(), Steps.constant(new LinkLoad(link.bytesPerS(), 0))));
    }
    guests = Collections.unmodifiableMap(allGuests);
    links = Collections.unmodifiableMap(allLinks);
    faults = faults.stream().sorted(Comparator.comparingDouble(Fault::atS)).toList();
  }

  /** With live counters. */
  public World(
      Site site,
      Map<String, Steps<GuestLoad>> guests,
      Map<String, Steps<LinkLoad>> links,
      List<Flow> traffic,
      List<Fault> faults) {
    this(site, guests, links, traffic, faults, Map.of());
  }

  /** The world in which the operator's files are right and nothing fails. */
  public static World asGuessed(Site site) {
    return new World(site, Map.of(), Map.of(), site.traffic(), List.of());
  }

  /** One that a tenant creates is idle, and so is one while it is paused. */
  public Steps<GuestLoad> guest(String vm) {
    Steps<GuestLoad> load = guests.getOrDefault(vm, IDLE);
    double pausedUntilS = defects.pausedUntilS(vm);
    return pausedUntilS > 0 ? load.precededBy(IDLE.initial(), pausedUntilS) : load;
  }

  public Steps<GuestMemory> memory(String vm) {
    return memories.getOrDefault(vm, INCOMPRESSIBLE);
  }

  public GuestMemory memory(String vm, double atS) {
    return memory(vm).at(atS);
  }

  public Steps<LinkLoad> link(String name) {
    return requireNonNull(links.get(name), name);
  }

  public World withSite(Site other) {
    return new World(
        other, guests, links, traffic, faults, counterRefreshS, defects, memories, script, disks);
  }

  public World withFaults(List<Fault> others) {
    return new World(
        site, guests, links, traffic, others, counterRefreshS, defects, memories, script, disks);
  }

  public World withDefects(Defects others) {
    return new World(
        site, guests, links, traffic, faults, counterRefreshS, others, memories, script, disks);
  }

  public World withMemories(Map<String, Steps<GuestMemory>> others) {
    return new World(
        site, guests, links, traffic, faults, counterRefreshS, defects, others, script, disks);
  }

  public World withDisks(Map<String, DiskLoad> others) {
    return new World(
        site, guests, links, traffic, faults, counterRefreshS, defects, memories, script, others);
  }

  public DiskLoad disk(String name) {
    return disks.get(name) instanceof DiskLoad given
        ? given
        : DiskLoad.guessed(
            site.vms().stream().filter(vm -> vm.name().equals(name)).findAny().orElseThrow());
  }

  public World withScript(Script other) {
    return new World(
        site, guests, links, traffic, faults, counterRefreshS, defects, memories, other, disks);
  }

  /** The links that some path between two halls has. Nothing crosses any other. */
  public List<Link> linksInUse() {
    Set<Link> used =
        site.allPaths().stream().flatMap(path -> path.links().stream()).collect(toSet());
    return site.links().stream().filter(used::contains).toList();
  }

  /** The odd schedulers stand in the hall that is being emptied, and so the majority outside it. */
  public String hallOfScheduler(int number) {
    List<String> halls = List.copyOf(site.halls());
    return halls.get(number % 2 == 0 && halls.size() > 1 ? 1 : 0);
  }

  /** When a link next changes, or infinity. */
  public double nextLinkChange(double atS) {
    double next = Double.POSITIVE_INFINITY;
    for (Link link : site.links()) {
      next = Math.min(next, link(link.name()).nextChange(atS));
    }
    return next;
  }

  /**
   * The share of the moving VMs' memory that is left if all are compressed that may be, with
   * references.
   */
  public double packed() {
    double bytes = 0;
    double leftBytes = 0;
    for (Vm vm : site.moving()) {
      bytes += vm.memoryBytes();
      leftBytes +=
          vm.memoryBytes() * (site.mayCompress(vm) ? memory(vm.name(), 0).onDisk().sentShare() : 1);
    }
    return bytes > 0 ? leftBytes / bytes : 1;
  }

  /** The time that the paths need to carry every moving VM's memory once, or infinity. */
  public double floorS() {
    return Floor.of(this);
  }

  /**
   * Divides memory, hot sets, the deadline, the split limit and every {@code at_s}. Rates and
   * clocks stay.
   */
  public World shrink(int factor) {
    return factor == 1 ? this : new Shrink(factor).of(this);
  }
}
