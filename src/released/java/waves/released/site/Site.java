package waves.released.site;

import com.google.common.collect.Multimaps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  private Stream<LinkPath> linksAndPaths() {
    var byName = Multimaps.index(paths.isEmpty() ? List.<Link>of() : links, Link::name);
    return Stream.concat(
        links.stream().map(LinkPath::of),
        paths.stream().flatMap(path -> path.over(byName).stream()));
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

  public Site withHosts(List<Host> others) {
    return new Site(links, limits, evacuation, others, vms, traffic, stores, paths);
  }

  public Site withTraffic(List<Flow> flows) {
    return new Site(links, limits, evacuation, hosts, vms, flows, stores, paths);
  }

  public Site withVms(List<Vm> others) {
    return new Site(links, limits, evacuation, hosts, others, traffic, stores, paths);
  }

  /** Whether both the site and the VM allow its memory to be compressed. */
  public boolean mayCompress(Vm vm) {
    return limits.compression() && vm.compression().allowed();
  }
}
