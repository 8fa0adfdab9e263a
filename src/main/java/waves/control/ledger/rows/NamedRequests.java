package waves.control.ledger.rows;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static waves.control.ledger.tables.NotLogged.Reason.INDEX;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import com.google.common.collect.TreeMultiset;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.RankedRequest.Hold;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.Tables;
import waves.control.proto.AskDrain;
import waves.control.proto.ProgramRun;
import waves.control.proto.Request;
import waves.control.proto.RequestOrBuilder;
import waves.control.proto.Scope;
import waves.control.proto.TableName;
import waves.planner.work.Controls;
import waves.planner.work.DrainTerms;
import waves.site.Host;

/**
 * Indexes the requests that have a name, and the hosts that they have out. A drain claims the VMs
 * on those hosts, so they may overlap each other and the evacuation, and to end one leaves the
 * other requests as they were.
 */
public final class NamedRequests {
  private static final int MOST_ENDED = 100;

  /**
   * One drain's claim on a VM.
   *
   * @param crosses the VM's hall is not among those, so its whole group goes
   */
  public record Claim(long drain, List<String> halls, boolean crosses, Set<Hold> holds) {
    public boolean active() {
      return holds.isEmpty();
    }
  }

  /** Of one priority, the earlier deadline goes first. */
  private record Urgency(int priority, long deadlineEpochMs) {
    static final Comparator<Urgency> RISING =
        Comparator.comparingInt(Urgency::priority).thenComparingLong(one -> -one.deadlineEpochMs);

    /** A drain with no deadline takes this one's, and so takes turns with it. */
    Urgency of(Request drain) {
      long own = NamedRequests.deadlineEpochMs(drain);
      return new Urgency(drain.getPriority(), own == 0 ? deadlineEpochMs : own);
    }
  }

  private final Requests requests;
  private final EvacuationScopes evacuation;

  @NotLogged(INDEX)
  private final NavigableMap<Long, Request> byId = new TreeMap<>();

  @NotLogged(INDEX)
  private final Map<String, Long> byName = new HashMap<>();

  @NotLogged(INDEX)
  private final SetMultimap<String, Long> byOutHost = TreeMultimap.create();

  @NotLogged(INDEX)
  private final Map<String, ProgramRun> runs = new TreeMap<>();

  @NotLogged(INDEX)
  private final Multiset<String> wholeHalls = TreeMultiset.create();

  /** The ids of the open drains that wait for their start. */
  @NotLogged(INDEX)
  private final Set<Long> scheduled = new TreeSet<>();

  @NotLogged(LOCAL)
  private @Nullable String filling;

  /** The files for which {@link #filling} holds. */
  @NotLogged(LOCAL)
  private @Nullable SiteIndex fillingIn;

  /** Whether the evacuation's start lay ahead at the last entry. */
  public final Cell<Boolean> beforeStart;

  NamedRequests(Tables tables, Requests requests, EvacuationScopes evacuation) {
    beforeStart = tables.loggedCell(TableName.BEFORE_START, false, RowCodec.BOOLEAN);
    this.requests = requests;
    this.evacuation = evacuation;
  }

  /** Its own name, or else that of the first thing that it empties, with a count of the rest. */
  public static String nameOf(AskDrain asked) {
    int more = asked.getRacksCount() + asked.getHostsCount() - 1;
    String first =
        Iterables.getFirst(
            Iterables.concat(asked.getRacksList(), asked.getHostsList()), asked.getHall());
    return !asked.getName().isEmpty() ? asked.getName() : first + (more > 0 ? "+" + more : "");
  }

  /** The name of the request that brings this drain's VMs back. */
  public static String returnOf(String drain) {
    return "return-" + drain;
  }

  /** When its moves were to begin: at its start if it has one, or else when it was asked for. */
  public static long beginsEpochMs(Request drain) {
    return Math.max(drain.getClock().getAskedEpochMs(), drain.getClock().getStartEpochMs());
  }

  public static long deadlineEpochMs(Request drain) {
    double withinS = drain.getClock().getWithinS();
    return withinS == 0 ? 0 : beginsEpochMs(drain) + Math.round(withinS * 1e3);
  }

  /** The drains that still wait for a start which has come by this time. */
  public List<Request> dueToStart(long epochMs) {
    return scheduled.isEmpty()
        ? List.of()
        : scheduled.stream().map(this::get).filter(one -> beginsEpochMs(one) <= epochMs).toList();
  }

  /** Oldest first, with the latest that have ended. */
  public List<Request> all() {
    return List.copyOf(byId.values());
  }

  public List<Request> open() {
    return byId.values().stream().filter(drain -> drain.getEndedEpochMs() == 0).toList();
  }

  public Request get(long id) {
    return requireNonNull(byId.get(id));
  }

  public boolean has(long id) {
    return byId.containsKey(id);
  }

  public @Nullable Request find(String name) {
    return byId.get(byName.getOrDefault(name, 0L));
  }

