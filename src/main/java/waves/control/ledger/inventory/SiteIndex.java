package waves.control.ledger.inventory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Inventory;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;

/** One inventory, decoded and indexed. It never changes, so any thread may read it. */
public final class SiteIndex {
  /** What a ledger has before its first inventory. */
  public static final SiteIndex NONE =
      new SiteIndex(Inventories.decode(Inventory.getDefaultInstance()), 0);

  private final long number;
  private final Site site;
  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<String, Vm> rows;
  private final ListMultimap<String, Host> racksToEmpty;
  private final ListMultimap<String, Host> halls;
  private final ListMultimap<HallRack, Host> racks;
  private final boolean hasWindowsInSeconds;

  public SiteIndex(Site site, long number) {
    this.number = number;
    rows = HashMap.newHashMap(site.vms().size());
    this.site = site;
    site.hosts().forEach(host -> hosts.put(host.name(), host));
    site.vms().forEach(vm -> rows.put(vm.name(), vm));
    halls = Multimaps.index(site.hosts(), Host::hall);
    racks = Multimaps.index(site.hosts(), HallRack::of);
    racksToEmpty = Multimaps.index(halls.get(fromHall()), Host::rack);
    hasWindowsInSeconds =
        site.vms().stream()
            .map(Vm::rules)
            .filter(VmRules::hasWindow)
            .flatMap(rules -> Stream.of(rules.notBefore(), rules.notAfter()))
            .anyMatch(moment -> moment != null && moment.afterS() != null);
  }

  /** Whether some VM's window counts from the command that moves it. */
  public boolean hasWindowsInSeconds() {
    return hasWindowsInSeconds;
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
  public Inventory inventory() {
    return Inventories.encode(site);
  }

  /** It rises whenever the files change, alike on every replica. */
  public long number() {
    return number;
  }

  public Site site() {
    return site;
  }

  public String fromHall() {
    return site.evacuation().from();
  }

  public String toHall() {
    return toHalls().isEmpty() ? "" : toHalls().getFirst();
  }

  /** All the halls that the evacuation may fill. {@link #toHall} is the first. */
  public List<String> toHalls() {
    return site.evacuation().targets();
  }

  public boolean isEitherHall(String hall) {
    return !hall.isEmpty() && (hall.equals(fromHall()) || toHalls().contains(hall));
  }

  /** Whether both describe the same evacuation. */
  public boolean hasHallsOf(SiteIndex other) {
    return fromHall().equals(other.fromHall()) && toHalls().equals(other.toHalls());
  }

  public @Nullable Host findHost(String name) {
    return hosts.get(name);
  }

  public Host host(String name) {
    return requireNonNull(hosts.get(name), name);
  }

  public List<Host> hostsOf(String hall) {
    return halls.get(hall);
  }

  public List<Host> hostsOf(HallRack rack) {
    return racks.get(rack);
  }

  public boolean hasHostIn(String hall, String host) {
    return findHost(host) instanceof Host known && known.hall().equals(hall);
  }

  /** Whether the host is in the hall that is being emptied. */
  public boolean isBeingEmptied(String host) {
    return hasHostIn(fromHall(), host);
  }

  /** The hosts of that hall, by rack. */
  public ListMultimap<String, Host> racksToEmpty() {
    return racksToEmpty;
  }

  public @Nullable Vm row(String vm) {
    return rows.get(vm);
  }
}
