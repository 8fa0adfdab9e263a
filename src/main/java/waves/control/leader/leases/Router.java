package waves.control.leader.leases;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.api.AttemptView.Stage;
import waves.site.HallPair;

/**
 * Spreads each move's rate over its paths. A move keeps the lanes that it has, since opening one
 * takes a handshake, and a fast one opens several ahead so that it can take over whatever comes
 * free at once. These are only targets: {@link Leases} decides when they are safe to grant.
 */
final class Router {
  /** A stream that can take this share of a link is fast. */
  private static final double FAST_SHARE = 0.02;

  private static final int MOST_IDLE_LANES = 4;

  /** No lane is opened for less than this share of a move's rate. */
  private static final double LEAST_LANE_SHARE = 0.01;

  /** An idle lane gets no less than this share: it would never open, and hold up the stop. */
  private static final double CRUMB_SHARE = 0.001;

  /** On overbooked links a lane may have this many times an even part of its move's rate. */
  private static final double UNEVEN_SHARE = 1.2;

  /** A final copy keeps its rate for this long, which is enough for most, whatever a link has. */
  private static final double SPARED_S = 0.5;

  private final Accounts accounts;
  private final long leastAllowanceBytes;

  Router(Accounts accounts, long leastAllowanceBytes) {
    this.accounts = accounts;
    this.leastAllowanceBytes = leastAllowanceBytes;
  }

  void route(List<LeaderAttempt> flights, double nowS) {
    accounts.links().forEach(link -> link.routedBytesPerS = 0);
    for (LeaderAttempt flight : flights) {
      for (PathAccount path : flight.lease.paths) {
        path.routedBytesPerS = 0;
        path.fixedBytesPerS = 0;
      }
    }
    Map<HallPair, Long> wanted = new LinkedHashMap<>();
    for (LeaderAttempt flight : flights) {
      trim(flight, nowS);
      long bytesPerS = shortfall(flight);
      for (LaneLease lane : flight.lease.lanes) {
        bytesPerS += lane.targetBytesPerS;
        lane.account.fixedBytesPerS += isFixed(flight) ? lane.targetBytesPerS : 0;
      }
      wanted.merge(flight.halls(), bytesPerS, Long::sum);
    }
    PathShares.divide(accounts, wanted);
    for (HallPair halls : wanted.keySet()) {
      for (PathAccount path : accounts.between(halls)) {
        if (path.unroutedBytesPerS() < 0) {
          shed(path, flights, nowS);
        }
      }
    }
    for (LeaderAttempt flight : flights) {
      fillOpenLanes(flight, evenBytesPerS(flight), nowS);
    }
    for (LeaderAttempt flight : flights) {
      fillOpenLanes(flight, Long.MAX_VALUE, nowS);
    }
    for (LeaderAttempt flight : flights) {
      fillNewLanes(flight, nowS);
      chooseIdleLanes(flight, nowS);
    }
    shareTrickles(flights);
  }

  private static boolean isFixed(LeaderAttempt flight) {
    return flight.streaming() && flight.stage() == Stage.SWITCHING;
  }

  /**
   * The most that a move should have on one path. A stall then takes a little of each overbooked
   * link, which the other lanes can make up for, and not much of one.
   */
  private static long evenBytesPerS(LeaderAttempt flight) {
    List<PathAccount> paths = flight.lease.paths;
    return paths.isEmpty() || paths.getFirst().stretch() == 1 || isFixed(flight)
        ? Long.MAX_VALUE
        : (long)
            (UNEVEN_SHARE * flight.lease.wantedBytesPerS / Math.min(paths.size(), MOST_IDLE_LANES));
  }

  private static long shortfall(LeaderAttempt flight) {
    long shortfall = flight.lease.wantedBytesPerS;
    for (LaneLease lane : flight.lease.lanes) {
      shortfall -= lane.targetBytesPerS;
    }
    if (!isFixed(flight)) {
      return shortfall;
    }
    boolean sentAll = flight.reports.source().getRemainderCount() > 0;
    return flight.lease.cutShort && !sentAll ? Math.max(0, shortfall) : 0;
  }

  private static void add(LaneLease lane, long bytesPerS) {
    lane.targetBytesPerS += bytesPerS;
    lane.account.route(bytesPerS);
  }

  /** Takes back what a move no longer wants, from its slowest lanes first. */
  private static void trim(LeaderAttempt flight, double nowS) {
    flight.lease.cutShort &= isFixed(flight);
    for (LaneLease lane : flight.lease.lanes) {
      if (!flight.streaming() || (!isFixed(flight) && nowS < lane.avoidUntilS)) {
        lane.targetBytesPerS = 0;
      }
      lane.targetBytesPerS = Math.min(lane.targetBytesPerS, evenBytesPerS(flight));
      lane.account.route(lane.targetBytesPerS);
    }
    for (long excess = -shortfall(flight); excess > 0; ) {
      LaneLease slowest = flight.lease.lanes.getFirst();
      for (LaneLease lane : flight.lease.lanes) {
        if (lane.targetBytesPerS > 0
            && (slowest.targetBytesPerS == 0 || lane.targetBytesPerS < slowest.targetBytesPerS)) {
          slowest = lane;
        }
      }
      long cut = Math.min(excess, slowest.targetBytesPerS);
      add(slowest, -cut);
      excess -= cut;
    }
  }

  /**
   * Brings a path back inside its share, at the cost of the newest moves, and last of final copies.
   */
  private static void shed(PathAccount path, List<LeaderAttempt> flights, double nowS) {
    for (LeaderAttempt flight : flights.reversed()) {
      if (!isFixed(flight)) {
        cut(flight, path);
      }
    }
    for (LeaderAttempt flight : flights.reversed()) {
      if (isFixed(flight) && nowS - flight.switchover.sinceS() > SPARED_S) {
        flight.lease.cutShort |= cut(flight, path);
      }
    }
  }

