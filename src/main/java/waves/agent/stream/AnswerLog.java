package waves.agent.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import waves.control.proto.LaneReading;

/**
 * When a lane's bytes were answered, since its last reading. The leader counts each byte as late as
 * it can have landed, so a point that is left out only makes the link look fuller.
 */
public final class AnswerLog {
  /** Of the answers within one such span, only the last is kept. */
  public static final double GRAIN_S = 0.002;

  private static final int MOST_POINTS = 64;

  private record Point(double bytes, double atS) {}

  private final Deque<Point> points = new ArrayDeque<>();

  /** So many bytes in all had been answered at this time. */
  public void note(double bytes, double atS) {
    if (!points.isEmpty()
        && Math.floor(points.getLast().atS / GRAIN_S) >= Math.floor(atS / GRAIN_S)) {
      points.removeLast();
    } else if (points.size() == MOST_POINTS) {
      points.removeFirst();
    }
    points.add(new Point(bytes, atS));
  }

  /**
   * Starts a reading with these points, and forgets them.
   *
   * @param earlierBytes what earlier lanes of the stream carried on the same link
   */
  public LaneReading.Builder read(double answeredBytes, double earlierBytes) {
    var reading = LaneReading.newBuilder().setAnsweredBytes(earlierBytes + answeredBytes);
    points.forEach(
        point -> reading.addEarlierAtS(point.atS).addEarlierBytes(earlierBytes + point.bytes));
    points.clear();
    return reading;
  }
}
