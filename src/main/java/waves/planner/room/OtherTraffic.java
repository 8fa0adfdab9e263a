package waves.planner.room;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import waves.planner.links.LinkReading;

/**
 * What tenants and chatter put on one link. Where the switch does not count migration apart, that
 * is its total, less what the agents say that they sent in the same span.
 */
final class OtherTraffic {
  /** Migration cannot dodge a peak that comes back within this time, so it keeps under it. */
  private static final double PEAK_HOLD_S = 3;

  /** The agents' reports give a rate that means little over less than this. */
  private static final double LEAST_SPAN_S = 1.5;

  /** With longer spans than this, two readings are all that show a surge in time. */
  private static final double LONG_SPAN_S = 3.25;

  /** Kept free where they are subtracted, for their error and so that a surge shows. */
  private static final double FREE_SHARE = 0.03;

  /**
   * A switch counts what it carried, so a link this close to full may hide what tenants offer. One
   * that counts more than its capacity counts what it was offered, and hides nothing.
   */
  private static final double FULL_WITHIN_SHARE = 0.01;

  /** On a full link, migration halves its room once for each such time that the reading spans. */
  private static final double HALVING_S = 0.4;

  /** Counters that miss this share of a link in migration's own bytes are not that link's. */
  private static final double MOST_MISSED_SHARE = 0.2;

  /** Counters are stuck if they stand still while migration sends this much of a link's second. */
  private static final double STUCK_SHARE = 0.005;

  /** What is reported this soon after counters stood still may have been sent before. */
  private static final double LATE_REPORT_S = 0.5;

  /** A span counts as up for this share of it at least. */
  private static final double LEAST_UP_SHARE = 0.1;

  /** Since when the counters have counted nothing, and what was known before. */
  private record Standstill(
      double sinceS, double capacityBytesPerS, @Nullable Load load, double peak, double reserved) {}

  /** The mean of tenants and chatter over a span. */
  record Load(double fromS, double toS, double bytesPerS) {}

  private record Count(LinkReading reading, double endS) {}

  private final DoubleBinaryOperator outageS;
  private final OwnTraffic own = new OwnTraffic();
  private final Deque<Count> unreported = new ArrayDeque<>();
  private final Deque<Load> recent = new ArrayDeque<>();
  private final RecentPeak peak = new RecentPeak();
  private final RecentPeak reservation = new RecentPeak();
  private final RecentPeak granted = new RecentPeak();
  private RecentPeak least = new RecentPeak();
  private double roomBytesPerS;
  private double takenUpToS = Double.NEGATIVE_INFINITY;
  private @Nullable Standstill standstill;
  private boolean stuck;
  private boolean shared;
  private boolean missing;
  private boolean wasFull;

  /**
   * What migration leaves to others after a long span in which the link was full. It lasts only
   * until the next reading, which shows what they send when nothing crowds them.
   */
  private double yieldedBytesPerS;

  private @Nullable Load load;
  private double earlierBytesPerS;

  /** {@code outageS} gives the seconds between two times in which the link may have been down. */
  OtherTraffic(DoubleBinaryOperator outageS) {
    this.outageS = outageS;
  }

  /** Null until a reading has been taken. */
  @Nullable Load load() {
    return load;
  }

  /** Whether the counters lack what the agents know that they sent, and so are not believed. */
  boolean missesMigration() {
    return stuck || missing;
  }

  /**
   * What was left to others before the counters stood still, while they may be an idle link's or be
   * stuck. Null otherwise, and for a link on which no others have ever been seen.
   */
  @Nullable Double reservedBeforeStandstill() {
    return standstill == null || stuck || !shared ? null : standstill.reserved;
  }

  boolean standsStill() {
    return standstill != null;
  }

  double peakBytesPerS() {
    return peak.value();
  }

  /** The rate to leave to others: their peak, and margins for all that is in doubt. */
  double reservedBytesPerS() {
    return Math.max(reservation.value(), yieldedBytesPerS);
  }

  /** What they take on the ports that still count, while another does not. Otherwise 0. */
  double leastBytesPerS() {
    return least.value();
  }

  /** Such a reading can only ever lower the room. */
  void countedInPart(LinkReading reading, double nowS) {
    double endS = nowS - reading.ageS();
    double reportedS = Math.min(endS, nowS - OwnTraffic.REPORTED_S);
    double ownBytesPerS =
        reading.migrationBytesPerS() instanceof Double counted
            ? counted
            : own.bytesPerS(reportedS - Math.max(reading.spanS(), LEAST_SPAN_S), reportedS);
    least.add(endS, reading.totalBytesPerS() - ownBytesPerS, holdS(reading.spanS()));
  }

  private static double holdS(double spanS) {
    return Math.max(PEAK_HOLD_S, 1.5 * spanS);
  }

  void counted(LinkReading reading, double nowS) {
    double endS = nowS - reading.ageS();
    if (endS < takenUpToS + Math.min(reading.spanS() / 2, LEAST_SPAN_S)) {
      return;
    }
    takenUpToS = endS;
    least = new RecentPeak();
    shared |= reading.kind() != LinkReading.Kind.UNSHARED;
    watchForStandstill(reading, endS);
    if (stuck) {
      return;
    }
    unreported.add(new Count(reading, endS));
    Double migration = reading.migrationBytesPerS();
    if (migration != null) {
      double other = Math.max(0, reading.totalBytesPerS() - migration);
      if (!missing || other > reservation.value()) {
        yieldedBytesPerS = 0;
        take(new Load(endS - reading.spanS(), endS, other), other * (1 + reading.errorShare()));
      }
    }
  }

