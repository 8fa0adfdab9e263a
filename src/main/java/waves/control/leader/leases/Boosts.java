package waves.control.leader.leases;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.control.Timing;
import waves.control.proto.AttemptReport;
import waves.control.proto.LaneReading;

/**
 * Keeps overbooked links within their limits. Each lane's lease is then for half of its target, and
 * a boost lifts it to the whole for a few hundredths of a second. The leader reads all lanes at
 * short intervals, and prolongs the boosts as far as each {@link LinkTimeline} allows. So what one
 * lane leaves unused goes to all the others, and a leader that falls silent leaves rates that fit.
 */
final class Boosts {
  private static final double PERIOD_S = 0.02;

  /** Readings that take longer than this beyond the round trip are not waited for. */
  private static final double GATHER_S = 0.004;

  /** Nor is this share of the readings, since their sources may have stalled. */
  private static final double UNAWAITED_SHARE = 0.3;

  private static final double LONGEST_S = 0.1;
  private static final int MOST_SLOTS = (int) Math.round(LONGEST_S / LinkTimeline.SLOT_S);

  private record Wish(LeaderAttempt flight, LaneLease lane, long bytesPerS) {}

  private final List<LeaderAttempt> flights;
  private final Accounts accounts;
  private final Overbooking overbooking;
  private final Set<Session> toGrant;
  private final Set<Session> called = new LinkedHashSet<>();
  private boolean isKept;
  private double passedS;
  private double callAtS = Session.LONG_AGO;
  private double gatheredAtS = Session.LONG_AGO;

  /** {@code flights} is a live view. */
  Boosts(
      List<LeaderAttempt> flights,
      Accounts accounts,
      Overbooking overbooking,
      Set<Session> toGrant) {
    this.flights = flights;
    this.accounts = accounts;
    this.overbooking = overbooking;
    this.toGrant = toGrant;
  }

