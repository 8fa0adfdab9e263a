package waves.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What to move, in what order and where to. It never changes, so any thread may read it.
 *
 * @param units in the order in which to start them, those blocked by their writes included, since
 *     writes change; a unit with no destination is left out
 * @param destinations a host for each VM of those units
 * @param contested the VMs that compete for windows which not all of them can keep
 */
public record Plan(
    Backlog backlog,
    Traffic traffic,
    List<Unit> units,
    Map<String, String> destinations,
    List<Wave> waves,
    List<Blocked> blocked,
    List<String> contested,
    Forecast forecast) {

  public Plan withUnits(List<Unit> others) {
    return new Plan(backlog, traffic, others, destinations, waves, blocked, contested, forecast);
  }

  /** The chatter at the moment of the backlog, for the caller to keep current. */
  public Cut newCut() {
    return new Cut(traffic);
  }

  /** The planned destinations, for the caller to keep current. */
  public Destinations newDestinations() {
    return new Destinations(backlog, destinations);
  }

  /** The requests that the unit's moves serve. */
  public List<String> requests(Unit unit) {
    return unit.vms().stream()
        .map(vm -> requireNonNull(backlog.goals().get(vm.name())).request())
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
}
