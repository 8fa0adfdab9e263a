package waves.planner.dispatch;

import com.google.common.collect.ComparisonChain;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import waves.planner.Finale;
import waves.planner.Move;
import waves.planner.Move.Stage;
import waves.planner.Pace;
import waves.planner.PauseBudget;

/**
 * Hands out the links' rate. Streams run at their top rate, and the calmest gets what is left,
 * since a second's delay costs a guest's writes in that second. A new move begins only on rate that
 * no move under way can use.
 */
final class Packer {
  /** Where there is rate to spare, a member that is held ready gets this share more. */
  private static final double HOLD_MARGIN = 0.15;

  /** And this share of its top rate, for the messages of its final copy. */
  private static final double LEAST_SHARE = 0.01;

  /** Members are told when to report that they are ready once the commit is this near. */
  private static final double ALERT_S = 0.75;

  /** A move is admitted this long before the rate for it comes free, to open its lanes. */
  private static final double ENDING_S = 1.5;

  /** How many of a group's members stand ready beyond those that have rate. */
  private static final int STANDBY_MEMBERS = 2;

  /** Ranks by writes are this coarse, so that noise in a measurement moves no rate. */
  private static final int STEPS_A_DOUBLING = 2;

  /** The share of delays that last until the move that caused them has ended. */
  private static final double LASTING_SHARE = 0.25;

  /** A group whose hot sets are full loses nothing by a delay, but must not wait all night. */
  private static final double LEAST_BILLED_SHARE = 0.1;

  /** Rate is kept this long for a member of a group whose lanes are not open yet. */
  private static final double PROMISE_S = 0.3;

  /** The kinds of convoy, in the order in which they are served. */
  enum Standing {
    /** A group that is catching up, or a move that has been found not to converge. */
    FINISHING,
    /** Any delay to it would delay the end of the night. */
    CRITICAL,
    UNDER_WAY,
    NEW
  }

  private final Supply supply;
  private final Horizon horizon;
  private final List<Convoy> line = new ArrayList<>();
  private final List<Mover> ending = new ArrayList<>();

  /** The rate that moves which are waiting to begin could take at once. */
  double standbyBytesPerS;

  /** The rate that is about to come free. At least one move stands ready, so it is never 0. */
  double endingBytesPerS;

  /** Whether some group is about to be ready. */
  boolean alert;

  /** The rate that members of groups will take as soon as their lanes are open. */
  private double promisedBytesPerS;

  /** How many more moves may begin at the cost of one under way. */
  private int mayPark;

  Packer(Supply supply, Horizon horizon) {
    this.supply = supply;
    this.horizon = horizon;
  }

  void pack(
      Collection<Convoy> convoys, double usableBytesPerS, Map<Long, Pace> paces, double nowS) {
    supply.reset(usableBytesPerS);
    standbyBytesPerS = 0;
    endingBytesPerS = 1;
    alert = false;
    promisedBytesPerS = 0;
    mayPark = Finale.MOST_PARKED;
    for (Convoy convoy : line) {
      mayPark -= convoy.isParked() ? 1 : 0;
    }
    line.clear();
    ending.clear();
    for (Convoy convoy : convoys) {
      if (convoy.isStopping()) {
        keep(convoy);
      } else if (convoy.isActive() && usableBytesPerS > 0) {
        Muster.want(convoy, supply, horizon.flowBytesPerS(), nowS);
        ease(convoy);
        rank(convoy, nowS);
        line.add(convoy);
      } else {
        convoy.closing = false;
        convoy.loaded = false;
        convoy.movers.forEach(mover -> mover.bytesPerS = 0);
        publish(convoy, paces);
      }
    }
    line.sort(Packer::inLine);
    boolean first = true;
    for (Convoy convoy : line) {
      convoy.favoured = serve(convoy, nowS) || first;
      first = false;
      publish(convoy, paces);
    }
    ending.forEach(this::vacate);
    line.forEach(this::standBy);
  }

  private static int inLine(Convoy one, Convoy other) {
    return ComparisonChain.start()
        .compareTrueFirst(one.urgent, other.urgent)
        .compare(one.standing, other.standing)
        .compare(other.criticality, one.criticality)
        .compare(one.rank, other.rank)
        .compare(one.serial, other.serial)
        .result();
  }

