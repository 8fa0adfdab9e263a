package waves.control.leader.leases;

import java.util.ArrayDeque;

/**
 * The highest figure of the last span. Time passes only as it is told, so no leap shortens that.
 */
final class RecentMaximum {
  private record Figure(double atS, long value) {}

  private final double spanS;

  /** Each is lower than those before it. */
  private final ArrayDeque<Figure> figures = new ArrayDeque<>();

  private double clockS;

  RecentMaximum(double spanS) {
    this.spanS = spanS;
  }

  void note(long value) {
    while (!figures.isEmpty() && figures.getLast().value() <= value) {
      figures.removeLast();
    }
    figures.add(new Figure(clockS, value));
  }

  void pass(double seconds) {
    clockS += seconds;
    while (!figures.isEmpty() && clockS - figures.getFirst().atS() > spanS) {
      figures.removeFirst();
    }
  }

  long value() {
    return figures.isEmpty() ? 0 : figures.getFirst().value();
  }
}
