package waves.control.leader.leases;

import java.util.List;
import waves.control.Tuning;
import waves.control.proto.LaneReading;

/**
 * Decides whether the links are overbooked, and by how much. Plain leases add up to the budget, so
 * whatever a stalled lane forgoes is lost. Overbooked ones add up to more, and {@link Boosts} keep
 * what is sent within it. That takes frequent messages and a prompt leader, so it begins only where
 * plain leases lose much, and ends when the stalls do or when it carries no more than they did. See
 * journal/stalls.md.
 */
final class Overbooking {
  /** A lane's target is this many times the rate that it keeps when its boost lapses. */
  static final int STRETCH = Tuning.MOST_BOOST;

  /** The most that the targets add up to, as a share of a link's room. */
  static final double MOST_FACTOR = 1.3;

  /** The timelines count what is really in flight, so a wide margin costs nothing. */
  static final double MARGIN_S = 0.05;

  /** Bytes count until they are answered, which on a longer path costs more than stalls do. */
  private static final double LONGEST_ROUND_TRIP_S = 0.012;

  /** The most that the allowances add up to, in seconds of a link's room. */
  static final double MOST_ALLOWANCE_S = 0.03 + MARGIN_S;

  /** Each is read fifty times a second. */
  private static final int MOST_SENDERS = 64;

  private static final double FIRST_FACTOR = 1.15;
  private static final double FACTOR_STEP = 0.03;

  /** The factor rises while boosts fit for longer than the first, and falls below the second. */
  private static final double AMPLE_BOOST_S = 0.035;

  private static final double SCANT_BOOST_S = 0.022;

  /** A link is full if its lanes' targets take this share of what they may. */
  private static final double FULL_SHARE = 0.9;

  private static final double REVIEW_S = 0.5;
  private static final double TRIAL_S = 4;

  /** A trial fails unless it recovers this share of what plain leases lost. Less may be noise. */
  private static final double LEAST_RECOVERED_SHARE = 0.2;

  /** It ends after two trials that fail, or one that carries under this share of what it must. */
  private static final double FAR_WORSE_SHARE = 0.85;

  /**
   * Plain leases are taken to carry this share, unless they have lately been seen not to. A
   * leader's first figure does not count, since it may be of a cold start.
   */
  private static final double USUAL_PLAIN_SHARE = 0.82;

  private static final double PLAIN_SHARE_KEPT_S = 120;

  /** Hosts are calm if no more than this share of the readings show a stall. */
  private static final double CALM_SHARE = 0.005;

  /** After the last boost, rates stay low until no second that holds it can be overfilled. */
  private static final double ENDING_S = 0.6;

  /** The rest after an end that says nothing against overbooking. */
  private static final double SHORT_REST_S = 4;

  /** Each change costs link time, so the rest doubles after each failure that comes this soon. */
  private static final double PROVEN_S = 60;

  private static final double FIRST_REST_S = 15;
  private static final double LONGEST_REST_S = 240;

  private enum State {
    OFF,
    ON,
    ENDING
  }

  private final List<LeaderAttempt> flights;
  private final Accounts accounts;
  private State state = State.OFF;
  private double factor;

  /** It passes no faster than rounds come, so that no leap of the clock shortens the ending. */
  private double timeS;

  private double seenAtS = Session.LONG_AGO;
  private double reviewAtS;
  private double changedAtS;
  private double restS = FIRST_REST_S;
  private double restsUntilS;
  private double plainShare = Double.NaN;
  private double plainShareLapsesAtS;

  private double boostedBytes;
  private double boostedBytesPerS;
  private int readings;
  private int stalledReadings;
  private int trialReviews;

  /** The last trial carried too little. */
  private boolean failed;

  /** {@code flights} is a live view. */
  Overbooking(List<LeaderAttempt> flights, Accounts accounts) {
    this.flights = flights;
    this.accounts = accounts;
  }

  boolean isOn() {
    return state == State.ON;
  }

  /** Whether boosts may be in force, or in a second that has yet to end. */
  boolean holdsRatesDown() {
    return state != State.OFF;
  }

  /** While it does, the share of a link's room that the rates under the boosts may add up to. */
  double baseShare() {
    return (isOn() ? factor : MOST_FACTOR) / STRETCH;
  }

  void read(LaneLease lane, LaneReading reading, boolean isLate) {
    if (lane.targetBytesPerS > 0) {
      readings++;
      double usualS = Tuning.MOST_BURST_S + lane.account.roundTrip.seconds();
      boolean waits = reading.getStalledS() > usualS;
      stalledReadings += isLate || waits ? 1 : 0;
    }
  }

  void boosted(long bytesPerS, double forS) {
    boostedBytes += bytesPerS * forS;
    boostedBytesPerS += (double) bytesPerS;
  }

