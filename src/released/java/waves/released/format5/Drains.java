package waves.released.format5;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.Drain;
import waves.released.format5.proto.Scope;
import waves.released.site.Host;

/** The evacuation's requests. One is kept while it empties hosts or has a VM assigned to it. */
final class Drains {
  /** A whole hall, a rack or a host that a scope names. The other two are empty. */
  private record Part(String hall, String rack, String host) {}

  private final SortedMap<Long, Drain> byId = new TreeMap<>();
  private final Map<Scope, Long> byScope = new HashMap<>();
  private final Map<Part, Long> latestByPart = new HashMap<>();
  private final Multiset<Long> assigned = HashMultiset.create();
  private final Set<Long> perhapsUnused = new HashSet<>();
  private final Map<Long, List<String>> emptiedAfter = new HashMap<>();
  private final SortedSet<String> keptEmpty = new TreeSet<>();
  private final Map<List<String>, List<String>> closedIn = new HashMap<>();
  private @Nullable Set<String> fillable;

  /** The files for which {@link #emptiedAfter}, {@link #closedIn} and {@link #fillable} hold. */
  private @Nullable SiteIndex emptiedIn;

  private long lastId;
  String paused = "";
  private long openUntilStart;

  /** With id 0, one that asks for nothing. */
  Drain get(long id) {
    return id == 0 ? Drain.getDefaultInstance() : requireNonNull(byId.get(id));
  }

  /** Oldest first. */
  Collection<Drain> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  long lastId() {
    return lastId;
  }

  /** The id of the latest drain that empties the host, or 0. */
  long emptying(Host host) {
    return Math.max(latest(host.hall(), "", ""), emptyingPartOfHall(host));
  }

  private long emptyingPartOfHall(Host host) {
    return Math.max(latest(host.hall(), host.rack(), ""), latest(host.hall(), "", host.name()));
  }

  private long latest(String hall, String rack, String host) {
    return latestByPart.getOrDefault(new Part(hall, rack, host), 0L);
  }

  /** Where the guests go if all of this hall is being emptied, or else nothing. */
  List<String> waysOutOf(String hall) {
    return isOpenUntilStart() ? List.of() : waysOutOf(hall, Long.MAX_VALUE);
  }

  /** The same, for the guests of the host drain with this id. */
  List<String> waysOutOf(String hall, long hostDrain) {
    return hostDrain <= openUntilStart ? List.of() : get(latest(hall, "", "")).getToHallsList();
  }

  /** The hosts that later drains empty. The later request outranks the earlier. */
  List<String> emptiedAfter(long drain, SiteIndex files) {
    follow(files);
    return emptiedAfter.computeIfAbsent(
        drain,
        id ->
            files.racksToEmpty().values().stream()
                .filter(host -> emptying(host) > id)
                .map(Host::name)
                .sorted()
                .toList());
  }

  /**
   * Whether no host drain, and no move that undoes one, may send a guest there. Plans, admission
   * and the racks' states all go by this.
   */
  boolean closes(Host host) {
    return isEvacuating(host) || keptEmpty.contains(host.name());
  }

  /** Whether it is closed even to a drain that is asked for now. */
  boolean isEvacuating(Host host) {
    return isOpenUntilStart() ? emptyingPartOfHall(host) != 0 : emptying(host) != 0;
  }

  /** The hosts of these halls that it {@link #closes}. */
  List<String> closedIn(List<String> halls, SiteIndex files) {
    follow(files);
    return closedIn.computeIfAbsent(
        halls,
        _ ->
            halls.stream()
                .flatMap(hall -> files.hostsOf(hall).stream())
                .filter(this::closes)
                .map(Host::name)
                .distinct()
                .sorted()
                .toList());
  }

  /** The other hosts of the hall that is being emptied. Any thread may read them. */
  Set<String> fillable(SiteIndex files) {
    follow(files);
    if (fillable == null) {
      fillable =
          files.racksToEmpty().values().stream()
              .filter(host -> !closes(host))
              .map(Host::name)
              .collect(ImmutableSet.toImmutableSet());
    }
    return fillable;
  }

