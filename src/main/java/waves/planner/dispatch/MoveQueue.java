package waves.planner.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Resources;
import waves.planner.work.Obstacle;
import waves.planner.work.Precedence;
import waves.site.HallPair;
import waves.site.Vm;

/**
 * The units that have yet to start, in the plan's order. One that cannot start is set aside for a
 * while, and then returns to its place, so it holds up nothing.
 */
final class MoveQueue {
  static final Comparator<QueueEntry> BY_PLACE =
      Comparator.<QueueEntry, Precedence>comparing(entry -> entry.precedence)
          .thenComparingLong(entry -> entry.place);

  private static final int MOST_PRESSED = 48;

  /** Side plans' units come first, then those that are put first, and from 0 the main plan's. */
  private static final long FIRST_SIDE_PLACE = -(1L << 52);

  private static final long PLACES_A_PRIORITY = 1L << 20;

  /** The units of one drain between one pair of halls. No line waits for another. */
  record Line(String drain, HallPair halls) {}

  private Map<Line, NavigableSet<QueueEntry>> ready = new LinkedHashMap<>();
  private final NavigableSet<QueueEntry> aside =
      new TreeSet<>(Comparator.<QueueEntry>comparingDouble(t -> t.lookAtS).thenComparing(BY_PLACE));
  private Map<String, QueueEntry> byVm = new HashMap<>();
  private Map<String, Obstacle> homeless = new LinkedHashMap<>();
  private Set<String> requests = new HashSet<>();
  private Resources resources = new Resources();
  private long firstFreePlace;

  /** How many units have been put first since the plan was adopted. */
  private int putFirst;

  /** The entries of side plans. The map is copied before a change if another thread may have it. */
  private Map<String, QueueEntry> sideByVm = new HashMap<>();

  private boolean sideShared;

  /** Only a entry that has ever been set aside has a record to hand on. */
  private Set<QueueEntry> recorded = new LinkedHashSet<>();

  /**
   * Takes a new plan's order.
   *
   * @param changed the inventory or the settings have changed since the last one
   */
  void adopt(PlannedQueue draft, List<SidePlans.Planned> beside, boolean changed) {
    Set<QueueEntry> before = recorded;
    recorded = new LinkedHashSet<>();
    byVm = draft.byVm;
    sideByVm = new HashMap<>();
    requests = draft.requests;
    resources = draft.resources;
    firstFreePlace = FIRST_SIDE_PLACE;
    putFirst = 0;
    ready = draft.lines;
    homeless = draft.homeless;
    aside.clear();
    beside.forEach(this::add);
    for (QueueEntry old : before) {
      for (Vm vm : old.unit.vms()) {
        QueueEntry entry = of(vm.name());
        if (entry != null && entry.unit.vms().getFirst().name().equals(vm.name())) {
          inherit(entry, old, changed);
          recorded.add(entry);
        }
      }
    }
  }

  /**
   * Puts a unit of a side plan ahead of those of the main plan, in place of any that its VMs had.
   */
  QueueEntry add(SidePlans.Planned side) {
    QueueEntry entry =
        PlannedQueue.entry(side.part().plan(), side.unit(), side.part().hosts(), resources);
    entry.place = firstFreePlace++;
    sideByVm = sideShared ? new HashMap<>(sideByVm) : sideByVm;
    sideShared = false;
    for (Vm vm : side.unit().vms()) {
      homeless.remove(vm.name());
      if (of(vm.name()) instanceof QueueEntry old) {
        remove(old);
        recorded.remove(old);
      }
      sideByVm.put(vm.name(), entry);
    }
    requests.addAll(entry.requests);
    lineOf(entry).add(entry);
    return entry;
  }

  /** Those that the units serve. */
  Set<String> requests() {
    return requests;
  }

  private static void inherit(QueueEntry entry, QueueEntry old, boolean changed) {
    entry.retries = changed ? old.retries.reprieved() : old.retries;
    entry.failedOn.addAll(old.failedOn);
    entry.homelessSinceS = old.homelessSinceS;
    entry.hinderedSinceS = old.hinderedSinceS;
    entry.meanRoom = old.meanRoom;
    entry.struggled = old.struggled;
    entry.noisySinceS = old.noisySinceS;
    entry.waitingFor = old.waitingFor;
    entry.blocked = changed ? null : old.blocked;
  }

  @Nullable QueueEntry of(String vm) {
    return sideByVm.get(vm) instanceof QueueEntry entry ? entry : byVm.get(vm);
  }

  /** That of a group under way, whose window presses if its unit's does. */
  Precedence precedence(CommitGroup group) {
    QueueEntry entry = of(group.first().vm().name());
    double dueS = entry == null ? Precedence.NOT_DUE : entry.precedence.dueS();
    return Precedence.of(
        group.priority(), group.isSplit(), group.isStaged(), group.isHurried(), dueS);
  }

  /** Those that may start, in order. */
  Stream<QueueEntry> ready() {
    return Streams.stream(Iterables.mergeSorted(ready.values(), BY_PLACE));
  }

  /** The same, line by line. */
  Map<Line, NavigableSet<QueueEntry>> lines() {
    return ready;
  }

  NavigableSet<QueueEntry> lineOf(QueueEntry entry) {
    return ready.computeIfAbsent(entry.line, _ -> new TreeSet<>(BY_PLACE));
  }

