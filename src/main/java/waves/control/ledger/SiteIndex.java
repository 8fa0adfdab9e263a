package waves.control.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Inventory;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** One inventory, decoded and indexed. It never changes, so any thread may read it. */
public final class SiteIndex {
  /** What a ledger has before its first inventory. */
  static final SiteIndex NONE = new SiteIndex(Inventory.getDefaultInstance());

  private final Inventory inventory;
  private final Site site;
  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<String, Vm> rows = new HashMap<>();
  private final ListMultimap<String, Host> racksToEmpty;

  SiteIndex(Inventory inventory) {
    this(inventory, Inventories.decode(inventory));
  }

  private SiteIndex(Inventory inventory, Site site) {
    this.inventory = inventory;
    this.site = site;
    site.hosts().forEach(host -> hosts.put(host.name(), host));
    site.vms().forEach(vm -> rows.put(vm.name(), vm));
    racksToEmpty =
        Multimaps.index(
            Iterables.filter(site.hosts(), host -> host.hall().equals(fromHall())), Host::rack);
  }

  /** The same inventory, with the other's objects for the hosts and rows that are equal. */
  SiteIndex sharing(SiteIndex other) {
    List<Host> sharedHosts =
        site.hosts().stream().map(host -> shared(host, other.findHost(host.name()))).toList();
    List<Vm> sharedRows = site.vms().stream().map(vm -> shared(vm, other.row(vm.name()))).toList();
    return new SiteIndex(inventory, site.withHosts(sharedHosts).withVms(sharedRows));
  }

  private static <T> T shared(T own, @Nullable T other) {
    return other != null && other.equals(own) ? other : own;
  }

  Inventory inventory() {
    return inventory;
  }

  Site site() {
    return site;
  }

  String fromHall() {
    return inventory.getFromHall();
  }

  String toHall() {
    return inventory.getToHall();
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
