package waves.control.leader.leases;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import waves.control.RoundTrip;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.ledger.Fleet;
import waves.control.proto.AttemptReport;
import waves.planner.links.LinkRates;
import waves.planner.work.Controls;
import waves.site.Hop;
import waves.site.Host;
import waves.site.LinkPath;
import waves.site.Site;

/**
 * The book of leases. A rate is lowered at once and raised only into what has been released or has
 * expired, on every link of the path, both hosts, both racks and the stream. Allowances are in the
 * log; rates are not, so a new leader grants none until the longest lease has run out.
 */
public final class Leases {
  /**
   * An allowance is left alone while it is within this share of its margin of what it should be.
   */
  private static final double ALLOWANCE_SLACK = 0.1;

  private static final double REROUTE_S = 0.5;

  /** A lowered allowance is free within this time, unless its path has stalled. */
  private static final double DRAINING_S = 0.3;

  /** Rounds come every tick. A leap that passes for less than this fits in a lease's margin. */
  static final double LONGEST_TRUSTED_GAP_S = 1.5 * Timing.TICK_S;

  private final Tuning tuning;
  private final Set<Session> toGrant;
  private final Consumer<Throwable> onFault;
  private final Accounts accounts = new Accounts();
  private final Map<String, Gauge> hosts = new HashMap<>();
  private final Map<String, Gauge> racks = new HashMap<>();
  private final List<LeaderAttempt> flights = new ArrayList<>();
  private final SlowHosts slowHosts;
  private final Router router;
  private final Untangler untangler;
  private final Window window;
  private final Receipts receipts;
  private final Overbooking overbooking = new Overbooking(flights, accounts);
  private final Boosts boosts;

  private double opensAtS;
  private double seenAtS;
  private double leaptAtS = Session.LONG_AGO;
  private boolean reroute;
  private double rerouteAtS;

  /**
   * Opens the book.
   *
   * @param toGrant gains each host whose lease changes
   * @param onFault told of grants that were taken back for passing a budget
   */
  public Leases(
      Tuning tuning, Set<Session> toGrant, Consumer<Throwable> onFault, double electedAtS) {
    this.onFault = onFault;
    this.tuning = tuning;
    this.toGrant = toGrant;
    opensAtS = electedAtS + Timing.LEASE_WAIT_S;
    seenAtS = electedAtS;
    window = new Window(tuning);
    slowHosts = new SlowHosts(flights, window);
    untangler = new Untangler(tuning.leastAllowanceBytes());
    boosts = new Boosts(flights, accounts, overbooking, toGrant);
    receipts = new Receipts(window, slowHosts, this::changed);
    router = new Router(accounts, tuning.leastAllowanceBytes());
  }

  public SlowHosts slowHosts() {
    return slowHosts;
  }

  double marginS() {
    return window.marginS();
  }

  public Tuning tuning() {
    return tuning;
  }

  /** The silent sources whose allowances take much of a link's room, if they do. */
  public List<String> hostsThatClog(String link) {
    List<String> clogging = new ArrayList<>();
    for (LeaderAttempt flight : flights) {
      if (flight.sender.silentS(seenAtS) > Timing.LEASE_WAIT_S
          && flight.lease.lanes.stream()
              .anyMatch(lane ->
                  lane.heldAllowanceBytes > lane.wantedAllowanceBytes
                      && lane.account.links.stream()
                          .anyMatch(way -> way.isClogged() && way.name.equals(link)))) {
        clogging.add(flight.sender.host);
      }
    }
    return clogging.stream().distinct().sorted().toList();
  }

  /** Follows {@link Receipts#hear}, and returns whether boosts wait to be renewed. */
  public boolean hearReadings(
      LeaderAttempt flight, AttemptReport report, long grantSeq, double nowS) {
    return boosts.hear(flight, report, grantSeq, nowS);
  }

  public Receipts receipts() {
    return receipts;
  }

  /**
   * Takes the time of each round and event. A clock that has leapt cannot be told from a leader
   * that was frozen, so a long gap between two does not count towards the end of any lease.
   */
  public void watchClock(double nowS) {
    double gapS = nowS - seenAtS;
    if (gapS > LONGEST_TRUSTED_GAP_S) {
      leaptAtS = nowS;
      opensAtS += seenAtS < opensAtS ? gapS : 0;
      flights.forEach(flight -> flight.lease.endsAtS += gapS);
    }
    seenAtS = nowS;
    boosts.pass(nowS);
  }

