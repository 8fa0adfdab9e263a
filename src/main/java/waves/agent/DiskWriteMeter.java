package waves.agent;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Turns the hypervisor's counts of bytes written into a rate for each disk. A guest's kernel
 * flushes its cache in bursts, so a rate is the average over all readings of the last minute.
 */
final class DiskWriteMeter {
  private static final Duration SPAN = Duration.ofMinutes(1);

  private record Reading(long atNs, Map<String, Long> bytes) {}

  private final Ticker ticker;

  /** By VM, the oldest first. */
  private final Map<String, Deque<Reading>> readings = new HashMap<>();

  DiskWriteMeter(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Takes a reading, and returns the rate of each disk that an earlier reading has too. */
  synchronized Map<String, Double> read(String vm, Map<String, Long> writtenBytes) {
    long nowNs = ticker.read();
    Deque<Reading> earlier = readings.computeIfAbsent(vm, _ -> new ArrayDeque<>());
    // The latest is kept whatever its age, since a sample of memory can outlast the span.
    while (earlier.size() > 1 && nowNs - earlier.getFirst().atNs > SPAN.toNanos()) {
      earlier.removeFirst();
    }
    Map<String, Double> rates = new HashMap<>();
    writtenBytes.forEach((disk, bytes) -> {
      // A count falls if the guest has restarted, which voids the readings before that.
      long laterBytes = bytes;
      for (Reading reading : earlier.reversed()) {
        if (!(reading.bytes.get(disk) instanceof Long before) || before > laterBytes) {
          break;
        }
        laterBytes = before;
        if (reading.atNs < nowNs) {
          rates.put(disk, 1e9 * (double) (bytes - before) / (double) (nowNs - reading.atNs));
        }
      }
    });
    earlier.add(new Reading(nowNs, writtenBytes));
    return rates;
  }

  /** Forgets the guests that have left. */
  synchronized void retain(Set<String> vms) {
    readings.keySet().retainAll(vms);
  }
}
