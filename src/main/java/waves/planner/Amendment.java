package waves.planner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkState;
import waves.planner.model.Writes;
import waves.planner.placement.Destinations;
import waves.planner.placement.HostCapacity;
import waves.planner.work.Blocked;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.planner.work.ProgressSoFar;
import waves.planner.work.Unit;
import waves.site.Hop;
import waves.site.Vm;

/**
 * Fits a small change into a large plan. The units that it does not touch keep their order, and
 * their hosts as far as those still take them. Only the rest are planned, in the room that is left.
 */
public final class Amendment {
  /** A plan of fewer VMs is quickly made again, and is the better for it. */
  private static final int LEAST_KEPT_VMS = 500;

  /** A change to a larger share of them alters what the others can count on. */
  private static final double MOST_CHANGED_SHARE = 0.25;

  private final Plan earlier;
  private final Backlog now;
  private final List<Unit> kept = new ArrayList<>();
  private final Map<String, Goal> changed;

  private Amendment(Plan earlier, Backlog now) {
    this.earlier = earlier;
    this.now = now;
    changed = new LinkedHashMap<>(now.goals());
    Map<String, Vm> moving = new HashMap<>();
    Multiset<String> members = HashMultiset.create();
    for (Vm vm : now.site().vms()) {
      if (changed.containsKey(vm.name())) {
        moving.put(vm.name(), vm);
        members.add(vm.affinityGroup());
      }
    }
    earlier.blocked().forEach(blocked -> moving.remove(blocked.vm()));
    for (Unit unit : earlier.units()) {
      if ((!unit.declared() || members.count(unit.name()) == unit.vms().size())
          && unit.vms().stream()
              .allMatch(vm -> vm.equals(moving.get(vm.name())) && hasSameGoal(vm.name()))) {
        kept.add(unit);
        unit.vms().forEach(vm -> changed.remove(vm.name()));
      }
    }
  }

  /**
   * The amended plan, or null if a whole new one is needed. The other arguments are those of {@link
   * Planner#replan}. The inventory may differ only in its VMs.
   */
  public static @Nullable Plan of(
      Plan earlier,
      Backlog now,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      ProgressSoFar progress) {
    Controls before = earlier.backlog().controls();
    if (!before.pacesLike(now.controls())
        || before.startEpochMs() != now.controls().startEpochMs()
        || before.acknowledgedEpochMs() != now.controls().acknowledgedEpochMs()) {
      return null;
    }
    var amendment = new Amendment(earlier, now);
    Map<String, Goal> changed = amendment.changed;
    int keptVms = now.goals().size() - changed.size();
    if (keptVms < LEAST_KEPT_VMS
        || changed.size() > MOST_CHANGED_SHARE * keptVms
        || !(amendment.keptHosts() instanceof Map<String, String> hosts)) {
      return null;
    }
    Plan part = Planner.planPart(now, changed, hosts, measured, states, progress);
    return amendment.concernsOthers(part) ? null : amendment.joinedWith(part);
  }

  private boolean hasSameGoal(String vm) {
    return Objects.equals(now.goals().get(vm), earlier.backlog().goals().get(vm));
  }

  /** By VM of the kept units; null if one has lost its host, and finds no other in that hall. */
  private @Nullable Map<String, String> keptHosts() {
    var book = new Destinations(now, Map.of());
    Map<Vm, String> displaced = new LinkedHashMap<>();
    for (Unit unit : kept) {
      for (Vm vm : Iterables.filter(unit.vms(), each -> !book.isPinned(each))) {
        if (book.capacity(earlier.destinations().getOrDefault(vm.name(), ""))
                instanceof HostCapacity host
            && host.fits(vm)) {
          book.plan(vm, host);
        } else {
          displaced.put(vm, unit.halls().to());
        }
      }
    }
    return displaced.entrySet().stream().allMatch(vm -> book.placeIn(vm.getKey(), vm.getValue()))
        ? book.all()
        : null;
  }

  /** Whether the part has windows to keep, or lacks room that the others have been given. */
  private boolean concernsOthers(Plan part) {
    Set<String> blocked = earlier.blocked().stream().map(Blocked::vm).collect(Collectors.toSet());
    return part.units().stream()
            .anyMatch(unit -> Double.isFinite(unit.closesS()) && !unit.halls().isLocal())
        || part.blocked().stream()
            .anyMatch(vm ->
                vm.cause() == Blocked.Cause.NO_ROOM
                    && (!blocked.contains(vm.vm()) || !hasSameGoal(vm.vm())));
  }

  /** A unit with a new goal goes first. One that has only been judged again keeps its place. */
  private Plan joinedWith(Plan part) {
    double passedS = (double) (now.beginsEpochMs() - earlier.backlog().beginsEpochMs()) / 1e3;
    Map<String, Integer> places = new HashMap<>();
    earlier.units().forEach(unit -> places.put(unit.vms().getFirst().name(), places.size()));
    List<Unit> units = new ArrayList<>(part.units());
    kept.forEach(unit -> units.add(unit.sooner(passedS)));
    units.sort(
        Comparator.comparing(
            unit -> unit.vms().getFirst(),
            Comparator.<Vm>comparingInt(
                    vm -> -Objects.requireNonNull(now.goals().get(vm.name())).priority())
                .thenComparingInt(
                    vm -> hasSameGoal(vm.name()) ? places.getOrDefault(vm.name(), -1) : -1)));
    double timeS = Math.max(earlier.forecast().timeS() - passedS, part.forecast().timeS());
    return new Plan(
        now,
        part.traffic(),
        List.copyOf(units),
        part.destinations(),
        earlier.waves(),
        part.blocked(),
        part.contested(),
        earlier.forecast().until(timeS),
        earlier.room());
  }
}