  /** By when a lease that answers this request has surely run out. */
  public double endOf(Session.Ask ask) {
    return Math.max(ask.arrivedAtS(), leaptAtS) + Timing.LEASE_WAIT_S;
  }

  public double opensAtS() {
    return opensAtS;
  }

  public Accounts accounts() {
    return accounts;
  }

  public List<LeaderAttempt> flights() {
    return flights;
  }

  public void configure(Fleet fleet, Controls controls) {

    accounts.configure(fleet.site(), controls);
    for (LeaderAttempt flight : flights) {
      setLimits(flight, fleet);
      toGrant.add(flight.sender);
      for (LaneLease lane : flight.lease.lanes) {
        path(flight, lane.account.name).ifPresentOrElse(lane::moveTo, () -> retire(lane));
      }
    }
    reroute = true;
  }

  private static Optional<PathAccount> path(LeaderAttempt flight, String name) {
    return flight.lease.paths.stream().filter(path -> path.name.equals(name)).findAny();
  }

  /** Closes a lane whose path the files have dropped. */
  private static void retire(LaneLease lane) {
    lane.targetBytesPerS = 0;
    lane.wanted = false;
  }

  /** Enters a move, with the allowances that the log holds for it. */
  public void open(LeaderAttempt flight, Fleet fleet, Map<String, Long> allowances) {
    setLimits(flight, fleet);
    allowances.forEach((name, bytes) -> {
      Optional<PathAccount> known = path(flight, name);
      var dropped = new LinkPath(name, "", "", List.of());
      LaneLease lane =
          flight.lease.openLane(
              known.orElseGet(() -> new PathAccount(dropped, List.of(), new RoundTrip())));
      lane.wanted = known.isPresent();
      lane.holdAllowance(bytes);
      lane.grantedAllowanceBytes = bytes;
      lane.loggedAllowanceBytes = bytes;
      lane.loggingAllowanceBytes = bytes;
    });
    flights.add(flight);
    flight.sender.sending.add(flight);
    reroute = true;
  }

  /** Holds a move to its stream, its hosts and their racks, as the inventory has them now. */
  private void setLimits(LeaderAttempt flight, Fleet fleet) {
    Site site = fleet.site();
    List<Gauge> gauges = new ArrayList<>();
    gauges.add(new Gauge().limitTo(site.limits().streamBytesPerS()));
    for (Host known : List.of(flight.source(), flight.destination())) {
      Host host = fleet.findHost(known.name());
      Gauge port = hosts.computeIfAbsent(known.name(), _ -> new Gauge());
      Gauge rack = racks.computeIfAbsent((host == null ? known : host).rackKey(), _ -> new Gauge());
      gauges.add(port.limitTo(host == null ? 0 : host.migrationBytesPerS()));
      if (!flight.source().rackKey().equals(flight.destination().rackKey())) {
        gauges.add(rack.limitTo(site.limits().rackBudgetBytesPerS()));
      }
    }
    flight.lease.countAgainst(gauges);
    flight.lease.paths = accounts.between(flight.halls());
  }

  /** Sets each link's limit, and returns the rates that all moves may add up to. */
  public LinkRates review(ToDoubleFunction<Hop> roomBytesPerS, double nowS) {
    window.review(nowS);
    reroute |= overbooking.review(window.losesMuch(), nowS);
    window.setOverbooked(overbooking.isOn());
    slowHosts.review(nowS);
    accounts.ageRoundTrips(nowS);
    for (LinkAccount account : accounts.links()) {
      double room = roomBytesPerS.applyAsDouble(account.hop);
      if (room < HostRate.SHORT_SHARE * account.heldBytesPerS) {
        slowHosts.excuse(account);
      }
      account.follow(overbooking);
      reroute |= account.review(room, window.marginS(), tuning, nowS);
    }
    return accounts.usable();
  }

  /** Whether a limit has to be reviewed before some lane can have its allowance. */
  public boolean outgrown() {
    for (LinkAccount account : accounts.links()) {
      if (account.outgrown()) {
        return true;
      }
    }
    return false;
  }

  /** Something happened to a move that its lanes must follow. */
  public void changed() {
    reroute = true;
  }

