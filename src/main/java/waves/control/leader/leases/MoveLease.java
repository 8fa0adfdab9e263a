package waves.control.leader.leases;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Order;

/**
 * One attempt's page in the book of {@link Leases}: its lanes, and the limits that they count
 * against.
 */
public final class MoveLease {
  public final List<LaneLease> lanes = new ArrayList<>(2);

  /** Its stream, its two hosts, and their racks if those differ. */
  final List<Gauge> gauges = new ArrayList<>(5);

  long wantedBytesPerS;

  /** Those between its hosts' halls. */
  public List<PathAccount> paths = List.of();

  /**
   * Its final copy has lost rate to a link's limit, and may take it back wherever there is some.
   */
  boolean cutShort;

  /** Some rate or allowance of its lanes has yet to reach its target. */
  boolean unfinished;

  /** Some allowance that its lanes hold may differ from the log's. */
  public boolean unlogged;

  /** The last grant's order, which the next repeats unless something has changed. */
  public Order order = Order.getDefaultInstance();

  public double endsAtS = Session.LONG_AGO;

  /** Its hypervisor is to begin the copy before it has a rate. See {@link Successors}. */
  public boolean primed;

  private boolean yielding;

  /** Whether grants leave its rates out for now, though the book still holds them for it. */
  public boolean isYielding() {
    return yielding;
  }

  /** Returns whether that is a change. */
  public boolean setYielding(boolean yields, double nowS) {
    if (yields == yielding) {
      return false;
    }
    yielding = yields;
    lanes.forEach(lane -> lane.steadySinceS = nowS);
    return true;
  }

  /** The most memory that a hypervisor hands over for one guest. */
  public double streamLimitBytesPerS() {
    return (double) gauges.getFirst().limitBytesPerS;
  }

  @Nullable LaneLease lane(String path) {
    for (LaneLease lane : lanes) {
      if (lane.account.name.equals(path)) {
        return lane;
      }
    }
    return null;
  }

  /** Whether such a lane of it crosses the link. */
  public boolean crosses(LinkAccount link, Predicate<LaneLease> such) {
    return lanes.stream().anyMatch(lane -> lane.account.links.contains(link) && such.test(lane));
  }

  LaneLease openLane(PathAccount account) {
    LaneLease lane = lane(account.name);
    if (lane == null) {
      lane = new LaneLease(account);
      lanes.add(lane);
    }
    return lane;
  }

  /** Notes whether any lane has yet to reach its targets, or to be closed. */
  void checkLanes() {
    unfinished = false;
    for (Gauge gauge : gauges) {
      unfinished |= gauge.spareBytesPerS() < 0;
    }
    for (LaneLease lane : lanes) {
      unfinished |=
          !lane.wanted
              || lane.grantedBytesPerS != lane.baseBytesPerS()
              || lane.grantedAllowanceBytes != lane.wantedAllowanceBytes;
    }
  }

  /** Counts what it holds against these limits from now on, in place of the last. */
  void countAgainst(List<Gauge> next) {
    long heldBytesPerS = lanes.stream().mapToLong(LaneLease::peakBytesPerS).sum();
    gauges.forEach(gauge -> gauge.heldBytesPerS -= heldBytesPerS);
    gauges.clear();
    gauges.addAll(next);
    gauges.forEach(gauge -> gauge.heldBytesPerS += heldBytesPerS);
  }

  void holdRate(LaneLease lane, long bytesPerS) {
    for (LinkAccount link : lane.account.links) {
      link.heldBytesPerS += bytesPerS - lane.heldBytesPerS;
    }
    hold(lane, bytesPerS, lane.heldBoostBytesPerS);
  }

  /** Holds the boosts that the lane's source may be using, and this one. */
  void holdBoost(LaneLease lane, long bytesPerS) {
    hold(lane, lane.heldBytesPerS, Math.max(bytesPerS, lane.exposure.boostBytesPerS()));
  }

  void holdBoost(LaneLease lane) {
    holdBoost(lane, 0);
  }

  private void hold(LaneLease lane, long bytesPerS, long boostBytesPerS) {
    long change = Math.max(bytesPerS, boostBytesPerS) - lane.peakBytesPerS();
    lane.heldBytesPerS = bytesPerS;
    lane.heldBoostBytesPerS = boostBytesPerS;
    for (Gauge gauge : gauges) {
      gauge.heldBytesPerS += change;
    }
  }

  /** Whether any of its lanes has a rate that a boost could raise, or still holds a boost. */
  boolean hasBoosts() {
    return lanes.stream()
        .anyMatch(lane ->
            lane.account.stretch() > 1 && lane.targetBytesPerS + lane.heldBoostBytesPerS > 0);
  }

  /** What its lanes have been granted and are to keep. */
  double bytesPerS() {
    long sum = 0;
    for (LaneLease lane : lanes) {
      sum += lane.reachBytesPerS();
    }
    return (double) sum;
  }
}
