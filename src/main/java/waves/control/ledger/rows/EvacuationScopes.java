package waves.control.ledger.rows;

import static waves.control.ledger.tables.NotLogged.Reason.INDEX;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.control.proto.TableName;
import waves.site.Host;

/**
 * Indexes the hosts that `evacuate` requests empty, and keeps those that stay closed afterwards.
 */
public final class EvacuationScopes {
  /** A whole hall, a rack or a host that a scope names. The other two are empty. */
  private record Part(String hall, String rack, String host) {}

  private final Requests requests;
  private final RowTable<String, Boolean> keptEmpty;
  private final Cell<Long> openUntilStart;

  /** Why the evacuation alone is paused, or nothing. */
  public final Cell<String> paused;

  @NotLogged(INDEX)
  private final Map<Scope, Long> byScope = new HashMap<>();

  /** The requests that name each part. */
  @NotLogged(INDEX)
  private final Map<Part, NavigableSet<Long>> byPart = new HashMap<>();

  @NotLogged(LOCAL)
  private final Map<Long, List<String>> emptiedAfter = new HashMap<>();

  @NotLogged(LOCAL)
  private final Map<List<String>, List<String>> closedIn = new HashMap<>();

  @NotLogged(LOCAL)
  private @Nullable Set<String> fillable;

  /** The files for which {@link #emptiedAfter}, {@link #closedIn} and {@link #fillable} hold. */
  @NotLogged(LOCAL)
  private @Nullable SiteIndex emptiedIn;

  EvacuationScopes(Tables tables, Requests requests) {
    this.requests = requests;
    keptEmpty =
        tables.logged(TableName.KEPT_EMPTY, new TreeMap<>(), RowCodec.STRING, RowCodec.BOOLEAN);
    openUntilStart = tables.loggedCell(TableName.OPEN_UNTIL_START, 0L, RowCodec.LONG);
    paused = tables.loggedCell(TableName.EVACUATION_PAUSED, "", RowCodec.STRING);
    keptEmpty.indexedBy((_, _) -> emptiedIn = null);
    openUntilStart.onChange(() -> emptiedIn = null);
  }

  /** Whether the entry at hand has changed which hosts are being emptied, or are closed. */
  public boolean areChanged() {
    return !keptEmpty.changes().isEmpty()
        || openUntilStart.isChanged()
        || requests.changes().stream()
            .anyMatch(change -> empties(change.old()) || empties(change.next()));
  }

  /** The id of the latest drain that empties the host, or 0. */
  public long emptying(Host host) {
    return Math.max(latest(host.hall(), "", ""), emptyingPartOfHall(host));
  }

  private long emptyingPartOfHall(Host host) {
    return Math.max(latest(host.hall(), host.rack(), ""), latest(host.hall(), "", host.name()));
  }

  private long latest(String hall, String rack, String host) {
    NavigableSet<Long> ids = byPart.get(new Part(hall, rack, host));
    return ids == null ? 0 : ids.last();
  }

  /** Where the guests go if all of this hall is being emptied, or else nothing. */
  public List<String> waysOutOf(String hall) {
    return isOpenUntilStart() ? List.of() : waysOutOf(hall, Long.MAX_VALUE);
  }

  /** The same, for the guests of the host drain with this id. */
  List<String> waysOutOf(String hall, long hostDrain) {
    return hostDrain <= openUntilStart()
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
    return isEvacuating(host) || keptEmpty.has(host.name());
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
    return keptEmpty.keys().stream()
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
    return keptEmpty.keys();
  }

  /** As in {@link waves.control.proto.RequestedTable}. */
  public long openUntilStart() {
    return openUntilStart.get();
  }

  public boolean isOpenUntilStart() {
    return openUntilStart() != 0;
  }

  public void setOpenUntilStart(long lastHostDrain) {
    openUntilStart.set(lastHostDrain);
  }

  /** The caller then has the fleet follow the scopes. */
  public void keepEmpty(Collection<String> hosts) {
    hosts.forEach(host -> keptEmpty.put(host, true));
  }

  /** Undoes {@link #keepEmpty}, and says whether that changed anything. */
  public boolean reopen(Predicate<String> hosts) {
    List<String> opened = keptEmpty.keys().stream().filter(hosts).toList();
    opened.forEach(keptEmpty::remove);
    return !opened.isEmpty();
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
      parts(old.getSubject())
          .forEach(part ->
              byPart.computeIfPresent(
                  part, (_, ids) -> ids.remove(old.getId()) && ids.isEmpty() ? null : ids));
      emptiedIn = null;
    }
    if (next != null && empties(next)) {
      byScope.put(next.getSubject(), next.getId());
      parts(next.getSubject())
          .forEach(part -> byPart.computeIfAbsent(part, _ -> new TreeSet<>()).add(next.getId()));
      emptiedIn = null;
    } else if (next == null && old != null) {
      emptiedAfter.remove(old.getId());
    }
  }

  private static boolean empties(@Nullable Request request) {
    return request != null && request.getKind() == Request.Kind.EVACUATE && request.hasSubject();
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
    openUntilStart.set(0L);

    emptiedIn = null;
  }

  private void dropScope(long id) {
    requests.put(requests.get(id).toBuilder().clearSubject().build());
  }
}
