package waves.released.format5;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.Inventory;
import waves.released.site.Host;
import waves.released.site.Site;
import waves.released.site.Vm;

/** One inventory, decoded and indexed. It never changes, so any thread may read it. */
public final class SiteIndex {
  /** What a ledger has before its first inventory. */
  static final SiteIndex NONE =
      new SiteIndex(Inventories.decode(Inventory.getDefaultInstance()), 0);

  private final long number;
  private final Site site;
  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<String, Vm> rows;
  private final ListMultimap<String, Host> racksToEmpty;
  private final ListMultimap<String, Host> halls;

  SiteIndex(Site site, long number) {
    this.number = number;
    rows = HashMap.newHashMap(site.vms().size());
    this.site = site;
    site.hosts().forEach(host -> hosts.put(host.name(), host));
    site.vms().forEach(vm -> rows.put(vm.name(), vm));
    halls = Multimaps.index(site.hosts(), Host::hall);
    racksToEmpty = Multimaps.index(halls.get(fromHall()), Host::rack);
  }

  /** The files after these, with these ones' objects for the hosts and rows that are equal. */
  SiteIndex followedBy(Site next) {
    if (!equals(NONE) && next.equals(site)) {
      return this;
    }
    List<Host> sharedHosts =
        next.hosts().stream().map(host -> shared(host, findHost(host.name()))).toList();
    List<Vm> sharedRows = next.vms().stream().map(vm -> shared(vm, row(vm.name()))).toList();
    return new SiteIndex(next.withHosts(sharedHosts).withVms(sharedRows), number + 1);
  }

  private static <T> T shared(T own, @Nullable T other) {
    return other != null && other.equals(own) ? other : own;
  }

  /** It costs as much as the site is large. */
  Inventory inventory() {
    return Inventories.encode(site);
  }

  /** It rises whenever the files change, alike on every replica. */
  long number() {
    return number;
  }

  Site site() {
    return site;
  }

  String fromHall() {
    return site.evacuation().from();
  }

  String toHall() {
    return toHalls().isEmpty() ? "" : toHalls().getFirst();
  }

  /** All the halls that the evacuation may fill. {@link #toHall} is the first. */
  List<String> toHalls() {
    return site.evacuation().targets();
  }

  boolean isEitherHall(String hall) {
    return !hall.isEmpty() && (hall.equals(fromHall()) || toHalls().contains(hall));
  }

  /** Whether both describe the same evacuation. */
  boolean hasHallsOf(SiteIndex other) {
    return fromHall().equals(other.fromHall()) && toHalls().equals(other.toHalls());
  }

  @Nullable Host findHost(String name) {
    return hosts.get(name);
  }

  Host host(String name) {
    return requireNonNull(hosts.get(name), name);
  }

  public List<Host> hostsOf(String hall) {
    return halls.get(hall);
  }

  boolean hasHostIn(String hall, String host) {
    return findHost(host) instanceof Host known && known.hall().equals(hall);
  }

  /** Whether the host is in the hall that is being emptied. */
  boolean isBeingEmptied(String host) {
    return hasHostIn(fromHall(), host);
  }

  /** The hosts of that hall, by rack. */
  ListMultimap<String, Host> racksToEmpty() {
    return racksToEmpty;
  }

  @Nullable Vm row(String vm) {
    return rows.get(vm);
  }
}