  public long lastId() {
    return byId.isEmpty() ? 0 : byId.lastKey();
  }

  /** The hosts that take no guests. */
  public Set<String> out() {
    return runs.isEmpty() ? byOutHost.keySet() : Sets.union(byOutHost.keySet(), runs.keySet());
  }

  public boolean isHeldByProgramAlone(String host) {
    return runs.containsKey(host) && !byOutHost.containsKey(host);
  }

  public @Nullable ProgramRun runOn(String host) {
    return runs.get(host);
  }

  public List<Request> havingOut(String host) {
    return byOutHost.get(host).stream().map(this::get).toList();
  }

  /**
   * Oldest first, those on a VM of this host. One with a choice passes over its hall if that is
   * full.
   */
  public List<Claim> claims(Host host, LongPredicate cancelled, String fullHall) {
    if (!byOutHost.containsKey(host.name())) {
      return List.of();
    }
    return havingOut(host.name()).stream()
        .map(drain -> {
          List<String> halls = halls(drain, host.hall());
          if (fullHall.equals(host.hall()) && !halls.stream().allMatch(fullHall::equals)) {
            halls = halls.stream().filter(hall -> !hall.equals(fullHall)).toList();
          }
          Set<Hold> holds = EnumSet.noneOf(Hold.class);
          if (!drain.getPaused().isEmpty()) {
            holds.add(Hold.PAUSE);
          }
          if (cancelled.test(drain.getId())) {
            holds.add(Hold.CANCEL);
          }
          return new Claim(drain.getId(), halls, !halls.contains(host.hall()), holds);
        })
        .toList();
  }

  /** The ids of the open drains that have yet to begin on the host. */
  public List<Long> awaiting(String host) {
    return open().stream()
        .filter(drain -> drain.getWaitingList().contains(host))
        .map(Request::getId)
        .toList();
  }

  /** Where the drain sends the guests of a hall. */
  public List<String> halls(RequestOrBuilder drain, String hall) {
    boolean isAllOut = hasAllOut(drain, hall);
    Stream<Request> candidates = wholeHalls.contains(hall) ? byId.values().stream() : Stream.of();
    Stream<List<String>> others =
        candidates
            .filter(other -> isEmptyingAHall(other) && emptiesAll(other, hall))
            .filter(other -> !DrainPauses.awaitsStart(other))
            .map(other -> other.getToHallsList());
    return Stream.concat(
            Stream.of(drain.getToHallsList(), evacuation.waysOutOf(hall, drain.getId())), others)
        .map(halls ->
            halls.stream()
                .filter(to -> halls.size() == 1 || !to.equals(hall) || !isAllOut)
                .toList())
        .filter(halls -> !halls.isEmpty())
        .findFirst()
        .orElse(List.of(hall));
  }

  /** Whether it took the whole hall at once, and has given no host back. */
  public boolean hasAllOut(RequestOrBuilder drain, String hall) {
    return emptiesAll(drain, hall) && drain.getBackCount() == 0;
  }

  /** The most hosts that it has out at a time, or 0 if its limit held none back. */
  public static int atOnce(RequestOrBuilder drain) {
    return drain.getAllAtOnce() ? 0 : drain.getAtOnce();
  }

  /** The hosts of those racks that it names, and that it may have out whole. */
  public static List<String> withRack(RequestOrBuilder drain, SiteIndex files) {
    ListMultimap<String, Host> racks =
        Multimaps.index(files.hostsOf(drain.getSubject().getHall()), Host::rack);
    return drain.getSubject().getRacksList().stream()
        .distinct()
        .map(racks::get)
        .filter(rack -> drain.getAtOnce() == 0 || rack.size() <= drain.getAtOnce())
        .flatMap(List::stream)
        .map(Host::name)
        .toList();
  }

  /** Whether it takes all of that hall out at once. */
  public static boolean emptiesAll(RequestOrBuilder drain, String hall) {
    Scope subject = drain.getSubject();
    return subject.getWholeHall() && subject.getHall().equals(hall) && atOnce(drain) == 0;
  }

  /** The halls that an open drain empties whole and at once. */
  public Set<String> wholeHalls() {
    return Collections.unmodifiableSet(wholeHalls.elementSet());
  }

  /** Whether a drain of its whole hall has the host out. */
  public boolean hasOutWithHall(Host host) {
    return havingOut(host.name()).stream().anyMatch(drain -> emptiesAll(drain, host.hall()));
  }

  /** Whether it is open, and takes all of its hall out at once. */
  public static boolean isEmptyingAHall(Request drain) {
    return hasHostsLeft(drain) && emptiesAll(drain, drain.getSubject().getHall());
  }

  /** Whether it has yet to give some host back. Without one, it is open only for its members. */
  public static boolean hasHostsLeft(RequestOrBuilder drain) {
    return drain.getOutCount() + drain.getWaitingCount() > 0;
  }