  /** Sets every lane's target from its move's pace. */
  public void route(double nowS) {
    for (LeaderAttempt flight : flights) {
      long wanted =
          flight.able()
              ? Math.clamp(
                  (long) flight.pace.bytesPerS(), 0, flight.lease.gauges.getFirst().limitBytesPerS)
              : 0;
      reroute |= wanted != flight.lease.wantedBytesPerS;
      flight.lease.wantedBytesPerS = wanted;
    }
    if (nowS >= opensAtS && (reroute || nowS >= rerouteAtS)) {
      reroute = false;
      rerouteAtS = nowS + REROUTE_S;
      if (!overbooking.isOn()) {
        untangler.untangle(flights, window);
      }
      router.route(flights, nowS);
      sizeAllowances(nowS);
    }
    Successors.prime(flights, toGrant, nowS);
  }

  private static void expire(LeaderAttempt flight) {
    for (LaneLease lane : flight.lease.lanes) {
      flight.lease.unfinished |= lane.heldBytesPerS > 0;
      lane.grantedBytesPerS = 0;
      lane.leasedSinceS = LeaderAttempt.NEVER;
      flight.lease.holdRate(lane, 0);
      lane.exposure.dropBoosts();
      flight.lease.holdBoost(lane);
    }
  }

  private void sizeAllowances(double nowS) {
    for (LinkAccount account : accounts.links()) {
      account.wantedAllowanceBytes = 0;
      account.neededAllowanceBytes = 0;
      account.strandedBytes = 0;
      account.sendingBytesPerS = 0;
      account.repliesBytesPerS = 0;
    }
    for (LeaderAttempt flight : flights) {
      for (LaneLease lane : flight.lease.lanes) {
        double roundTripS = lane.account.roundTrip.seconds();
        long top =
            Math.min(
                flight.lease.gauges.getFirst().limitBytesPerS,
                lane.account.least(link -> link.stretch * link.limitBytesPerS));
        // A new leader must hold all that is logged, so members that wait for a group get the
        // least.
        lane.foreseenAllowanceBytes =
            window.allowanceBytes(flight.round() <= 1 ? top : 0, roundTripS);
        long fitting =
            lane.dialled && lane.targetBytesPerS == 0
                ? tuning.idleAllowanceBytes()
                : window.allowanceBytes(lane.targetBytesPerS, roundTripS);
        if (!lane.wanted) {
          lane.wantedAllowanceBytes = 0;
        } else if (Math.abs(fitting - lane.wantedAllowanceBytes)
            > ALLOWANCE_SLACK * Math.min(fitting, window.marginBytes(lane.targetBytesPerS))) {
          lane.wantedAllowanceBytes = fitting;
        }
        long excessBytes = lane.excessAllowanceBytes();
        boolean stranded = !flight.able() || nowS - lane.steadySinceS > DRAINING_S;
        long sentBytes = lane.mostBytesInASecond();
        long repliesBytesPerS = ReplyRate.bytesPerS(sentBytes, lane.account.mtu, tuning);
        for (LinkAccount link : lane.account.links) {
          link.sendingBytesPerS += sentBytes;
          accounts.otherWay(link).repliesBytesPerS += repliesBytesPerS;
          link.strandedBytes += stranded ? excessBytes : 0;
          link.neededAllowanceBytes += lane.wantedAllowanceBytes;
          link.wantedAllowanceBytes +=
              lane.wantedAllowanceBytes + (flight.able() ? 0 : excessBytes);
        }
      }
      flight.lease.checkLanes();
    }
  }

  /**
   * Moves every lease as far towards its target as is safe now. Returns whether an allowance is
   * waiting for the log.
   */
  public boolean grant(double nowS) {
    if (nowS < opensAtS) {
      return false;
    }
    boolean someOver = false;
    boolean someUnfinished = false;
    for (LeaderAttempt flight : flights) {
      if (nowS > flight.lease.endsAtS) {
        expire(flight);
      }
      someOver |= !flight.undecided();
      someUnfinished |= flight.lease.unfinished;
    }
    boolean needsLog = someUnfinished && grantAndCheck(nowS);
    if (someOver) {
      flights.removeIf(Leases::close);
    }
    return needsLog;
  }

  /**
   * Follows {@link #grant}, and renews the boosts of overbooked links. Returns when it is next due.
   */
  public double boost(double nowS) {
    return boosts.review(nowS);
  }