  /** Takes from a move what a path has too much of, and returns whether that is anything. */
  private static boolean cut(LeaderAttempt flight, PathAccount path) {
    LaneLease lane = flight.lease.lane(path.name);
    if (lane == null || lane.targetBytesPerS == 0 || path.unroutedBytesPerS() >= 0) {
      return false;
    }
    add(lane, -Math.min(lane.targetBytesPerS, -path.unroutedBytesPerS()));
    return true;
  }

  private static void fillOpenLanes(LeaderAttempt flight, long mostBytesPerS, double nowS) {
    for (long shortfall = shortfall(flight); shortfall > 0; ) {
      LaneLease best = null;
      for (LaneLease lane : flight.lease.lanes) {
        long spare = lane.account.unroutedBytesPerS();
        boolean crumb = Math.min(shortfall, spare) < CRUMB_SHARE * flight.lease.wantedBytesPerS;
        if (lane.wanted
            && !(crumb && lane.targetBytesPerS == 0)
            && nowS >= lane.avoidUntilS
            && lane.targetBytesPerS < mostBytesPerS
            && spare > (best == null ? 0 : best.account.unroutedBytesPerS())) {
          best = lane;
        }
      }
      if (best == null) {
        return;
      }
      long more =
          Math.min(
              Math.min(shortfall, mostBytesPerS - best.targetBytesPerS),
              best.account.unroutedBytesPerS());
      add(best, more);
      shortfall -= more;
    }
  }

  private void fillNewLanes(LeaderAttempt flight, double nowS) {
    for (long shortfall = shortfall(flight); shortfall > 0; ) {
      PathAccount path = emptiestOpenTo(flight, nowS);
      long more = path == null ? 0 : Math.min(shortfall, path.unroutedBytesPerS());
      if (path == null || more <= LEAST_LANE_SHARE * flight.lease.wantedBytesPerS) {
        break;
      }
      add(flight.lease.openLane(path), more);
      shortfall -= more;
    }
    boolean avoiding = false;
    for (LaneLease lane : flight.lease.lanes) {
      avoiding |= nowS < lane.avoidUntilS;
    }
    flight.pathless = avoiding && emptiestOpenTo(flight, nowS) == null;
  }

  private @Nullable PathAccount emptiestOpenTo(LeaderAttempt flight, double nowS) {
    PathAccount best = null;
    for (PathAccount path : flight.lease.paths) {
      if ((best == null || path.unroutedBytesPerS() > best.unroutedBytesPerS())
          && isOpenTo(flight, path, nowS)) {
        best = path;
      }
    }
    return best;
  }

  private static boolean isOpenTo(LeaderAttempt flight, PathAccount path, double nowS) {
    LaneLease lane = flight.lease.lane(path.name);
    return path.usableBytesPerS() > 0 && (lane == null || nowS >= lane.avoidUntilS);
  }

  private void chooseIdleLanes(LeaderAttempt flight, double nowS) {
    List<PathAccount> paths = flight.lease.paths;
    boolean fast =
        !paths.isEmpty()
            && (paths.getFirst().links.isEmpty()
                || flight.lease.streamLimitBytesPerS()
                    >= FAST_SHARE
                        * paths.getFirst().least(link -> (long) link.hop.link().bytesPerS()));
    int spare = fast ? MOST_IDLE_LANES : 1;
    for (LaneLease lane : flight.lease.lanes) {
      spare -= lane.targetBytesPerS > 0 ? 1 : 0;
    }
    for (LaneLease lane : flight.lease.lanes) {
      lane.wanted =
          lane.targetBytesPerS > 0
              || (lane.wanted
                  && flight.streaming()
                  && isOpenTo(flight, lane.account, nowS)
                  && spare-- > 0);
    }
    if (!fast || !flight.able()) {
      return;
    }
    for (int i = 0; i < paths.size() && spare > 0; i++) {
      PathAccount path = paths.get((int) ((flight.attempt() * MOST_IDLE_LANES + i) % paths.size()));
      LaneLease lane = flight.lease.lane(path.name);
      if ((lane == null || !lane.wanted) && isOpenTo(flight, path, nowS)) {
        flight.lease.openLane(path).wanted = true;
        spare--;
      }
    }
  }

  /** A handshake spends much of its time waiting for answers, so several share the trickle. */
  private void shareTrickles(List<LeaderAttempt> flights) {
    Map<PathAccount, List<LaneLease>> opening = new LinkedHashMap<>();
    for (LeaderAttempt flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        lane.trickleBytesPerS = 0;
        if (lane.wanted
            && !lane.dialled
            && lane.targetBytesPerS == 0
            && flight.lease.wantedBytesPerS == 0
            && flight.able()) {
          opening.computeIfAbsent(lane.account, _ -> new ArrayList<>()).add(lane);
        }
      }
    }
    long trickle = (long) (leastAllowanceBytes / LinkAccount.DIAL_S);
    opening.forEach((path, lanes) -> {
      int atOnce = Math.min(lanes.size(), LinkAccount.DIALLING_LANES);
      long share = Math.min(trickle, path.least(link -> link.diallingBytesPerS) / atOnce);
      for (LaneLease lane : lanes) {
        if (path.least(
                link -> link.routableBytesPerS() + link.diallingBytesPerS - link.routedBytesPerS)
            >= share) {
          lane.trickleBytesPerS = share;
          path.route(share);
        }
      }
    });
  }
}
