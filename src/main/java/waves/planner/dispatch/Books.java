package waves.planner.dispatch;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.placement.Destinations;
import waves.planner.work.Unit;
import waves.site.Host;

/** The books of the plans in force. A VM is booked by its side plan if it has one. */
final class Books {
  private final Destinations main;
  private final Map<String, Destinations> side = new HashMap<>();

  Books(Destinations main) {
    this.main = main;
  }

  void add(Unit unit, Destinations book) {
    unit.vms().forEach(vm -> side.put(vm.name(), book));
  }

  Destinations of(String vm) {
    return side.getOrDefault(vm, main);
  }

  Destinations of(QueueEntry entry) {
    return of(entry.unit.vms().getFirst().name());
  }

  @Nullable Host hostOf(String vm) {
    return of(vm).hostOf(vm);
  }

  void pin(String vm, String host) {
    of(vm).pin(vm, host);
  }

  void unpin(String vm) {
    of(vm).unpin(vm);
  }
}