  private boolean grantAndCheck(double nowS) {
    Set<LinkAccount> links = new LinkedHashSet<>();
    for (LeaderAttempt flight : flights) {
      if (flight.lease.unfinished) {
        flight.lease.lanes.forEach(lane -> links.addAll(lane.account.links));
      }
    }
    Map<LinkAccount, LinkTotals> before = LinkTotals.of(links, flights);
    boolean needsLog = false;
    List<Runnable> undo = new ArrayList<>();
    for (LeaderAttempt flight : flights) {
      if (flight.lease.unfinished) {
        flight.lease.lanes.forEach(lane -> undo.add(lane.undoRaises(flight)));
        needsLog |= grant(flight, nowS);
      }
    }
    Map<LinkAccount, LinkTotals> now = LinkTotals.of(links, flights);
    for (var earlier : before.entrySet()) {
      LinkAccount link = earlier.getKey();
      LinkTotals after = requireNonNull(now.get(link));
      if (!after.mayFollow(earlier.getValue(), link.budgetBytesPerS)) {
        // No host has heard of this round yet.
        undo.forEach(Runnable::run);
        onFault.accept(
            new IllegalStateException(
                "the leases on %s went from %s to %s, with a budget of %d"
                    .formatted(link.name, earlier.getValue(), after, link.budgetBytesPerS)));
      }
    }
    return needsLog;
  }

  private boolean grant(LeaderAttempt flight, double nowS) {
    flight.lease.unfinished = false;
    boolean needsLog = false;
    if (flight.streaming()) {
      for (LaneLease lane : flight.lease.lanes) {
        boolean changed = grantAllowance(lane);
        if (grantRate(flight, lane, nowS) || changed) {
          lane.steadySinceS = nowS;
          toGrant.add(flight.sender);
        }
        needsLog |= lane.heldAllowanceBytes > lane.loggingAllowanceBytes;
      }
    }
    flight.lease.lanes.removeIf(
        lane -> !lane.wanted && lane.holdsNothing() && nowS >= lane.avoidUntilS);
    flight.lease.unlogged |= needsLog;
    flight.lease.checkLanes();
    return needsLog;
  }

  private static boolean close(LeaderAttempt flight) {
    return !flight.undecided()
        && flight.lease.lanes.isEmpty()
        && flight.sender.sending.remove(flight);
  }

  private boolean grantAllowance(LaneLease lane) {
    long lacking = lane.wantedAllowanceBytes - lane.heldAllowanceBytes;
    long more = Math.min(lacking, lane.account.least(link -> link.reservable(lacking)));
    if (more > 0) {
      lane.holdAllowance(lane.heldAllowanceBytes + more);
      lane.raisedUnderBytesPerS = lane.account.budgetBytesPerS();
    }
    long logged = Math.min(lane.loggedAllowanceBytes, lane.loggingAllowanceBytes);
    long next = Math.min(lane.wantedAllowanceBytes, Math.min(lane.heldAllowanceBytes, logged));

    if (next < lane.grantedAllowanceBytes) {
      lane.allowanceLoweredSeq = LaneLease.UNSENT;
    }
    lane.dialled &= next > 0;
    boolean changed = next != lane.grantedAllowanceBytes;
    lane.grantedAllowanceBytes = next;
    return changed;
  }

  private boolean grantRate(LeaderAttempt flight, LaneLease lane, double nowS) {
    long next = lane.grantedAllowanceBytes > 0 ? lane.baseBytesPerS() : 0;
    if (next > lane.grantedBytesPerS && flight.sender.leaseLeftS(nowS) <= 0) {
      next = lane.grantedBytesPerS;
    }
    long spare =
        Math.max(0, lane.account.least(link -> link.raisableBytesPerS(accounts.otherWay(link))));
    for (Gauge gauge : flight.lease.gauges) {
      spare = Math.min(spare, gauge.spareBytesPerS() + lane.peakBytesPerS() - lane.heldBytesPerS);
    }
    next = Math.clamp(lane.heldBytesPerS + spare, 0, next);

    if (next == lane.grantedBytesPerS) {
      return false;
    }
    if (next < lane.grantedBytesPerS) {
      lane.rateLoweredSeq = LaneLease.UNSENT;
    } else if (next > lane.heldBytesPerS) {
      lane.raisedUnderBytesPerS = lane.account.budgetBytesPerS();
    }
    boolean brisk = next * LinkAccount.DIAL_S > tuning.leastAllowanceBytes();
    lane.leasedSinceS = brisk ? Math.min(lane.leasedSinceS, nowS) : LeaderAttempt.NEVER;
    lane.grantedBytesPerS = next;
    flight.lease.holdRate(lane, Math.max(next, lane.heldBytesPerS));
    return true;
  }
}