  /**
   * Returns whether it has changed the links' limits.
   *
   * @param losesMuch whether plain leases have lately lost much of the budgets
   */
  boolean review(boolean losesMuch, double nowS) {
    timeS += Math.min(nowS - seenAtS, Leases.LONGEST_TRUSTED_GAP_S);
    seenAtS = nowS;
    State before = state;
    double factorBefore = factor;
    if (state == State.ENDING && timeS - changedAtS >= ENDING_S) {
      change(State.OFF);
    } else if (state == State.OFF && losesMuch && timeS >= restsUntilS) {
      if (isPossible() && isNear() && isAnyFull()) {
        plainShareLapsesAtS = Double.isNaN(plainShare) ? timeS : timeS + PLAIN_SHARE_KEPT_S;
        plainShare = carriedShare(nowS);
        factor = FIRST_FACTOR;
        change(State.ON);
      }
    } else if (state == State.ON && timeS >= reviewAtS) {
      adjust(nowS);
    }
    return state != before || factor != factorBefore;
  }

  private void change(State next) {
    state = next;
    failed = false;
    changedAtS = timeS;
    reviewAtS = timeS + REVIEW_S;
    beginTrial();
  }

  private void beginTrial() {
    readings = 0;
    stalledReadings = 0;
    trialReviews = 0;
  }

  private boolean isAnyFull() {
    return accounts.links().stream().anyMatch(Overbooking::isFull);
  }

  private static boolean isFull(LinkAccount link) {
    return link.routedBytesPerS > FULL_SHARE * link.routableBytesPerS();
  }

  /** A stall can make one path or one source look far, so the nearest speaks for all. */
  private boolean isNear() {
    return flights.stream()
        .filter(flight -> flight.lease.wantedBytesPerS > 0 && !flight.halls().isLocal())
        .map(LeaderAttempt::distances)
        .anyMatch(far -> far.pathS() + far.sourceS() <= LONGEST_ROUND_TRIP_S);
  }

  private boolean isPossible() {
    int senders = 0;
    for (LeaderAttempt flight : flights) {
      if (flight.lease.wantedBytesPerS > 0 && !flight.halls().isLocal()) {
        if (flight.seeding || !flight.reports.source().getCanBoost()) {
          return false;
        }
        senders++;
      }
    }
    return senders <= MOST_SENDERS
        && accounts.links().stream()
            .allMatch(
                link -> link.routedBytesPerS == 0 || link.suitsBoosts(accounts.otherWay(link)));
  }

  /** The share of their room that the full links have carried lately, or NaN if none is full. */
  private double carriedShare(double nowS) {
    double carriedBytesPerS = 0;
    double roomBytesPerS = 0;
    for (LinkAccount link : accounts.links()) {
      if (isFull(link)) {
        carriedBytesPerS += link.carriedBytesPerS(nowS);
        roomBytesPerS += link.boostedRoomBytesPerS();
      }
    }
    return carriedBytesPerS / roomBytesPerS;
  }

  private void adjust(double nowS) {
    reviewAtS = timeS + REVIEW_S;
    double meanBoostS = boostedBytes / boostedBytesPerS;
    boostedBytes = 0;
    boostedBytesPerS = 0;
    if (isAnyFull()) {
      int step = meanBoostS > AMPLE_BOOST_S ? 1 : meanBoostS < SCANT_BOOST_S ? -1 : 0;
      factor = Math.clamp(factor + step * FACTOR_STEP, 1, MOST_FACTOR);
    }
    if (!isPossible()) {
      end(SHORT_REST_S);
    } else if (++trialReviews * REVIEW_S >= TRIAL_S) {
      judgeTrial(carriedShare(nowS));
    }
  }

  private void judgeTrial(double carriedShare) {
    double neededShare =
        Math.max(
            plainShare + LEAST_RECOVERED_SHARE * (1 - plainShare),
            timeS < plainShareLapsesAtS ? 0 : USUAL_PLAIN_SHARE);
    boolean failedBefore = failed;
    // With no link full, something else holds the migrations up, and boosts only load the leader.
    failed = Double.isNaN(carriedShare) || carriedShare < neededShare;
    if (stalledReadings <= CALM_SHARE * readings) {
      end(SHORT_REST_S);
    } else if ((failed && failedBefore) || carriedShare < FAR_WORSE_SHARE * neededShare) {
      restS = timeS - changedAtS > PROVEN_S ? FIRST_REST_S : restS;
      end(restS);
      restS = Math.min(2 * restS, LONGEST_REST_S);
    } else {
      beginTrial();
    }
  }

  private void end(double forS) {
    change(State.ENDING);
    restsUntilS = timeS + forS;
  }
}
