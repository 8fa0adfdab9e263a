package waves.audit;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.List;
import waves.audit.evidence.Event;

/**
 * The migration bytes of one link in one direction. A link knows each byte's arrival only to within
 * an interval, so there are two totals: as early as each can have come, and as late.
 */
record LinkBytes(Total earliest, Total latest) {
  /** Takes {@code Flowing} events in time order, or {@code Arrived} events. */
  static LinkBytes of(List<Event> events) {
    var exact = new Total();
    var earliestS = new DoubleArrayList();
    var latestS = new DoubleArrayList();
    var bytes = new DoubleArrayList();
    for (Event event : events) {
      if (event instanceof Event.Flowing flowing) {
        exact.add(flowing.atS(), flowing.burstBytes(), flowing.bytesPerS());
      } else if (event instanceof Event.Arrived batch) {
        for (int i = 0; i < batch.bytes().length; i++) {
          earliestS.add(batch.atS() + batch.earliestUs()[i] / 1e6);
          latestS.add(batch.atS() + batch.latestUs()[i] / 1e6);
          bytes.add((double) batch.bytes()[i]);
        }
      }
    }
    return bytes.isEmpty()
        ? new LinkBytes(exact, exact)
        : new LinkBytes(
            jumps(earliestS.toDoubleArray(), bytes.toDoubleArray()),
            jumps(latestS.toDoubleArray(), bytes.toDoubleArray()));
  }

  private static Total jumps(double[] timesS, double[] bytes) {
    DoubleArrays.quickSort(timesS, bytes);
    var total = new Total();
    for (int i = 0; i < timesS.length; i++) {
      total.add(timesS[i], bytes[i], 0);
    }
    return total;
  }

  /** The best estimate of the bytes in a span. */
  double bytes(double fromS, double toS) {
    return (earliest.upTo(toS) - earliest.upTo(fromS) + latest.upTo(toS) - latest.upTo(fromS)) / 2;
  }
}
