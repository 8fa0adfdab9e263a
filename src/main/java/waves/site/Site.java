package waves.site;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** An inventory, and the evacuation that it was written for. */
public record Site(
    List<Link> links,
    Limits limits,
    Evacuation evacuation,
    List<Host> hosts,
    List<Vm> vms,
    List<Flow> traffic,
    List<Store> stores) {
  private static final double DAY_MS = 86_400_000;

  /** One that says nothing of its storage. */
  public Site(
      List<Link> links,
      Limits limits,
      Evacuation evacuation,
      List<Host> hosts,
      List<Vm> vms,
      List<Flow> traffic) {
    this(links, limits, evacuation, hosts, vms, traffic, List.of());
  }

  /** The ways from one hall to another. */
  public List<LinkPath> paths(String from, String to) {
    return links.stream().filter(link -> link.joins(from, to)).map(LinkPath::of).toList();
  }

  /** The links that join the two halls of the evacuation. */
  public List<Link> crossings() {
    return paths(evacuation.from(), evacuation.to()).stream()
        .flatMap(path -> path.links().stream())
        .toList();
  }

  /** The most that migration may put on a link in any second. */
  public double budgetBytesPerS(Link link) {
    return link.bytesPerS() * limits.migrationShare();
  }

  /** The part of what migration may put on the crossings that is not packet headers. */
  public double payloadShare() {
    double all = 0;
    double payload = 0;
    for (Link link : crossings()) {
      all += link.bytesPerS();
      payload += link.bytesPerS() * link.payloadShare();
    }
    return all > 0 ? payload / all : 1;
  }

  public boolean namesEveryMtu() {
    return crossings().stream().allMatch(link -> link.mtu() > 0);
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
    return new Site(assumed, limits, evacuation, hosts, vms, traffic, stores);
  }

  /** The VMs that live in the hall to be emptied. */
  public List<Vm> moving() {
    Set<String> leaving =
        hosts.stream()
            .filter(host -> host.hall().equals(evacuation.from()))
            .map(Host::name)
            .collect(Collectors.toSet());
    return vms.stream().filter(vm -> leaving.contains(vm.host())).toList();
  }

  /** How long after its acknowledgement the last window opens, or a day if that is less. */
  public double lastOpeningS(long acknowledgedEpochMs) {
    double lastMs =
        Math.max(
            (double) acknowledgedEpochMs,
            SwitchWindow.of(moving(), acknowledgedEpochMs).opensEpochMs());
    return (Math.min(lastMs - (double) acknowledgedEpochMs, DAY_MS)) / 1e3;
  }

  /** The same site, where declared groups may cross in several commits if they must. */
  public Site withStaging() {
    return withLimits(limits.withStaging());
  }

  public Site withLimits(Limits others) {
    return new Site(links, others, evacuation, hosts, vms, traffic, stores);
  }

  public Site withEvacuation(Evacuation other) {
    return new Site(links, limits, other, hosts, vms, traffic, stores);
  }

  public Site withHosts(List<Host> others) {
    return new Site(links, limits, evacuation, others, vms, traffic, stores);
  }

  public Site withTraffic(List<Flow> flows) {
    return new Site(links, limits, evacuation, hosts, vms, flows, stores);
  }

  public Site withVms(List<Vm> others) {
    return new Site(links, limits, evacuation, hosts, others, traffic, stores);
  }

  public Site withStores(List<Store> others) {
    return new Site(links, limits, evacuation, hosts, vms, traffic, others);
  }

  /** Whether both the site and the VM allow its memory to be compressed. */
  public boolean mayCompress(Vm vm) {
    return limits.compression() && vm.compression().allowed();
  }
}