  /** Brings the timelines up to now. It must precede every change of a lease. */
  void pass(double nowS) {
    if (!isKept || nowS <= passedS) {
      return;
    }
    for (LeaderAttempt flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        lane.exposure.pass(passedS, nowS, isRead(flight));
      }
    }
    for (LinkAccount link : accounts.links()) {
      if (link.timeline != null) {
        link.timeline.landed(link.fetchingBytesPerS * (nowS - passedS), nowS);
      }
    }
    passedS = nowS;
  }

  private static boolean isRead(LeaderAttempt flight) {
    return flight.reports.source().getCanBoost() && !flight.seeding;
  }

  /** Takes a source's report, after its leases have. Returns whether it answers a call. */
  boolean hear(LeaderAttempt flight, AttemptReport report, long grantSeq, double nowS) {
    Session sender = flight.sender;
    if (sender.readings.hear(grantSeq) && isLate(sender, nowS) && !sender.readings.wasRecalled) {
      // Its reading may be as old as the call, and so says nothing of the stall.
      sender.readings.wasRecalled = true;
      call(sender);
    }
    boolean isOver = report.getStreamClosed() || report.getRemainderCount() > 0;
    for (LaneLease lane : flight.lease.lanes) {
      if (isOver) {
        lane.exposure.dropBoosts();
      } else {
        lane.exposure.obeyed(grantSeq, sender.latest);
      }
      flight.lease.holdBoost(lane);
    }
    for (LaneReading reading : report.getReadingsList()) {
      if (isKept && flight.lease.lane(reading.getLink()) instanceof LaneLease lane) {
        if (lane.targetBytesPerS > 0) {
          sender.readings.hearClockGain(reading.getClockGainS(), nowS);
        }
        lane.exposure.hearAnswers(reading, sender.clock, nowS);
        if (sender.readings.earliestS() > Session.LONG_AGO && nowS <= flight.lease.endsAtS) {
          lane.exposure.hearBound(reading, nowS - sender.readings.earliestS());
        }
        overbooking.read(lane, reading, isLate(sender, nowS) && sender.readings.isDue);
      }
    }
    return isKept && sender.readings.isFresh;
  }

  private static boolean isLate(Session sender, double nowS) {
    return nowS - sender.readings.earliestS() > GATHER_S + sender.roundTrip.seconds();
  }

  /** Calls for readings and renews boosts, where either is due. Returns when it next is. */
  double review(double nowS) {
    if (overbooking.isOn() != isKept) {
      keep(overbooking.isOn(), nowS);
    }
    if (!isKept) {
      return LeaderAttempt.NEVER;
    }
    boolean gathers =
        nowS < gatheredAtS
            && called.stream().filter(sender -> sender.readings.isAwaited()).count()
                > UNAWAITED_SHARE * called.size();
    renew(gathers, nowS);
    if (nowS >= callAtS) {
      callAll(nowS);
      gathers = true;
    }
    return gathers ? Math.min(gatheredAtS, callAtS) : callAtS;
  }

  private void keep(boolean keeps, double nowS) {
    isKept = keeps;
    passedS = nowS;
    called.clear();
    accounts.links().forEach(link -> link.keepTimeline(keeps, nowS));
    for (LeaderAttempt flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        lane.exposure.withdraw();
        if (keeps) {
          lane.exposure.begin();
        } else {
          lane.exposure.end();
        }
      }
      toGrant.add(flight.sender);
    }
  }

  private void callAll(double nowS) {
    called.clear();
    double farthestS = 0;
    for (LeaderAttempt flight : flights) {
      if (isRead(flight) && flight.streaming() && flight.lease.hasBoosts()) {
        called.add(flight.sender);
        farthestS = Math.max(farthestS, flight.sender.roundTrip.seconds());
      }
    }
    for (Session sender : called) {
      sender.readings.wasRecalled = false;
      call(sender);
    }
    callAtS = nowS + PERIOD_S;
    gatheredAtS = nowS + GATHER_S + farthestS;
  }

  private void call(Session sender) {
    sender.readings.isDue = true;
    toGrant.add(sender);
  }

  /** Boosts the lanes whose rates have changed, and unless it still gathers, those just read. */
  private void renew(boolean gathers, double nowS) {
    List<Wish> finalCopies = new ArrayList<>();
    List<Wish> others = new ArrayList<>();
    for (LeaderAttempt flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        long bytesPerS = wantedBytesPerS(flight, lane);
        long offeredBytesPerS =
            lane.exposure.offered() instanceof Exposure.Boost boost ? boost.bytesPerS : 0;
        if (bytesPerS != offeredBytesPerS
            || (bytesPerS > 0 && flight.sender.readings.isFresh && !gathers)) {
          // It is held at once, so that the next lane of the same host finds it taken.
          flight.lease.holdBoost(lane, bytesPerS);
          (flight.isSwitching() ? finalCopies : others).add(new Wish(flight, lane, bytesPerS));
        }
      }
    }
    if (!finalCopies.isEmpty() || !others.isEmpty()) {
      double gainS = clockGainS(nowS);
      grant(finalCopies, gainS, nowS);
      grant(others, gainS, nowS);
    }
    if (!gathers) {
      called.forEach(sender -> sender.readings.isFresh = false);
    }
  }

  /** Its target, as far as its granted rate has followed and its stream, hosts and racks allow. */
  private static long wantedBytesPerS(LeaderAttempt flight, LaneLease lane) {
    if (!isRead(flight)
        || !flight.streaming()
        || flight.lease.isYielding()
        || flight.reports.source().getRemainderCount() > 0
        || lane.grantedAllowanceBytes == 0
        || lane.account.links.isEmpty()) {
      return 0;
    }
    long bytesPerS = lane.reachBytesPerS();
    for (Gauge gauge : flight.lease.gauges) {
      bytesPerS = Math.min(bytesPerS, lane.peakBytesPerS() + gauge.spareBytesPerS());
    }
    return Math.max(0, bytesPerS);
  }

  private void grant(List<Wish> wishes, double gainS, double nowS) {
    ListMultimap<LinkAccount, Wish> byLink =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (Wish wish : wishes) {
      if (wish.bytesPerS > 0) {
        wish.lane.account.links.forEach(link -> byLink.put(link, wish));
      }
    }
    Map<LinkAccount, Integer> slots = new HashMap<>();
    for (LinkAccount link : byLink.keySet()) {
      slots.put(link, slotsThatFit(link, byLink.get(link), gainS, nowS));
    }
    for (Wish wish : wishes) {
      Session sender = wish.flight.sender;
      double forS =
          wish.bytesPerS == 0 || sender.leaseLeftS(nowS) < Timing.BOOST_CLEARANCE_S + LONGEST_S
              ? 0
              : wish.lane.account.least(link -> requireNonNull(slots.get(link)))
                  * LinkTimeline.SLOT_S;
      wish.lane.exposure.offer(wish.bytesPerS, nowS + forS, sender.latest);
      wish.flight.lease.holdBoost(wish.lane);
      overbooking.boosted(wish.bytesPerS, forS);
      toGrant.add(sender);
    }
  }

  /** For how long these lanes can all be boosted, beside the boosts that are out. */
  private int slotsThatFit(LinkAccount link, List<Wish> wishes, double gainS, double nowS) {
    LinkTimeline timeline = link.timeline;
    if (timeline == null || !link.mayBoost(accounts.otherWay(link))) {
      return 0;
    }
    List<LaneLease> lanes =
        flights.stream()
            .flatMap(flight -> flight.lease.lanes.stream())
            .filter(lane -> lane.account.links.contains(link))
            .toList();
    double exposedBytes = timeline.abandonedBytes(nowS);
    double longestS = 0;
    for (LaneLease lane : lanes) {
      exposedBytes += lane.exposure.bytes();
      longestS = Math.max(longestS, lane.exposure.boostsEndAtS() - nowS);
    }
    int slots = Math.max(MOST_SLOTS, (int) Math.ceil(longestS / LinkTimeline.SLOT_S));
    double[] outBytesPerS = new double[slots];
    double[] wishedBytesPerS = new double[slots];
    for (LaneLease lane : lanes) {
      double[] extra = lane.exposure.extraBytesPerS(slots, nowS);
      long wished = 0;
      for (Wish wish : wishes) {
        wished = wish.lane.equals(lane) ? wish.bytesPerS - lane.grantedBytesPerS : wished;
      }
      for (int slot = 0; slot < slots; slot++) {
        outBytesPerS[slot] += extra[slot];
        wishedBytesPerS[slot] += Math.max(extra[slot], (double) wished);
      }
    }
    double baseBytesPerS = link.mostBaseBytesPerS();
    double[] bytes = new double[slots + 1];
    bytes[0] = exposedBytes;
    int fits = 0;
    for (int tooMany = MOST_SLOTS + 1; tooMany - fits > 1; ) {
      int tried = (fits + tooMany) / 2;
      for (int slot = 0; slot < slots; slot++) {
        double extraBytesPerS = slot < tried ? wishedBytesPerS[slot] : outBytesPerS[slot];
        bytes[slot + 1] = bytes[slot] + (baseBytesPerS + extraBytesPerS) * LinkTimeline.SLOT_S;
      }
      var future = new LinkTimeline.Future(bytes, baseBytesPerS);
      if (timeline.holds(future, link.timelineLimits(), gainS, nowS)) {
        fits = tried;
      } else {
        tooMany = tried;
      }
    }
    return fits;
  }

  /**
   * The most that the leader's clock has gained on true time, over the past that timelines keep. A
   * witness is a source, corrected by its destinations, since any one of the two may be fast too.
   * The freshest witness shows a leap at once, and most witnesses must agree on the rest.
   */
  private double clockGainS(double nowS) {
    double suddenS = Double.POSITIVE_INFINITY;
    List<Double> lastingS = new ArrayList<>();
    for (LeaderAttempt flight : flights) {
      Session witness = flight.sender;
      double ownGainS = witness.readings.clockGainS(nowS);
      suddenS = Math.min(suddenS, witness.clock.leaderGainS(0) + ownGainS + witness.silentS(nowS));
      double gainS = witness.clock.leaderGainS(LinkTimeline.KEPT_S) + ownGainS;
      if (Double.isFinite(gainS)) {
        lastingS.add(gainS);
      }
    }
    return lastingS.isEmpty()
        ? Double.POSITIVE_INFINITY
        : Math.max(suddenS, Quantiles.median().compute(lastingS));
  }
}