  /** The name of a drain that may send guests into the hall that is being emptied, if any may. */
  public @Nullable String filling(SiteIndex files) {
    if (!files.equals(fillingIn)) {
      fillingIn = files;
      filling =
          open().stream()
              .filter(drain -> mayFill(drain, files.fromHall(), files))
              .map(drain -> drain.getName())
              .findFirst()
              .orElse(null);
    }
    return filling;
  }

  /** Whether a drain may send guests into the hall that a scheduled night has left open. */
  public boolean needsOpenHall(SiteIndex files) {
    return open().stream()
        .anyMatch(
            drain -> !goesWithScheduledNight(drain) && mayFill(drain, files.fromHall(), files));
  }

  /** Whether it came after such a night, and so takes its guests out of the hall. */
  public boolean goesWithScheduledNight(Request drain) {
    return evacuation.isOpenUntilStart()
        && drain.getId() > evacuation.openUntilStart()
        && drain.getToHallsCount() == 0;
  }

  public static boolean mayFill(Request drain, String hall, SiteIndex files) {
    List<String> halls = drain.getToHallsList();
    return halls.contains(hall)
        || drain.getLaterMovesList().stream()
            .anyMatch(move -> files.hasHostIn(hall, move.getToHost()))
        || ((halls.isEmpty() || drain.getPutBack())
            && Stream.concat(drain.getOutList().stream(), drain.getWaitingList().stream())
                .anyMatch(host -> files.hasHostIn(hall, host)));
  }

  /**
   * The controls with these drains. Call it after any change of them, the files or the scopes.
   *
   * @param nightMs the deadline of an evacuation that has work left, or 0
   */
  public Controls into(Controls controls, long nightMs) {

    var night = new Urgency(0, nightMs == 0 ? Long.MAX_VALUE : nightMs);
    List<Urgency> ranks =
        Stream.concat(Stream.of(night), open().stream().map(night::of))
            .distinct()
            .sorted(Urgency.RISING)
            .toList();
    Map<String, DrainTerms> terms = new TreeMap<>();
    Set<String> later = new TreeSet<>();
    for (Request drain : open()) {
      int rank = ranks.indexOf(night.of(drain)) - ranks.indexOf(night);
      terms.put(drain.getName(), new DrainTerms(rank, 0, deadlineEpochMs(drain)));
      later.addAll(drain.getWaitingList());
    }
    return controls.withDrains(terms, new TreeSet<>(out()), later);
  }

  /** Stores the request, in place of one with its id or its name. */
  public void put(Request drain) {
    if (find(drain.getName()) instanceof Request old && old.getId() != drain.getId()) {
      requests.remove(old.getId());
    }
    requests.put(drain);
  }

  /** Follows one request from a row to the next. Either is null if the table lacks it. */
  void follow(@Nullable Request old, @Nullable Request next) {
    if (old != null && !old.getName().isEmpty()) {
      byId.remove(old.getId());
      byName.remove(old.getName(), old.getId());
    }
    if (next != null && !next.getName().isEmpty()) {
      byId.put(next.getId(), next);
      byName.put(next.getName(), next.getId());
    }
    Request was = requireNonNullElse(old, Request.getDefaultInstance());
    Request now = requireNonNullElse(next, Request.getDefaultInstance());
    // Each move changes its request's totals, and must not cost a step for each of its hosts.
    if (!was.getOutList().equals(now.getOutList())) {
      was.getOutList().forEach(host -> byOutHost.remove(host, was.getId()));
      now.getOutList().forEach(host -> byOutHost.put(host, now.getId()));
    }
    was.getRunsList().forEach(run -> runs.remove(run.getHost(), run));
    now.getRunsList().forEach(run -> runs.put(run.getHost(), run));
    if (isEmptyingAHall(was)) {
      wholeHalls.remove(was.getSubject().getHall());
    }
    if (isEmptyingAHall(now)) {
      wholeHalls.add(now.getSubject().getHall());
    }
    scheduled.remove(was.getId());
    FleetIndex.list(
        scheduled, now.getId(), now.getEndedEpochMs() == 0 && DrainPauses.awaitsStart(now));
    fillingIn = null;
  }

  /** Call it only once a drain has been opened, so that the highest id is kept. */
  public void forgetOldest() {
    all().stream()
        .filter(drain -> drain.getEndedEpochMs() != 0 && drain.getRunsCount() == 0)
        .sorted(comparingLong(Request::getEndedEpochMs).reversed())
        .skip(MOST_ENDED)
        .forEach(drain -> requests.remove(drain.getId()));
  }

  /** Changes the totals of those of these requests that are still on record. */
  public void count(List<Long> ids, Consumer<Request.Builder> change) {
    for (long id : ids) {
      if (has(id)) {
        Request.Builder next = get(id).toBuilder();
        change.accept(next);
        requests.put(next.build());
      }
    }
  }
}
