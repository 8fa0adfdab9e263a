package waves.planner.dispatch;

import java.util.Comparator;
import java.util.PriorityQueue;
import waves.planner.Writes;

/**
 * Lays what a group's members have yet to send on the links' streams and their own ports, backwards
 * from the commit. The last places go to whatever would cost most, for each byte, if it were sent
 * sooner: round one starts a guest's bill, and a page that is sent again early may be written yet
 * again. A guest that would fill its hot set anyway loses nothing by going first.
 */
final class Timetable {
  /** A bid that has fallen to no less than this share of the next one still wins. */
  private static final double NEAR_ENOUGH = 0.8;

  private static final double MOST_STRETCH = 2;

  /** However much the members that are held ready write, this share of the links is laid out. */
  private static final double LEAST_SHARE = 0.3;

  /** A member that has caught up is held from then on, which about doubles the cost. */
  private static final double CATCH_UP_WEIGHT = 2;

  private record Bid(Mover mover, double cost) {}

  private static final Comparator<Bid> DEAREST_FIRST = Comparator.comparingDouble(bid -> -bid.cost);

  private Timetable() {}

  /** Sets each member's lead and its time to spare, and returns the time to the commit. */
  static double lay(Convoy convoy, Supply supply, double nowS) {
    PriorityQueue<Bid> bids = new PriorityQueue<>(convoy.movers.size(), DEAREST_FIRST);
    double bytes = 1;
    double streamS = 0;
    double free = supply.usableBytesPerS();
    for (Mover mover : convoy.movers) {
      if (mover.closing && !mover.pressed) {
        free -= mover.holdBytesPerS();
      } else {
        bids.add(new Bid(mover, cost(mover, 0)));
        bytes += mover.toGoBytes;
        streamS += mover.toGoS;
      }
    }
    double streams = Math.max(LEAST_SHARE * supply.usableBytesPerS(), free) * streamS / bytes;
    long count = Math.max(1, Math.round(streams));
    double stretch = convoy.stretch * (double) count / Math.max(1, streams);
    PriorityQueue<Double> lanes = new PriorityQueue<>();
    Supply.Tally tally = supply.tally(1);
    double longestS = 0;
    double reachedS = 0;
    double rewritten = 0;
    while (!bids.isEmpty()) {
      Mover mover = bids.remove().mover;
      double spareS = lanes.size() < count ? 0 : stretch * lanes.element();
      double cost = cost(mover, Math.max(spareS, reachedS));
      if (!bids.isEmpty() && cost < NEAR_ENOUGH * bids.element().cost) {
        bids.add(new Bid(mover, cost));
        continue;
      }
      lanes.add(mover.toGoS + (lanes.size() < count ? 0 : lanes.remove()));
      if (mover.path != null) {
        double portS = tally.add(mover.path, mover.toGoBytes, 0);
        spareS = Math.max(spareS, convoy.stretch * (portS - mover.toGoS));
      }
      reachedS = spareS;
      mover.spareS = mover.closing ? 0 : spareS;
      double awaitedS = mover.closing ? mover.awaitedUntilS - nowS : Double.POSITIVE_INFINITY;
      longestS = Math.max(longestS, Math.min(mover.leadS(), awaitedS));
      rewritten += mover.slowed().dirtyAfter(spareS);
    }
    convoy.stretch = Math.min(MOST_STRETCH, 1 + rewritten / bytes);
    return longestS;
  }

  /** What a byte of it costs for each second sooner, if it ends this long before the commit. */
  private static double cost(Mover mover, double spareS) {
    if (mover.closing) {
      return Double.MAX_VALUE;
    }
    Writes writes = mover.writer.writes;
    double refills = writes.bytesPerS() / (1 + writes.hotBytes());
    if (mover.isPastRoundOne()) {
      return CATCH_UP_WEIGHT * refills;
    }
    double memory = (double) mover.vm.memoryBytes();
    double beganS = spareS + memory * mover.toGoS / (1 + mover.toGoBytes);
    return (1 + StrictMath.exp(-refills * beganS) * writes.bytesPerS()) / memory;
  }
}
