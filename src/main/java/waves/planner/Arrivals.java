package waves.planner;

import java.util.HashMap;
import java.util.Map;
import waves.planner.Job.Leg;
import waves.site.Limits;

/** How busy each destination host and rack is through the night, with the VMs placed so far. */
final class Arrivals {
  private static final int PERIODS = 256;

  /** A host or rack that is busy for more of the night than this risks being the last to end. */
  static final double SAFE_SHARE = 0.6;

  private static final double TAIL_COST = 20;

  /**
   * A host that would slow a move is kept for guests that write less than this share of its rate.
   */
  private static final double CALM_SHARE = 0.15;

  /** The share in use of a host's or a rack's rate by period, and its time for all its moves. */
  private static final class Load {
    final float[] byPeriod = new float[PERIODS];
    double busyS;
  }

  private final Map<Berth, Load> hosts = new HashMap<>();
  private final Map<String, Load> racks = new HashMap<>();
  private final double rackBytesPerS;
  private final double nightS;

  Arrivals(Limits limits, double nightS) {
    this.rackBytesPerS = limits.rackBudgetBytesPerS();
    this.nightS = nightS;
  }

  /**
   * 0 for an idle host that takes the move at full speed, and about 1 for a saturated one.
   *
   * @param lengthS of the night, which thin racks may draw out
   */
  double cost(Berth berth, Leg leg, double endS, double lengthS) {
    Load host = host(berth);
    Load rack = rack(berth);
    double rate = rate(berth, leg);
    int first = period(endS - leg.bytes / rate);
    int last = period(endS);
    double busy = 0;
    for (int period = first; period <= last; period++) {
      busy += host.byPeriod[period] + rack.byPeriod[period] * rack.byPeriod[period];
    }
    double hostS = host.busyS + leg.bytes / berth.host.migrationBytesPerS();
    // A rack that every move must pass would otherwise hide a slow host within it.
    double tail =
        Math.max(0, hostS / lengthS - SAFE_SHARE) + Math.max(0, rack.busyS / lengthS - SAFE_SHARE);
    return busy / (last - first + 1) + Math.log(leg.topBytesPerS / rate) + TAIL_COST * tail;
  }

  /** Whether the host is worth taking for its rack's sake, in a night of that length. */
  boolean keepsUp(Berth berth, Leg leg, double lengthS) {
    double port = berth.host.migrationBytesPerS();
    double busyS = host(berth).busyS + leg.bytes / port;
    return (port >= rackBytesPerS || busyS <= SAFE_SHARE * lengthS)
        && (port >= leg.topBytesPerS || leg.leastBytesPerS < CALM_SHARE * port);
  }

  void add(Berth berth, Leg leg, double endS) {
    Load host = host(berth);
    Load rack = rack(berth);
    double rate = rate(berth, leg);
    int first = period(endS - leg.bytes / rate);
    int last = period(endS);
    double meanRate = Math.min(rate, leg.bytes * PERIODS / nightS / (last - first + 1));
    for (int period = first; period <= last; period++) {
      host.byPeriod[period] += (float) (rate / berth.host.migrationBytesPerS());
      rack.byPeriod[period] += (float) (meanRate / rackBytesPerS);
    }
    host.busyS += leg.bytes / berth.host.migrationBytesPerS();
    rack.busyS += leg.bytes / rackBytesPerS;
  }

  private Load host(Berth berth) {
    return hosts.computeIfAbsent(berth, _ -> new Load());
  }

  private Load rack(Berth berth) {
    return racks.computeIfAbsent(berth.host.rack(), _ -> new Load());
  }

  private static double rate(Berth berth, Leg leg) {
    return Math.min(leg.topBytesPerS, berth.host.migrationBytesPerS());
  }

  private int period(double atS) {
    return Math.clamp((long) (PERIODS * atS / nightS), 0, PERIODS - 1);
  }
}