  boolean isReady(QueueEntry entry) {
    return lineOf(entry).contains(entry);
  }

  /** The present plan's entries. Any thread may read their lines and waves. */
  Function<String, @Nullable QueueEntry> byVm() {
    Map<String, QueueEntry> main = byVm;
    Map<String, QueueEntry> side = sideByVm;
    sideShared = true;
    return vm -> side.getOrDefault(vm, main.get(vm));
  }

  Collection<QueueEntry> aside() {
    return aside;
  }

  boolean isAside(QueueEntry entry) {
    return aside.contains(entry);
  }

  /** The first entry whose time aside is over. It is then in no list. */
  @Nullable QueueEntry nextDue(double nowS) {
    return aside.isEmpty() || aside.first().lookAtS > nowS ? null : aside.pollFirst();
  }

  /** Brings back the first in order of a line's units that only wait for a quiet spell. */
  void endFirstWait(Line line, double nowS) {
    aside.stream()
        .filter(entry -> entry.awaitsQuiet && entry.line.equals(line))
        .min(BY_PLACE)
        .ifPresent(entry -> {
          entry.urgent = true;
          setAside(entry, entry.waitingFor, nowS);
        });
  }

  /** Puts it ahead of all whose windows close later, or have time yet. */
  void press(QueueEntry entry) {
    var due = Precedence.of(entry.precedence.priority(), false, false, false, entry.closesS);
    hurry(entry, () -> entry.precedence = due);
  }

  /** Marks it urgent, and gives it the rank that the change sets. */
  private void hurry(QueueEntry entry, Runnable change) {
    boolean wasReady = lineOf(entry).remove(entry);
    boolean wasAside = aside.remove(entry);
    change.run();
    entry.urgent = true;
    if (wasReady || (wasAside && entry.awaitsQuiet)) {
      lineOf(entry).add(entry);
    } else if (wasAside) {
      aside.add(entry);
    }
  }

  /**
   * Puts it ahead of the main plan's units whose goals have a lower priority. It then waits for no
   * quiet spell.
   */
  void putFirst(QueueEntry entry, int priority) {
    // No two units may share a place, and one command gives many the same priority.
    long place = Math.min(entry.place, -(priority + 1L) * PLACES_A_PRIORITY + putFirst++);
    entry.goalPriority = priority;
    hurry(entry, () -> entry.place = place);
  }

  /** The operator may have mended something, so every unit that is blocked is looked at now. */
  void reprieve(double nowS) {
    for (QueueEntry entry : aside.stream().filter(one -> one.blocked != null).toList()) {
      entry.retries = entry.retries.reprieved();
      setAside(entry, entry.waitingFor, nowS);
    }
  }

  /** The first few of those that are pressed and may start. */
  List<QueueEntry> pressed() {
    return ready.values().stream()
        .flatMap(line -> line.stream().limit(MOST_PRESSED).takeWhile(QueueEntry::isPressed))
        .sorted(BY_PLACE)
        .toList();
  }

  /** The VM has an attempt, or has had one, so the next count must look at it again. */
  void stirred(String vm) {
    if (of(vm) instanceof QueueEntry entry) {
      entry.waitingAt = -1;
    }
  }

  void remove(QueueEntry entry) {
    lineOf(entry).remove(entry);
    aside.remove(entry);
  }

  void setAside(QueueEntry entry, String waitingFor, double untilS) {
    remove(entry);
    entry.waitingFor = waitingFor;
    entry.awaitsQuiet = false;
    entry.lookAtS = untilS;
    aside.add(entry);
    recorded.add(entry);
  }

  /** Its attempt came to nothing. It waits longer each time. */
  void failed(QueueEntry entry, String reason, Retries.Cause cause, double nowS) {
    entry.retries = entry.retries.failed(entry.unit.vms(), reason, cause, nowS);
    entry.blocked = entry.retries.blocked();
    String why = "it backs off before its next attempt; the last ended as " + reason;
    setAside(entry, why, entry.retries.untilS());
  }

  /** Once its whole unit has crossed, its failures must not count against a later move. */
  void crossed(String vm, Predicate<Vm> isThere) {
    QueueEntry entry = of(vm);
    if (entry != null && entry.unit.vms().stream().allMatch(isThere)) {
      entry.retries = Retries.NONE;
      entry.failedOn.clear();
    }
  }

  /** Whether the plan has found no way to move the VM. */
  boolean isHomeless(String vm) {
    return homeless.containsKey(vm);
  }

  boolean hasHomeless() {
    return !homeless.isEmpty();
  }

  /** By VM, why it cannot move. */
  Map<String, Obstacle> blocked() {
    Map<String, Obstacle> blocked = new LinkedHashMap<>(homeless);
    for (QueueEntry entry : aside) {
      Obstacle reason = entry.blocked;
      if (reason != null) {
        for (Vm vm : entry.unit.vms()) {
          blocked.put(vm.name(), reason);
        }
      }
    }
    return blocked;
  }

  /** By VM, the silent destination that it waits for. */
  Map<String, String> unheard() {
    Map<String, String> unheard = new LinkedHashMap<>();
    for (QueueEntry entry : aside) {
      String host = entry.unheard;
      if (host != null) {
        entry.unit.vms().forEach(vm -> unheard.put(vm.name(), host));
      }
    }
    return unheard;
  }
}
