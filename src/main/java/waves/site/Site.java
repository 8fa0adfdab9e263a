package waves.site;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An inventory, and the evacuation that it was written for. */
public record Site(
    List<Link> links,
    Limits limits,
    Evacuation evacuation,
    List<Host> hosts,
    List<Vm> vms,
    List<Flow> traffic,
    List<Store> stores,
    List<GivenPath> paths) {
  private static final double DAY_MS = 86_400_000;

  /** One that says nothing of its storage, and whose only paths are its links. */
  public Site(
      List<Link> links,
      Limits limits,
      Evacuation evacuation,
      List<Host> hosts,
      List<Vm> vms,
      List<Flow> traffic) {
    this(links, limits, evacuation, hosts, vms, traffic, List.of(), List.of());
  }

  public boolean hasEvacuation() {
    return !evacuation.equals(Evacuation.NONE);
  }

  /** The places that have hosts, or that the evacuation names. Any other is a junction. */
  public Set<String> halls() {
    Set<String> halls = new LinkedHashSet<>();
    if (hasEvacuation()) {
      halls.add(evacuation.from());
      halls.addAll(evacuation.targets());
    }
    hosts.forEach(host -> halls.add(host.hall()));
    return halls;
  }

  /** The ways from one hall to another. Within a hall there is one, of no link. */
  public List<LinkPath> paths(String from, String to) {
    if (from.equals(to)) {
      return List.of(LinkPath.within(from));
    }
    return linksAndPaths()
        .map(path -> path.from().equals(from) ? path : path.reversed())
        .filter(path -> path.from().equals(from) && path.to().equals(to))
        .toList();
  }

  /** Whether the files let a VM of that hall move live to whichever of these its group goes to. */
  public boolean canFollow(Vm vm, String hall, List<String> targets) {
    return vm.coldMoveReason() == null
        && targets.stream().allMatch(to -> !paths(hall, to).isEmpty() && hasHostFor(vm, to));
  }

  private boolean hasHostFor(Vm vm, String hall) {
    return hosts.stream()
        .anyMatch(host ->
            host.hall().equals(hall)
                && host.memoryBytes() >= vm.memoryBytes()
                && Constraint.broken(vm, host, List.of()) == null);
  }

  /** The {@link #paths(String, String)} between every two different places at once. */
  public ListMultimap<HallPair, LinkPath> pathsByEnds() {
    return Multimaps.index(
        linksAndPaths().flatMap(path -> Stream.of(path, path.reversed())).iterator(),
        LinkPath::halls);
  }

  /** Each path between two halls, in one of its directions. */
  public List<LinkPath> allPaths() {
    Set<String> halls = halls();
    return linksAndPaths()
        .filter(path -> halls.contains(path.from()) && halls.contains(path.to()))
        .toList();
  }

  /** For each two halls that a path joins, both ways round, the greatest length of their paths. */
  public Map<HallPair, Double> longestBetweenHalls(ToDoubleFunction<LinkPath> length) {
    Map<HallPair, Double> longest = new HashMap<>();
    for (LinkPath path : allPaths()) {
      longest.merge(path.halls(), length.applyAsDouble(path), Math::max);
      longest.merge(path.halls().reversed(), length.applyAsDouble(path), Math::max);
    }
    return longest;
  }

  private Stream<LinkPath> linksAndPaths() {
    var byName = Multimaps.index(paths.isEmpty() ? List.<Link>of() : links, Link::name);
    return Stream.concat(
        links.stream().map(LinkPath::of),
        paths.stream().flatMap(path -> path.over(byName).stream()));
  }

  /**
   * The direction that a link's counters call out. It leads away from the hall to be evacuated, if
   * a path from there has the link, and else from the end that the site names first.
   */
  public Hop outward(Link link) {
    return linksAndPaths()
        .flatMap(path -> Stream.of(path, path.reversed()))
        .filter(path -> path.from().equals(evacuation.from()))
        .flatMap(path -> path.hops().stream())
        .filter(hop -> hop.link().equals(link))
        .findFirst()
        .orElse(new Hop(link, link.hallA()));
  }

  /** The links of the evacuation's paths. */
  public List<Link> crossings() {
    return evacuation.targets().stream()
        .flatMap(to -> paths(evacuation.from(), to).stream())
        .flatMap(path -> path.links().stream())
        .distinct()
        .toList();
  }

  /** The most that migration may put on a link in any second. */
  public double budgetBytesPerS(Link link) {
    return link.bytesPerS() * limits.migrationShare();
  }

  /** The part of what migration may put on the links that is not packet headers. */
  public double payloadShare() {
    double all = 0;
    double payload = 0;
    for (Link link : links) {
      all += link.bytesPerS();
      payload += link.bytesPerS() * link.payloadShare();
    }
    return all > 0 ? payload / all : 1;
  }

  public boolean namesEveryMtu() {
    return links.stream().allMatch(link -> link.mtu() > 0);
  }

  /** The same site as real agents take it, with {@link Link#ASSUMED_MTU} where it names none. */
  public Site withAssumedMtu() {
    List<Link> assumed =
        links.stream()
            .map(link ->
                link.mtu() > 0
                    ? link
                    : new Link(
                        link.name(),
                        link.hallA(),
                        link.hallB(),
                        link.bytesPerS(),
                        Link.ASSUMED_MTU))
            .toList();
    return withLinks(assumed);
  }

  /** The VMs that live in the hall to be emptied. */
  public List<Vm> moving() {
    Set<String> leaving =
        hosts.stream()
            .filter(host -> host.hall().equals(evacuation.from()))
            .map(Host::name)
            .collect(Collectors.toSet());
    return vms.stream().filter(vm -> leaving.contains(vm.host())).map(Vm::asItMoves).toList();
  }

  /** How long after its acknowledgement the last window opens, or a day if that is less. */
  public double lastOpeningS(long acknowledgedEpochMs) {
    double lastMs =
        Math.max(
            (double) acknowledgedEpochMs,
            SwitchWindow.of(moving(), acknowledgedEpochMs).opensEpochMs());
    return (Math.min(lastMs - (double) acknowledgedEpochMs, DAY_MS)) / 1e3;
  }

  /**
   * Only these halls, and beyond them the VMs that theirs talk to or share a declared group with.
   */
  public Site around(Set<String> halls) {
    Set<String> keptHosts =
        hosts.stream()
            .filter(host -> halls.contains(host.hall()))
            .map(Host::name)
            .collect(Collectors.toCollection(HashSet::new));
    if (keptHosts.size() == hosts.size()) {
      return this;
    }
    Set<String> kept = new HashSet<>();
    Set<String> groups = new HashSet<>();
    for (Vm vm : vms) {
      if (keptHosts.contains(vm.host())) {
        kept.add(vm.name());
        groups.add(vm.affinityGroup());
      }
    }
    groups.remove("");
    List<Flow> flows =
        traffic.stream()
            .filter(flow -> kept.contains(flow.from()) || kept.contains(flow.to()))
            .toList();
    flows.forEach(flow -> Collections.addAll(kept, flow.from(), flow.to()));
    List<Vm> keptVms =
        vms.stream()
            .filter(vm -> kept.contains(vm.name()) || groups.contains(vm.affinityGroup()))
            .toList();
    keptVms.forEach(vm -> keptHosts.add(vm.host()));
    return withHosts(hosts.stream().filter(host -> keptHosts.contains(host.name())).toList())
        .withVms(keptVms)
        .withTraffic(flows);
  }

  /** The same site, where declared groups may cross in several commits if they must. */
  public Site withStaging() {
    return withLimits(limits.withStaging());
  }

  public Site withLinks(List<Link> others) {
    return new Site(others, limits, evacuation, hosts, vms, traffic, stores, paths);
  }

  public Site withPaths(List<GivenPath> others) {
    return new Site(links, limits, evacuation, hosts, vms, traffic, stores, others);
  }

  public Site withLimits(Limits others) {
    return new Site(links, others, evacuation, hosts, vms, traffic, stores, paths);
  }

  public Site withEvacuation(Evacuation other) {
    return new Site(links, limits, other, hosts, vms, traffic, stores, paths);
  }

  public Site withHosts(List<Host> others) {
    return new Site(links, limits, evacuation, others, vms, traffic, stores, paths);
  }

  public Site withTraffic(List<Flow> flows) {
    return new Site(links, limits, evacuation, hosts, vms, flows, stores, paths);
  }

  public Site withVms(List<Vm> others) {
    return new Site(links, limits, evacuation, hosts, others, traffic, stores, paths);
  }

  public Site withStores(List<Store> others) {
    return new Site(links, limits, evacuation, hosts, vms, traffic, others, paths);
  }

  /** Whether both the site and the VM allow its memory to be compressed. */
  public boolean mayCompress(Vm vm) {
    return limits.compression() && vm.compression().allowed();
  }
}