  private void keep(Convoy convoy) {
    for (Mover mover : convoy.movers) {
      if (mover.move != null && mover.path != null && mover.stage != Stage.READY) {
        supply.charge(mover.path, mover.move.leasedBytesPerS());
        endingBytesPerS += mover.move.leasedBytesPerS();
      }
    }
  }

  /** Members that wait for a slow log need only stay ready, so new moves can have the rest. */
  private void ease(Convoy convoy) {
    for (Mover mover : convoy.movers) {
      if (mover.idling && mayPark-- > 0) {
        double enough = 2 * mover.holdBytesPerS() + LEAST_SHARE * mover.topBytesPerS(supply);
        mover.wantedBytesPerS = Math.min(mover.wantedBytesPerS, enough);
      }
    }
  }

  private void rank(Convoy convoy, double nowS) {
    if (convoy.strikes > 0 || (convoy.closing && convoy.movers.size() > 1)) {
      convoy.rank = convoy.standing == Standing.FINISHING ? convoy.rank : nowS;
      convoy.standing = Standing.FINISHING;
      convoy.criticality = 0;
      return;
    }
    boolean begun = convoy.isBegun();
    convoy.criticality = horizon.criticality(convoy);
    double price = horizon.rackPrice(convoy);
    boolean parks = begun || ((convoy.criticality > 0 || price > 0) && mayPark-- > 0);
    convoy.standing =
        !parks ? Standing.NEW : convoy.criticality > 0 ? Standing.CRITICAL : Standing.UNDER_WAY;
    double cost = price + (begun ? Math.exp(logHeat(convoy)) : 0);
    convoy.rank =
        parks ? -Math.floor(STEPS_A_DOUBLING * Math.log(cost) / Math.log(2)) : Double.MAX_VALUE;
  }

  /**
   * What a delay costs it for each byte withheld. A brief delay costs its writes over its rate, and
   * a lasting one favours whatever ends soonest.
   */
  private double logHeat(Convoy convoy) {
    double writes = 1;
    double wanted = 1;
    double bytes = 1;
    for (Mover mover : convoy.movers) {
      writes += mover.begun ? mover.writer.writes.bytesPerS() : 0;
      wanted += mover.wantedBytesPerS;
      bytes += convoy.movers.size() > 1 ? mover.toGoBytes : mover.leftBytes();
    }
    double rate = Math.min(wanted, 1 + horizon.flowBytesPerS());
    if (convoy.movers.size() > 1) {
      writes = LEAST_BILLED_SHARE * writes + convoy.billBytesPerS;
      rate = Math.min(rate, 1 + convoy.flowBytesPerS);
    }
    return Math.log(writes / rate) + LASTING_SHARE * Math.log(rate / bytes);
  }

  /** Returns whether it got all that it wanted. */
  private boolean serve(Convoy convoy, double nowS) {
    boolean content = true;
    int unadmitted = 0;
    boolean mayBegin =
        convoy.standing != Standing.NEW || supply.linksBytesPerS() > promisedBytesPerS;
    hold(convoy);
    for (Mover mover : convoy.movers) {
      Supply.Path path = mover.path;
      double wanted = mover.isAble() ? mover.wantedBytesPerS : 0;
      boolean waiting = !mover.begun && mover.wantedBytesPerS > 0;
      mover.due =
          path == null
              || mover.failures > 0
              || (waiting && supply.mayBegin(path) && unadmitted++ < STANDBY_MEMBERS);
      if (waiting && wanted == 0 && nowS - mover.wantedSinceS < PROMISE_S) {
        promisedBytesPerS += mover.wantedBytesPerS;
      }
      if (path != null && wanted > 0 && (mover.begun || (mayBegin && supply.mayBegin(path)))) {
        mover.bytesPerS += supply.take(path, wanted - mover.bytesPerS);
        mover.begun = true;
      }
      content &= mover.bytesPerS >= 0.999 * wanted;
      if (mover.leftBytes() < ENDING_S * mover.bytesPerS) {
        endingBytesPerS += mover.bytesPerS;
        if (!mover.closing || convoy.movers.size() == 1 || convoy.toGoS < ENDING_S) {
          ending.add(mover);
        }
      }
    }
    if (convoy.movers.size() > 1 && convoy.toGoS <= ALERT_S * (1 + 10 * convoy.strikes)) {
      alert = true;
      addMargins(convoy);
    }
    return content;
  }

