package waves.site;

import static waves.site.Problems.quote;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;
import static waves.site.Units.MBPS;

import com.google.common.base.Strings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.site.Problems.Place;

/** The rules that every site keeps, whether it was read from files or arrived as JSON. */
public final class SiteCheck {
  /** A million, and room for those that have just ended or been created. */
  public static final int MOST_VMS = 1_250_000;

  public static final int MOST_HOSTS = 100_000;
  private static final int MOST_LINKS = 1_000;
  private static final int MOST_STORES = 10_000;
  public static final int MOST_NAME_CHARS = 255;
  private static final double MOST_GIB = 1 << 20;
  private static final double MOST = 1e9;

  private final Problems problems;
  private final FilePositions places;
  private final Set<String> halls = new LinkedHashSet<>();
  private final Set<String> hostNames = new LinkedHashSet<>();
  private final Set<String> vmNames = new LinkedHashSet<>();
  private final RackNames racks = new RackNames();
  private final Set<String> uuids = new HashSet<>();
  private final Map<String, Boolean> rackSpread = new HashMap<>();
  private final Map<String, Spellings> spellings = new HashMap<>();

  SiteCheck(Problems problems, FilePositions places) {
    this.problems = problems;
    this.places = places;
  }

  /**
   * Returns the site if it is sound.
   *
   * @throws BadInput with every problem, parts left null by a JSON reader included
   */
  public static Site require(Site site) {
    var problems = new Problems();
    MissingParts.report(site, "site", problems);
    problems.throwIfAny();
    report(site, List.of(), List.of(), problems);
    problems.throwIfAny();
    return site;
  }

  /**
   * The same for a site that was decoded from an inventory. It lacks no part and its flows name its
   * own VMs, and not to look for those spares a region over half of the time.
   */
  public static void requireDecoded(Site site) {
    var problems = new Problems();
    new SiteCheck(problems, new FilePositions()).all(site, false);
    problems.throwIfAny();
  }

  /** Adds a site's problems, given where each host and each VM was read from. */
  public static void report(Site site, List<Place> hosts, List<Place> vms, Problems problems) {
    var places = new FilePositions();
    places.hosts.addAll(hosts);
    places.vms.addAll(vms);
    new SiteCheck(problems, places).all(site, true);
  }

  private void all(Site site, boolean flowsMayStray) {
    settings(SiteSettings.of(site));
    hosts(site.hosts());
    vms(site.vms(), true);
    stores(site.stores(), site.evacuation(), site.vms());
    traffic(site.traffic(), flowsMayStray);
  }

  void settings(SiteSettings settings) {
    Set<String> names = new LinkedHashSet<>();
    atMost(places.setting("links"), "links", settings.links(), MOST_LINKS);
    for (int i = 0; i < settings.links().size(); i++) {
      link(settings.links().get(i), FilePositions.of(places.links, "links", i), names);
    }
    atMost(places.setting("paths"), "paths", settings.paths(), MOST_LINKS);
    Set<String> linkNames = Set.copyOf(names);
    Set<Set<String>> ways = new HashSet<>();
    for (int i = 0; i < settings.paths().size(); i++) {
      GivenPath path = settings.paths().get(i);
      Place place = FilePositions.of(places.paths, "paths", i);
      pathName(place, "link or path", path.name(), names);
      if (!linkNames.containsAll(path.links())) {
        path.links().stream()
            .filter(link -> !linkNames.contains(link))
            .forEach(link -> problems.unknown(place, "link", link, new TreeSet<>(linkNames)));
      } else if (path.links().size() < 2) {
        problems.add(place, "a path needs two links or more; one link is a path by itself");
      } else if (path.over(settings.links()).isEmpty()) {
        problems.add(place, "each link of a path must begin where the last ends, with no loop");
      } else if (!ways.add(Set.copyOf(path.links()))) {
        problems.add(place, "another path has the same links");
      }
    }
    Limits limits = settings.limits();
    setting("migration_share", limits.migrationShare(), 1);
    setting("rack_uplink_gbps", limits.rackUplinkBytesPerS() / GBPS, MOST);
    setting("stream_gbps", limits.streamBytesPerS() / GBPS, MOST);
    setting("max_downtime_ms", limits.maxDowntimeS() * 1000, MOST);
    setting("max_split_s", limits.maxSplitS(), MOST);
    setting("vcpus_per_core", limits.vcpusPerCore(), MOST);
    fromZero(
        places.setting("max_throttle_pct"), "max_throttle_pct", limits.maxThrottle() * 100, 100);
    fromZero(places.setting("migration_cores"), "migration_cores", limits.migrationCores(), MOST);
    fromZero(
        places.setting("max_failed_checks"), "max_failed_checks", limits.maxFailedChecks(), MOST);
    if (!settings.evacuation().equals(Evacuation.NONE)) {
      evacuation(settings);
    }
  }