  /** As in {@link waves.released.format5.proto.RequestedTable}. */
  Set<String> keptEmpty() {
    return Collections.unmodifiableSet(keptEmpty);
  }

  /** As in {@link waves.released.format5.proto.RequestedTable}. */
  long openUntilStart() {
    return openUntilStart;
  }

  boolean isOpenUntilStart() {
    return openUntilStart != 0;
  }

  void setOpenUntilStart(long lastHostDrain) {
    openUntilStart = lastHostDrain;
    emptiedIn = null;
  }

  /** The caller then has the fleet follow the scopes. */
  void keepEmpty(Collection<String> hosts) {
    keptEmpty.addAll(hosts);
    emptiedIn = null;
  }

  /** Undoes {@link #keepEmpty}, and says whether that changed anything. */
  boolean reopen(Predicate<String> hosts) {
    boolean changed = keptEmpty.removeIf(hosts);
    emptiedIn = changed ? null : emptiedIn;
    return changed;
  }

  private void follow(SiteIndex files) {
    if (!files.equals(emptiedIn)) {
      emptiedIn = files;
      emptiedAfter.clear();
      closedIn.clear();
      fillable = null;
    }
  }

  /** All that is being emptied, with the hosts that its racks have in these files. */
  Scope union(SiteIndex files) {
    Set<String> racks = new TreeSet<>();
    Set<String> hosts = new TreeSet<>();
    for (Scope scope : byScope.keySet()) {
      racks.addAll(scope.getRacksList());
      hosts.addAll(scope.getHostsList());
    }
    racks.forEach(rack -> files.racksToEmpty().get(rack).forEach(host -> hosts.add(host.name())));
    return Scope.newBuilder()
        .setHall(files.fromHall())
        .setWholeHall(byScope.keySet().stream().anyMatch(Scope::getWholeHall))
        .addAllRacks(racks)
        .addAllHosts(hosts)
        .build();
  }

  /** Gives the drain its id. It takes over from an earlier one with the same scope. */
  Drain open(Drain.Builder drain) {
    Drain opened = drain.setId(++lastId).build();
    put(opened);
    return opened;
  }

  void restore(List<Drain> drains, long lastGiven) {
    drains.forEach(this::put);
    lastId = lastGiven;
  }

  private void put(Drain drain) {
    long id = drain.getId();
    byId.put(id, drain);
    perhapsUnused.add(id);
    if (drain.hasEmpties()) {
      Scope scope = drain.getEmpties();
      if (byScope.put(scope, id) instanceof Long earlier) {
        dropScope(earlier);
      }
      if (scope.getWholeHall()) {
        latestByPart.put(new Part(scope.getHall(), "", ""), id);
      }
      scope.getRacksList().forEach(r -> latestByPart.put(new Part(scope.getHall(), r, ""), id));
      scope.getHostsList().forEach(h -> latestByPart.put(new Part(scope.getHall(), "", h), id));
      emptiedIn = null;
    }
  }

  /** No host is to be empty any longer. VMs stay assigned as they are. */
  void stopEmptying() {
    byScope.values().forEach(this::dropScope);
    byScope.clear();
    openUntilStart = 0;
    latestByPart.clear();
    emptiedIn = null;
  }

  private void dropScope(long id) {
    byId.put(id, get(id).toBuilder().clearEmpties().build());
    perhapsUnused.add(id);
  }

  /** Counts a VM's change of drain. Either id may be 0. */
  void reassigned(long from, long to) {
    if (from != to && to != 0) {
      assigned.add(to);
    }
    if (from != to && assigned.remove(from, 1) == 1) {
      perhapsUnused.add(from);
    }
  }

  void dropUnused() {
    for (long id : perhapsUnused) {
      if (!assigned.contains(id) && !get(id).hasEmpties()) {
        byId.remove(id);
        emptiedAfter.remove(id);
      }
    }
    perhapsUnused.clear();
  }
}
