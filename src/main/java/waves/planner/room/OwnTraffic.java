package waves.planner.room;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What migration has put on one link over the last minutes, by the agents' reports. */
final class OwnTraffic {
  /** Every byte that was sent this long ago has been reported. */
  static final double REPORTED_S = 0.25;

  private static final double STEP_S = 0.04;
  private static final double KEPT_S = 300;
  private static final int POINTS = 5;

  private final NavigableMap<Double, Double> reportedBytes = new TreeMap<>();

  /** Takes the sum of all reports so far. */
  void reported(double bytes, double nowS) {
    if (reportedBytes.isEmpty() || nowS >= reportedBytes.lastKey() + STEP_S) {
      reportedBytes.put(nowS, bytes);
      reportedBytes.headMap(nowS - KEPT_S).clear();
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
    Map.Entry<Double, Double> before = reportedBytes.floorEntry(atS);
    Map.Entry<Double, Double> after = reportedBytes.higherEntry(atS);
    if (before == null || after == null) {
      return before != null ? before.getValue() : after != null ? after.getValue() : 0;
    }
    double share = (atS - before.getKey()) / (after.getKey() - before.getKey());
    return before.getValue() + share * (after.getValue() - before.getValue());
  }
}