  void hosts(List<Host> hosts) {
    atMost(FilePositions.of(places.hosts, "hosts", MOST_HOSTS), "hosts", hosts, MOST_HOSTS);
    Set<String> reportedHalls = new LinkedHashSet<>();
    for (int i = 0; i < hosts.size(); i++) {
      Host host = hosts.get(i);
      Place place = FilePositions.of(places.hosts, "hosts", i);
      unique(place, "host", host.name(), hostNames);
      spelledOnce(place, "host", host.name(), "hosts");
      name(place, "rack", host.rack());
      racks.add(host);
      if (halls.isEmpty()) {
        spelledOnce(place, "hall", host.hall(), "halls");
      }
      spelledOnce(place, "rack", host.rack(), "rack in " + host.hall());
      // A mistyped hall would leave its VMs behind without a word.
      if (name(place, "hall", host.hall())
          && !halls.isEmpty()
          && !halls.contains(host.hall())
          && reportedHalls.add(host.hall())) {
        problems.unknown(place, "hall (no link joins it)", host.hall(), halls);
      }
      positive(place, "memory_gib", host.memoryBytes() / GIB, MOST_GIB);
      positive(place, "cores", host.cores(), MOST);
      positive(place, "migration_gbps", host.migrationBytesPerS() / GBPS, MOST);
      fromZero(place, "migration_cores", host.migrationCores(), MOST);
      labels(place, "labels", host.labels());
      dedicated(place, host.dedicated());
      if (host.disks().bytes() instanceof Long bytes) {
        fromZero(place, "disk_gib", bytes / GIB, MOST_GIB);
      }
      if (host.disks().bytesPerS() instanceof Double rate) {
        positive(place, "disk_mb_s", rate / MB, MOST);
      }
    }
    if (halls.isEmpty()) {
      hosts.forEach(host -> halls.add(host.hall()));
    }
  }

  void vms(List<Vm> vms, boolean hostsKnown) {
    atMost(FilePositions.of(places.vms, "vms", MOST_VMS), "VMs", vms, MOST_VMS);
    for (int i = 0; i < vms.size(); i++) {
      Vm vm = vms.get(i);
      Place place = FilePositions.of(places.vms, "vms", i);
      unique(place, "vm", vm.name(), vmNames);
      if (name(place, "host", vm.host()) && hostsKnown && !hostNames.contains(vm.host())) {
        problems.unknown(place, "host", vm.host(), hostNames);
      }
      if (!vm.uuid().isEmpty()) {
        unique(place, "uuid", vm.uuid(), uuids);
      }
      label(place, "app", vm.app());
      group(place, "affinity_group", vm.affinityGroup());
      group(place, "spread_group", vm.spreadGroup());
      vm.ips().forEach(ip -> label(place, "ips", ip));
      label(place, "cold_move_reason", Strings.nullToEmpty(vm.coldMoveReason()));
      figures(place, vm);
      rules(place, vm.rules());
      boolean byRack = vm.rules().spreadByRack();
      if (!vm.spreadGroup().isEmpty()
          && rackSpread.computeIfAbsent(vm.spreadGroup(), _ -> byRack) != byRack) {
        problems.add(place, "spread_by differs within spread_group " + quote(vm.spreadGroup()));
      }
    }
  }

