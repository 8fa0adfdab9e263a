package waves.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkRates;
import waves.planner.links.Topology;
import waves.planner.links.Traffic;
import waves.planner.order.HallTraffic;
import waves.planner.placement.Destinations;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.planner.work.Wave;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Site;

/**
 * What to move, in what order and where to. It never changes, so any thread may read it.
 *
 * @param units in the order in which to start them, those blocked by their writes included, since
 *     writes change; a unit with no destination is left out
 * @param destinations a host for each VM of those units
 * @param contested the VMs that compete for windows which not all of them can keep
 * @param room what it took the links to have
 */
public record Plan(
    Backlog backlog,
    Traffic traffic,
    List<Unit> units,
    Map<String, String> destinations,
    List<Wave> waves,
    List<Blocked> blocked,
    List<String> contested,
    Forecast forecast,
    LinkRates room) {

  public Plan withUnits(List<Unit> others) {
    return new Plan(
        backlog, traffic, others, destinations, waves, blocked, contested, forecast, room);
  }

  /** The chatter at the moment of the backlog, for the caller to keep current. */
  public HallTraffic newChatter() {
    return new HallTraffic(traffic);
  }

  /** Every pair of halls between which some of its VMs may move. */
  public Set<HallPair> choices() {
    Set<HallPair> pairs = new LinkedHashSet<>();
    for (Unit unit : units) {
      requireNonNull(backlog.goals().get(unit.vms().getFirst().name()))
          .halls()
          .forEach(hall -> pairs.add(new HallPair(unit.halls().from(), hall)));
    }
    return pairs;
  }

  /** The hops between those, or with no moves the evacuation's. */
  public List<Hop> hops(Topology topology) {
    Site site = backlog.site();
    return units.isEmpty()
        ? site.crossings().stream().map(site::outward).toList()
        : choices().stream().flatMap(halls -> topology.hops(halls).stream()).distinct().toList();
  }

  /** The planned destinations, for the caller to keep current. */
  public Destinations newDestinations() {
    return new Destinations(backlog, destinations);
  }

  /** How long the moves between such halls take, once their drains may begin. */
  public double busyS(Predicate<HallPair> such) {
    Comparator<Unit> byEnd = Comparator.comparingDouble(Unit::endS);
    Unit last = units.stream().filter(unit -> such.test(unit.halls())).max(byEnd).orElse(null);
    if (last == null) {
      return 0;
    }
    long waitMs = backlog.controls().termsOf(last.drain()).startEpochMs() - backlog.beginsEpochMs();
    double endS =
        last.endS() < Collections.max(units, byEnd).endS() ? last.endS() : forecast.timeS();
    return Math.max(0, endS - (double) Math.max(0, waitMs) / 1e3);
  }

  /** The requests that the unit's moves serve. */
  public List<String> requests(Unit unit) {
    return unit.vms().stream()
        .map(vm -> requireNonNull(backlog.goals().get(vm.name())).drain())
        .distinct()
        .toList();
  }

  /** The VMs that are blocked by their windows. */
  public Set<String> missedWindows() {
    return blocked.stream()
        .filter(vm -> vm.cause() == Blocked.Cause.WINDOW)
        .map(Blocked::vm)
        .collect(toSet());
  }

  /**
   * The part of it that one request is judged by. Other moves count only as they delay that one's.
   */
  public Plan of(String request) {
    Predicate<String> own =
        vm -> backlog.goals().get(vm) instanceof Goal goal && goal.drain().equals(request);
    if (backlog.goals().keySet().stream().allMatch(own)) {
      return this;
    }
    List<Unit> ownUnits = units.stream().filter(unit -> requests(unit).contains(request)).toList();
    return new Plan(
        backlog,
        traffic,
        ownUnits,
        destinations,
        waves,
        blocked.stream().filter(vm -> own.test(vm.vm())).toList(),
        contested.stream().filter(own).toList(),
        forecast.until(endS(ownUnits)),
        room);
  }

  /** When the last of these units ends, but for those that are blocked. */
  double endS(List<Unit> some) {
    Set<String> stuck = blocked.stream().map(Blocked::vm).collect(toSet());
    return some.stream()
        .filter(unit -> !stuck.contains(unit.vms().getFirst().name()))
        .mapToDouble(Unit::endS)
        .max()
        .orElse(0);
  }
}