  /**
   * Takes back the members' rates, but for what keeps those that are catching up from falling back.
   * One that lost all its rate would lose its throttle too, and undo what it has sent.
   */
  private void hold(Convoy convoy) {
    for (Mover mover : convoy.movers) {
      boolean held =
          convoy.movers.size() > 1 && mover.closing && mover.bytesPerS > 0 && mover.isAble();
      mover.bytesPerS =
          held && mover.path != null
              ? supply.take(mover.path, Math.min(mover.wantedBytesPerS, mover.holdBytesPerS()))
              : 0;
    }
    if (convoy.movers.size() > 1 && convoy.toGoS <= ALERT_S) {
      convoy.movers.forEach(mover -> readyForStop(mover, convoy.movers.size()));
    }
  }

  /** The slowest final copy is every member's pause, so one that lags may not starve the rest. */
  private void readyForStop(Mover mover, int members) {
    double least = PauseBudget.leastMemberBytesPerS(mover.vm, mover.topBytesPerS(supply), members);
    if (mover.path != null && mover.closing && mover.isAble() && mover.bytesPerS < least) {
      mover.bytesPerS += supply.take(mover.path, least - mover.bytesPerS);
    }
  }

  private void addMargins(Convoy convoy) {
    double evenBytesPerS = supply.linksBytesPerS() / convoy.movers.size();
    for (Mover mover : convoy.movers) {
      if (mover.path != null && mover.closing) {
        double top = mover.topBytesPerS(supply);
        double least = Math.min(LEAST_SHARE * top, evenBytesPerS);
        double margin = (1 + convoy.strikes) * (HOLD_MARGIN * mover.holdBytesPerS() + least);
        mover.bytesPerS += supply.take(mover.path, Math.min(margin, top - mover.bytesPerS));
      }
    }
  }

  /** Lets the next moves stand ready for the ports of one that is about to end. */
  private void vacate(Mover mover) {
    if (mover.path != null) {
      supply.book(mover.path, -mover.bytesPerS);
    }
  }

  /** Marks the members that should be admitted, and keeps their ports for them. */
  private void standBy(Convoy convoy) {
    boolean begun = convoy.isBegun();
    double idle = supply.linksBytesPerS() - standbyBytesPerS;
    boolean next = true;
    int spare = begun ? STANDBY_MEMBERS : 1;
    for (Mover mover : convoy.movers) {
      Supply.Path path = mover.path;
      if (path == null || mover.begun || !mover.soon || mover.stalled) {
        continue;
      }
      // A group's next member stands ready even at a full port, which its own mates may be filling.
      mover.due |= next;
      next = false;
      if (!supply.hasPorts(path)) {
        continue;
      }
      if (idle > 0 || spare-- > 0) {
        double free = Math.min(supply.portsBytesPerS(path), supply.usableBytesPerS());
        mover.due = true;
        supply.book(path, free);
        idle -= free;
        standbyBytesPerS += mover.wantedBytesPerS > 0 ? free : 0;
      }
    }
  }

  private void publish(Convoy convoy, Map<Long, Pace> paces) {
    boolean sending = false;
    for (Mover mover : convoy.movers) {
      sending |= mover.bytesPerS > 0;
    }
    for (Mover mover : convoy.movers) {
      Move move = mover.move;
      if (move == null) {
        continue;
      }
      boolean throttled =
          (mover.closing && mover.bytesPerS > 0)
              || (convoy.throttlesEarly && sending && mover.begun);
      double throttle = throttled ? mover.neededThrottle : 0;
      // A member that is paced for a far commit would report its readiness for nothing.
      boolean watched = convoy.closing || !mover.closing || convoy.toGoS <= ALERT_S;
      double stopBelow = watched && mover.bytesPerS > 0 ? finalBytes(mover) : 0;
      Pace before = move.pace();
      if (mover.bytesPerS != before.bytesPerS()
          || throttle != before.throttle()
          || Math.abs(stopBelow - before.stopBelowBytes()) > 0.05 * stopBelow) {
        paces.put(
            move.attempt(),
            new Pace(mover.bytesPerS, throttle, stopBelow, mover.neededThrottle > 0));
      }
    }
  }

  private static double finalBytes(Mover mover) {
    Convoy convoy = mover.convoy;
    double rate = mover.bytesPerS;
    return rate
        * (mover.needsLongPause()
            ? PauseBudget.longestAimS(convoy.windowS)
            : PauseBudget.aimS(
                mover.vm,
                mover.holdBytesPerS() / rate,
                rate,
                convoy.movers.size(),
                convoy.windowS));
  }
}