  /** A mistyped hall, rack or store would let a rack be called safe while it serves disks. */
  void stores(List<Store> stores, Evacuation evacuation, List<Vm> vms) {
    atMost(places.setting("stores"), "stores", stores, MOST_STORES);
    Set<String> inNoHall = new HashSet<>();
    Set<String> names = new LinkedHashSet<>();
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      Place place = FilePositions.of(places.stores, "stores", i);
      unique(place, "store", store.name(), names);
      spelledOnce(place, "store", store.name(), "stores");
      if (name(place, "hall", store.hall())
          && !halls.contains(store.hall())
          && !store.hall().equals(Store.ELSEWHERE)) {
        problems.unknown(place, "hall (no link joins it)", store.hall(), halls);
      }
      storeRacks(store, place, !evacuation.equals(Evacuation.NONE));
      store.addresses().stream()
          .filter(address -> Addresses.ofServer(address).isEmpty())
          .forEach(address ->
              problems.add(
                  place,
                  "address %s is neither an IP address nor fc- and 16 hex digits"
                      .formatted(quote(address))));
      fromZero(place, "read_mb_s", store.bytesPerS() / MB, MOST);
      if (store.hall().equals(Store.ELSEWHERE) && !halls.contains(Store.ELSEWHERE)) {
        inNoHall.add(store.name());
      }
    }
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      Place place = FilePositions.of(places.stores, "stores", i);
      if (store.movesTo().equals(store.name())) {
        problems.add(place, "moves_to must name another store");
      } else if (!store.movesTo().isEmpty() && !names.contains(store.movesTo())) {
        problems.unknown(place, "store", store.movesTo(), names);
      } else if (inNoHall.contains(store.movesTo())) {
        problems.add(place, "moves_to must name a store in one of the halls");
      }
    }
    for (int i = 0; i < vms.size(); i++) {
      String store = vms.get(i).store();
      if (!store.isEmpty() && !names.contains(store)) {
        problems.unknown(FilePositions.of(places.vms, "vms", i), "store", store, names);
      }
    }
  }

  /**
   * An evacuation calls each rack safe by these names. Without one, a site may never drain a rack,
   * and a drain that does is blocked by an unmatched name.
   */
  private void storeRacks(Store store, Place place, boolean evacuates) {
    List<String> sound =
        store.racks().stream()
            .filter(rack ->
                name(place, "rack", rack)
                    && spelledOnce(place, "rack", rack, "rack in " + store.hall()))
            .toList();
    if (!store.racks().containsAll(store.ownRacks())) {
      problems.add(place, "own_racks must be among racks");
    }
    for (String rack :
        store
            .unmatchedRacks(rack -> racks.has(store.hall(), rack))
            .filter(sound::contains)
            .toList()) {
      if (racks.meantBy(store.hall(), rack).orElse(null) instanceof String meant) {
        problems.misspelt(place, "rack", rack, meant);
      } else if (evacuates) {
        problems.add(place, UnmatchedNames.rackWords(store, rack));
      }
    }
  }

  void traffic(List<Flow> flows, boolean vmsKnown) {
    for (int i = 0; i < flows.size(); i++) {
      Flow flow = flows.get(i);
      Place place = FilePositions.of(places.traffic, "traffic", i);
      for (String vm : List.of(flow.from(), flow.to())) {
        if (vmsKnown && !vmNames.contains(vm)) {
          problems.unknown(place, "VM", vm, vmNames);
        }
      }
      fromZero(place, "mbps", flow.bytesPerS() / MBPS, MOST);
    }
  }

  private void link(Link link, Place place, Set<String> names) {
    pathName(place, "link", link.name(), names);
    positive(place, "gbps", link.bytesPerS() / GBPS, MOST);
    for (String hall : List.of(link.hallA(), link.hallB())) {
      name(place, "hall", hall);
      spelledOnce(place, "hall", hall, "halls");
      halls.add(hall);
    }
    if (link.hallA().equals(link.hallB())) {
      problems.add(place, "a link must join two different halls");
    }
    if (link.mtu() != 0 && (link.mtu() < 576 || link.mtu() > 65_536)) {
      problems.add(place, "mtu must be from 576 to 65536");
    }
  }

  private void pathName(Place place, String what, String name, Set<String> names) {
    unique(place, what, name, names);
    if (name.equals(LinkPath.IN_HALL)) {
      problems.add(place, quote(name) + " is the name of the way within a hall; choose another");
    }
  }

  private void evacuation(SiteSettings settings) {
    Evacuation evacuation = settings.evacuation();
    Place place = places.setting("evacuate");
    Site site =
        new Site(settings.links(), settings.limits(), evacuation, List.of(), List.of(), List.of())
            .withPaths(settings.paths());
    if (evacuation.from().isEmpty()
        || evacuation.targets().isEmpty()
        || evacuation.targets().contains("")) {
      problems.add(place, "evacuate needs the halls from and to");
    } else {
      Set<String> seen = new HashSet<>();
      for (String to : evacuation.targets()) {
        unique(place, "hall", to, seen);
        if (to.equals(evacuation.from()) || site.paths(evacuation.from(), to).isEmpty()) {
          problems.add(
              place,
              "no link joins " + quote(evacuation.from()) + " and " + quote(to) + ", and no path");
        }
      }
    }
    if ((evacuation.withinS() == null) == (evacuation.byEpochMs() == null)) {
      problems.add(place, "evacuate needs one deadline: within or by");
    } else if (evacuation.withinS() != null) {
      positive(place, "within", evacuation.withinS(), MOST);
    }
  }

  private void figures(Place place, Vm vm) {
    positive(place, "memory_gib", vm.memoryBytes() / GIB, MOST_GIB);
    positive(place, "vcpus", vm.vcpus(), MOST);
    positive(place, "max_downtime_ms", vm.maxDowntimeS() * 1000, MOST);
    fromZero(place, "max_throttle_pct", vm.maxThrottle() * 100, 100);
    if (vm.dirtyBytesPerS() != null) {
      fromZero(place, "dirty_mb_s", vm.dirtyBytesPerS() / MB, MOST);
    }
    if (vm.hotBytes() != null) {
      fromZero(place, "hot_gib", vm.hotBytes() / GIB, MOST_GIB);
    }
    fromZero(place, "disk_gib", vm.disks().bytes() / GIB, MOST_GIB);
    if (vm.disks().writeBytesPerS() instanceof Double rate) {
      fromZero(place, "disk_write_mb_s", rate / MB, MOST);
    }
    Double packed = vm.compression().packed();
    if (packed != null) {
      positive(place, "packed", packed, 1);
    }
    if (vm.compression().onDisk() instanceof Double share) {
      fromZero(place, "on_disk", share, 1);
    }
    if (vm.compression().packedRest() instanceof Double rest) {
      positive(place, "packed_rest", rest, 1);
    }
  }

  private void rules(Place place, VmRules rules) {
    labels(place, "needs", rules.needs());
    dedicated(place, rules.dedicated());
    group(place, "soft_spread_group", rules.softSpreadGroup());
    Moment opens = rules.notBefore();
    Moment closes = rules.notAfter();
    moment(place, "not_before", opens);
    moment(place, "not_after", closes);
    // A date and a number of seconds compare only once the evacuation has been acknowledged.
    if (opens != null
        && closes != null
        && (opens.afterS() == null) == (closes.afterS() == null)
        && closes.epochMs(0) <= opens.epochMs(0)) {
      problems.add(place, "not_after must be later than not_before");
    }
  }

  private void moment(Place place, String column, @Nullable Moment moment) {
    if (moment != null && moment.afterS() != null) {
      fromZero(place, column, moment.afterS(), MOST);
    }
  }

  /** Hosts' labels and VMs' needs must match letter for letter. */
  private void labels(Place place, String column, List<String> labels) {
    for (String label : labels) {
      name(place, column, label);
      spelledOnce(place, column, label, "labels");
    }
  }

  private void dedicated(Place place, Dedicated dedicated) {
    for (String name : dedicated.amounts().keySet()) {
      spelledOnce(place, "dedicated", name, "dedicated");
    }
  }

  /** Two spellings of one group would be two groups, free to split or to share a host. */
  private void group(Place place, String column, String group) {
    if (group.isEmpty()) {
      return;
    }
    label(place, column, group);
    spelledOnce(place, column, group, column);
  }

  /** Two spellings of one name would silently be two things. Says if this is the first. */
  private boolean spelledOnce(Place place, String column, String name, String among) {
    String first = spellings.computeIfAbsent(among, _ -> Spellings.toRefuse()).first(name);
    if (!first.equals(name)) {
      problems.add(
          place,
          "%s %s differs from %s only in letter case, spacing, form or a full stop"
              .formatted(column, quote(name), quote(first)));
    }
    return first.equals(name);
  }

  private void unique(Place place, String what, String name, Set<String> seen) {
    if (name(place, what, name) && !seen.add(name)) {
      problems.add(place, what + " " + quote(name) + " is listed twice");
    }
  }

  private boolean name(Place place, String what, String name) {
    if (name.isEmpty()) {
      problems.add(place, what + " is empty");
      return false;
    }
    label(place, what, name);
    return true;
  }

  private void label(Place place, String what, String text) {
    if (text.length() > MOST_NAME_CHARS) {
      problems.add(place, what + " is longer than " + MOST_NAME_CHARS + " characters");
    } else if (text.indexOf('\ufffd') >= 0) {
      problems.add(place, what + " " + quote(text) + " is not UTF-8; save the file as CSV UTF-8");
    } else if (hasControl(text)) {
      problems.add(place, what + " " + quote(text) + " holds a line break or control character");
    }
  }

  private static boolean hasControl(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  private void atMost(Place place, String what, List<?> items, int most) {
    if (items.size() > most) {
      problems.add(place, "a site may have " + most + " " + what + " at most");
    }
  }

  private void setting(String key, double value, double most) {
    positive(places.setting(key), key, value, most);
  }

  private void positive(Place place, String what, double value, double most) {
    if (value <= 0) {
      problems.add(place, what + " must be more than 0");
    } else {
      fromZero(place, what, value, most);
    }
  }

  private void fromZero(Place place, String what, double value, double most) {
    if (value < 0) {
      problems.add(place, what + " must not be negative");
    } else if (!(value <= most)) {
      problems.add(place, what + " must be at most " + Numbers.format(most));
    }
  }
}
