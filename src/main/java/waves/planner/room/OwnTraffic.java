package waves.planner.room;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;

/** What migration has put on one link over the last minutes, by the agents' reports. */
final class OwnTraffic {
  /** Every byte that was sent this long ago has been reported. */
  static final double REPORTED_S = 0.25;

  private static final double STEP_S = 0.04;
  private static final double KEPT_S = 300;
  private static final int POINTS = 5;
  private static final int LATE_POINTS = 64;

  private final DoubleArrayList timesS = new DoubleArrayList();
  private final DoubleArrayList sums = new DoubleArrayList();

  /** The points before this one are too old, and are dropped in batches. */
  private int first;

  /** Takes the sum of all reports so far. */
  void reported(double bytes, double nowS) {
    if (timesS.isEmpty() || nowS >= timesS.topDouble() + STEP_S) {
      timesS.add(nowS);
      sums.add(bytes);
      while (timesS.getDouble(first) < nowS - KEPT_S) {
        first++;
      }
      if (first > timesS.size() / 2) {
        timesS.removeElements(0, first);
        sums.removeElements(0, first);
        first = 0;
      }
    }
  }

  /** What an earlier leader sent is not known, so it counts as others' traffic. */
  double bytesPerS(double fromS, double toS) {
    return (sentBytes(toS) - sentBytes(fromS)) / (toS - fromS);
  }

  /** Not above 0 for a span that ends before it begins. */
  double reportedBetween(double fromS, double toS) {
    return reportedBytes(toS) - reportedBytes(fromS);
  }

  /** Reports come in steps. Their mean over one gap between them is what was sent by its start. */
  private double sentBytes(double atS) {
    double sum = 0;
    for (int point = 0; point < POINTS; point++) {
      sum += reportedBytes(atS + REPORTED_S * (point + 0.5) / POINTS);
    }
    return sum / POINTS;
  }

  private double reportedBytes(double atS) {
    int size = timesS.size();
    // Most questions are about the last seconds.
    int from =
        size - LATE_POINTS > first && timesS.getDouble(size - LATE_POINTS) <= atS
            ? size - LATE_POINTS
            : first;
    int found = Arrays.binarySearch(timesS.elements(), from, size, atS);
    int after = found >= 0 ? found + 1 : -found - 1;
    if (after == first || after == size) {
      return size == 0 ? 0 : sums.getDouble(Math.min(after, size - 1));
    }
    double beforeS = timesS.getDouble(after - 1);
    double share = (atS - beforeS) / (timesS.getDouble(after) - beforeS);
    return sums.getDouble(after - 1) + share * (sums.getDouble(after) - sums.getDouble(after - 1));
  }
}
