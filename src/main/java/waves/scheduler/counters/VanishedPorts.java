package waves.scheduler.counters;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import waves.scheduler.counters.LinkPorts.Port;

/**
 * The ports of one link whose counts are no longer given. One that is followed by a port of a new
 * name was only renamed.
 */
final class VanishedPorts {
  /** When a port was last sampled, and whether it is missed if it goes. */
  private record Seen(double atS, boolean needed) {}

  private final Map<Port, Seen> seen = new HashMap<>();
  private double arrivedAtS = Double.NEGATIVE_INFINITY;

  /** Takes the ports that have a count now, and returns the needed ones that have none. */
  Set<Port> follow(Map<Port, Series<CounterHistory>> counted, Predicate<Series<?>> needed) {
    counted.forEach((name, port) -> {
      double atS = port.value().sampledAtS();
      if (seen.put(name, new Seen(atS, needed.test(port))) == null) {
        arrivedAtS = Math.max(arrivedAtS, atS);
      }
    });
    seen.entrySet()
        .removeIf(port ->
            !counted.containsKey(port.getKey())
                && (!port.getValue().needed || port.getValue().atS < arrivedAtS));
    return Set.copyOf(Sets.difference(seen.keySet(), counted.keySet()));
  }
}
