package waves.control.leader.leases;

import java.util.ArrayDeque;
import java.util.Deque;
import waves.control.Timing;
import waves.control.leader.leases.Session.Ask;

/**
 * How fast one agent's clock runs beside this leader's. Its rates are stated that much lower, since
 * a destination's clock, which also paces its streams, may be as fast. Delays only ever make a
 * report look older, so one that looks younger than all recent ones shows a clock that gains.
 */
public final class AgentClock {
  private static final double LEAST_SPAN_S = 0.2;
  private static final double KEPT_S = 2.5;

  /** Less than this cannot be told from the noise of a quick network. */
  private static final double LEAST_GAIN_S = 0.002;

  /** Each gain is believed for this long, through reports that are held up. */
  private static final double HELD_S = 1;

  private record Reading(double pace, double atS) {}

  private final Deque<Ask> recent = new ArrayDeque<>();
  private final Deque<Reading> readings = new ArrayDeque<>();
  private double pace = 1;

  private Ask previous = Ask.NONE;
  private Ask last = Ask.NONE;

  void hear(Ask report) {
    double nowS = report.arrivedAtS();
    previous = last;
    last = report;
    while (!recent.isEmpty() && nowS - recent.getFirst().arrivedAtS() > KEPT_S) {
      recent.removeFirst();
    }
    Ask quickest = null;
    for (Ask old : recent) {
      if (nowS - old.arrivedAtS() >= LEAST_SPAN_S
          && (quickest == null || aheadS(old) > aheadS(quickest))) {
        quickest = old;
      }
    }
    double seen = quickest == null ? Double.POSITIVE_INFINITY : paceBetween(quickest, report);
    if (seen <= Timing.MOST_PACE) {
      readings.removeIf(old -> nowS - old.atS() > HELD_S || old.pace() <= seen);
      readings.add(new Reading(seen, nowS));
      pace = readings.getFirst().pace();
    }
    if (recent.isEmpty() || nowS - recent.getLast().arrivedAtS() >= LEAST_SPAN_S / 4) {
      recent.add(report);
    }
  }

  private static double aheadS(Ask report) {
    return report.sentAtS() - report.arrivedAtS();
  }

  private static double paceBetween(Ask first, Ask last) {
    double gainS = aheadS(last) - aheadS(first);
    return gainS < LEAST_GAIN_S ? 1 : 1 + gainS / (last.arrivedAtS() - first.arrivedAtS());
  }

  /**
   * The latest that its clock can have shown this time, if that was before its last report. It is
   * counted on from the report before, so that a clock which gains or leaps only makes it later.
   */
  double latestS(double itsS) {
    double sinceS = Math.max(0, itsS - previous.sentAtS()) / Timing.LEAST_PACE;
    return previous.equals(Ask.NONE)
        ? last.arrivedAtS()
        : Math.min(last.arrivedAtS(), previous.arrivedAtS() + sinceS);
  }

  /**
   * The most that our clock has lately gained on it, as of its last report. That is infinite unless
   * its reports go back this far.
   */
  double leaderGainS(double spanS) {
    if (recent.isEmpty()
        || last.arrivedAtS() - recent.getFirst().arrivedAtS() < Math.max(spanS, LEAST_SPAN_S)) {
      return Double.POSITIVE_INFINITY;
    }
    double gainS = 0;
    for (Ask old : recent) {
      gainS = Math.max(gainS, aheadS(old) - aheadS(last));
    }
    return gainS;
  }

  /** Seconds of its clock to one of ours, or 1 unless it is plainly fast. */
  public double pace() {
    return pace;
  }
}
