package waves.planner;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/**
 * What to move, in what order and where to. It never changes, so any thread may read it.
 *
 * @param units in the order in which to start them, those blocked by their writes included, since
 *     writes change; a unit with no destination is left out
 * @param destinations a host for each VM of those units
 */
public record Plan(
    Backlog backlog,
    Traffic traffic,
    List<Unit> units,
    Map<String, String> destinations,
    List<Wave> waves,
    List<Blocked> blocked,
    Forecast forecast) {

  public Plan withUnits(List<Unit> others) {
    return new Plan(backlog, traffic, others, destinations, waves, blocked, forecast);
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
}
