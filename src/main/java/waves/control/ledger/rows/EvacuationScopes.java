package waves.control.ledger.rows;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.site.Host;

/**
 * Indexes the hosts that `evacuate` requests empty, and keeps those that stay closed afterwards.
 */
public final class EvacuationScopes {
  /** A whole hall, a rack or a host that a scope names. The other two are empty. */
  private record Part(String hall, String rack, String host) {}

  private final Requests requests;
  private final Map<Scope, Long> byScope = new HashMap<>();
  private final Map<Part, Long> latestByPart = new HashMap<>();

  private final Map<Long, List<String>> emptiedAfter = new HashMap<>();
  private final SortedSet<String> keptEmpty = new TreeSet<>();
  private final Map<List<String>, List<String>> closedIn = new HashMap<>();
  private @Nullable Set<String> fillable;

  /** The files for which {@link #emptiedAfter}, {@link #closedIn} and {@link #fillable} hold. */
  private @Nullable SiteIndex emptiedIn;

  public String paused = "";
  private long openUntilStart;

  EvacuationScopes(Requests requests) {
    this.requests = requests;
  }

  /** The id of the latest drain that empties the host, or 0. */
  public long emptying(Host host) {
    return Math.max(latest(host.hall(), "", ""), emptyingPartOfHall(host));
  }

  private long emptyingPartOfHall(Host host) {
    return Math.max(latest(host.hall(), host.rack(), ""), latest(host.hall(), "", host.name()));
  }

  private long latest(String hall, String rack, String host) {
    return latestByPart.getOrDefault(new Part(hall, rack, host), 0L);
  }

  /** Where the guests go if all of this hall is being emptied, or else nothing. */
  public List<String> waysOutOf(String hall) {
    return isOpenUntilStart() ? List.of() : waysOutOf(hall, Long.MAX_VALUE);
  }

  /** The same, for the guests of the host drain with this id. */
  List<String> waysOutOf(String hall, long hostDrain) {
    return hostDrain <= openUntilStart
        ? List.of()
        : requests.get(latest(hall, "", "")).getToHallsList();
  }

  /** The hosts that later drains empty. The later request outranks the earlier. */
  public List<String> emptiedAfter(long drain, SiteIndex files) {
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
  public boolean closes(Host host) {
    return isEvacuating(host) || keptEmpty.contains(host.name());
  }

  /** Whether it is closed even to a drain that is asked for now. */
  public boolean isEvacuating(Host host) {
    return isOpenUntilStart() ? emptyingPartOfHall(host) != 0 : emptying(host) != 0;
  }

  /** The hosts of these halls that it {@link #closes}. */
  public List<String> closedIn(List<String> halls, SiteIndex files) {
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

  /** The hosts that are kept empty, and that {@code cordon --undo} would open. */
  public Set<String> reopenable(SiteIndex files) {
    return keptEmpty.stream()
        .filter(name -> files.findHost(name) instanceof Host host && !isEvacuating(host))
        .collect(ImmutableSet.toImmutableSet());
  }

  /** The other hosts of the hall that is being emptied. Any thread may read them. */
  public Set<String> fillable(SiteIndex files) {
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

  /** As in {@link waves.control.proto.RequestedTable}. */
  public Set<String> keptEmpty() {
    return Collections.unmodifiableSet(keptEmpty);
  }

  /** As in {@link waves.control.proto.RequestedTable}. */
  public long openUntilStart() {
    return openUntilStart;
  }

  public boolean isOpenUntilStart() {
    return openUntilStart != 0;
  }

  public void setOpenUntilStart(long lastHostDrain) {
    openUntilStart = lastHostDrain;
    emptiedIn = null;
  }

  /** The caller then has the fleet follow the scopes. */
  public void keepEmpty(Collection<String> hosts) {
    keptEmpty.addAll(hosts);
    emptiedIn = null;
  }

  /** Undoes {@link #keepEmpty}, and says whether that changed anything. */
  public boolean reopen(Predicate<String> hosts) {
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
  public Scope union(SiteIndex files) {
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

  /** Follows one request from a row to the next. Either is null if the table lacks it. */
  void follow(@Nullable Request old, @Nullable Request next) {
    if (old != null && empties(old)) {
      byScope.remove(old.getSubject(), old.getId());
      parts(old.getSubject()).forEach(part -> latestByPart.remove(part, old.getId()));
      emptiedIn = null;
    }
    if (next != null && empties(next)) {
      byScope.merge(next.getSubject(), next.getId(), Math::max);
      parts(next.getSubject()).forEach(part -> latestByPart.merge(part, next.getId(), Math::max));
      emptiedIn = null;
    } else if (next == null && old != null) {
      emptiedAfter.remove(old.getId());
    }
  }

  private static boolean empties(Request request) {
    return request.getKind() == Request.Kind.EVACUATE && request.hasSubject();
  }

  private static Stream<Part> parts(Scope scope) {
    String hall = scope.getHall();
    return Streams.concat(
        scope.getWholeHall() ? Stream.of(new Part(hall, "", "")) : Stream.empty(),
        scope.getRacksList().stream().map(rack -> new Part(hall, rack, "")),
        scope.getHostsList().stream().map(host -> new Part(hall, "", host)));
  }

  /** Opens a request of the evacuation. It takes over from an earlier one with the same subject. */
  public Request open(Request.Builder asked) {
    Long earlier = asked.hasSubject() ? byScope.get(asked.getSubject()) : null;
    Request opened = requests.open(asked);
    if (earlier != null) {
      dropScope(earlier);
    }
    return opened;
  }

  /** Whether some request empties the first host and not the second. */
  public boolean emptiesWithout(Host host, Host other) {
    return byScope.keySet().stream()
        .anyMatch(scope -> covers(scope, host) && !covers(scope, other));
  }

  private static boolean covers(Scope scope, Host host) {
    return scope.getHall().equals(host.hall())
        && (scope.getWholeHall()
            || scope.getRacksList().contains(host.rack())
            || scope.getHostsList().contains(host.name()));
  }

  /** No host is to be empty any longer. VMs stay assigned as they are. */
  public void stopEmptying() {
    List.copyOf(byScope.values()).forEach(this::dropScope);
    openUntilStart = 0;

    emptiedIn = null;
  }

  private void dropScope(long id) {
    requests.put(requests.get(id).toBuilder().clearSubject().build());
  }
}