  private void watchForStandstill(LinkReading reading, double endS) {
    if (reading.totalBytesPerS() > 0 || reading.capacityBytesPerS() <= 0) {
      standstill = null;
      stuck = false;
    } else if (standstill == null) {
      standstill =
          new Standstill(
              endS - reading.spanS(),
              reading.capacityBytesPerS(),
              load,
              peak.value(),
              reservedBytesPerS());
    }
  }

  /** Counters that count nothing are an idle link's, until they fail to count migration. */
  private void checkStandstill() {
    if (stuck || standstill == null) {
      return;
    }
    double unseenBytes = own.reportedBetween(standstill.sinceS + LATE_REPORT_S, takenUpToS);
    if (unseenBytes > STUCK_SHARE * standstill.capacityBytesPerS) {
      stuck = true;
      unreported.clear();
      recent.clear();
      load = standstill.load;
      peak.add(takenUpToS, standstill.peak, PEAK_HOLD_S);
      reservation.add(takenUpToS, standstill.reserved, PEAK_HOLD_S);
    }
  }

  /**
   * Follows migration's own use of the link.
   *
   * @param carriedBytes all that agents have reported on it
   * @param roomBytesPerS the most that it is given now
   */
  void follow(double carriedBytes, double roomBytesPerS, double nowS) {
    this.roomBytesPerS = roomBytesPerS;
    own.reported(carriedBytes, nowS);
    granted.add(nowS, roomBytesPerS, LEAST_SPAN_S);
    checkStandstill();
    while (!unreported.isEmpty()
        && (load == null || unreported.getFirst().endS <= nowS - OwnTraffic.REPORTED_S)) {
      subtract(unreported.removeFirst());
    }
  }

  private void subtract(Count count) {
    LinkReading reading = count.reading;
    double capacity = reading.capacityBytesPerS();
    double total = reading.totalBytesPerS();
    double fromS = count.endS - reading.spanS();
    recent.add(new Load(fromS, count.endS, total - own.bytesPerS(fromS, count.endS)));
    recent.removeIf(old -> old.toS <= count.endS - LEAST_SPAN_S);
    double mean = recent.stream().mapToDouble(Load::bytesPerS).average().orElseThrow();
    double reserved = Math.max(0, mean);
    missing = capacity > 0 && -mean - reading.errorShare() * total > MOST_MISSED_SHARE * capacity;
    if (missing || reading.migrationBytesPerS() != null) {
      return;
    }
    if (reading.spanS() < LEAST_SPAN_S) {
      // The mean hides a short peak, but what passes migration's whole room is surely others'.
      reserved = Math.max(reserved, total - granted.value());
    }
    double errorBytesPerS = reading.errorShare() * total;
    reserved += Math.max(FREE_SHARE * capacity, errorBytesPerS + FREE_SHARE / 2 * capacity);
    boolean full =
        total >= (1 - FULL_WITHIN_SHARE) * capacity
            && total <= (1 + FULL_WITHIN_SHARE + reading.errorShare()) * capacity;
    yieldedBytesPerS = 0;
    if (full) {
      double halvings = reading.spanS() / HALVING_S;
      // One halving will do at first, where the next reading comes in time to give up the rest.
      halvings = wasFull || reading.spanS() > LONG_SPAN_S ? halvings : Math.min(1, halvings);
      double yielded = capacity - Math.pow(0.5, halvings) * roomBytesPerS;
      if (reading.spanS() > LONG_SPAN_S) {
        yieldedBytesPerS = yielded;
      } else {
        reserved = Math.max(reserved, yielded);
      }
    }
    wasFull = full;
    take(new Load(recent.getFirst().fromS, count.endS, Math.max(0, mean)), reserved);
  }

  /**
   * Two readings count at the least, since a refresh that is late thins one and swells the next.
   */
  private void take(Load latest, double reservedBytesPerS) {
    // A surge that began late in a long span, or an outage within it, thins that span's mean.
    boolean longSpan = latest.toS - latest.fromS > LONG_SPAN_S;
    double rise = load == null ? 0 : latest.bytesPerS - Math.min(load.bytesPerS, earlierBytesPerS);
    double fearedBytesPerS =
        longSpan ? Math.max(latest.bytesPerS + rise, reservedBytesPerS / upShare(latest)) : 0;
    earlierBytesPerS = load == null ? latest.bytesPerS : load.bytesPerS;
    load = latest;
    double windowS = holdS(latest.toS - latest.fromS);
    peak.add(latest.toS, latest.bytesPerS, windowS);
    reservation.add(latest.toS, Math.max(reservedBytesPerS, fearedBytesPerS), windowS);
  }

  /** The counters give a speed only at a span's ends. Migration's lanes show what lay between. */
  private double upShare(Load span) {
    double downS = outageS.applyAsDouble(span.fromS, span.toS);
    return Math.max(LEAST_UP_SHARE, 1 - downS / (span.toS - span.fromS));
  }
}
