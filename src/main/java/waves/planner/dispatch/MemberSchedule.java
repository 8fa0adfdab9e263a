package waves.planner.dispatch;

import java.util.Comparator;
import waves.planner.cost.Timetable;
import waves.planner.cost.Timetable.Slot;
import waves.planner.cost.Timetable.Step;
import waves.planner.model.PauseBudget;

/** One member's part of a {@link GroupSchedule}: its slot, and the rate that it wants now. */
final class MemberSchedule {
  /** A member starts this much before its time, which pays for its lease to arrive. */
  static final double SLACK_S = 0.15;

  private static final double ADMIT_AHEAD_S = 1;

  /** A member is nearly ready with no more left than it writes in this time. */
  private static final double NEARLY_READY_S = 0.2;

  /** A member is pressed once it needs this share of the group's time, until it needs the less. */
  private static final double PRESSED_SHARE = 0.8;

  private static final double RELIEVED_SHARE = 0.64;

  /** A member that is catching up is waited for this many times as long as it should take. */
  private static final double AWAITED = 1.5;

  private static final double STARVED_SHARE = 0.9;

  /** The order in which a group's members are served. Those that have rate keep theirs. */
  static final Comparator<Migration> IN_TURN =
      Comparator.<Migration>comparingInt(member -> member.schedule().turn())
          .thenComparingDouble(
              member -> member.bytesPerS() == 0 ? -member.schedule().slot.leadS() : 0);

  private final Migration migration;
  private Slot slot = Slot.NONE;
  private double wantedBytesPerS;

  /** Its time to begin is near. */
  private boolean soon;

  /** It wants rate before its time, so that a host with no time to lose does not idle. */
  private boolean early;

  /** It is past round one, and its time to catch up has come. */
  private boolean catchingUp;

  /** Once it is catching up, it is counted on to be ready by this. */
  private double awaitedUntilS;

  /** It has had rate to catch up, whether or not it has any now. */
  private boolean served;

  /** It needs nearly all the time until the commit, even at its top rate. */
  private boolean pressed;

  MemberSchedule(Migration migration) {
    this.migration = migration;
  }

  Slot slot() {
    return slot;
  }

  double wantedBytesPerS() {
    return wantedBytesPerS;
  }

  boolean isEarly() {
    return early && !migration.isBegun();
  }

  boolean isSoon() {
    return soon;
  }

  /** Whether its time to catch up has come, with or without a rate for it. */
  boolean isCatchingUp() {
    return catchingUp;
  }

  /** Whether it has had rate to catch up. */
  boolean isServed() {
    return served;
  }

  /** How long ago it should have been ready. Negative before then, or if it is not catching up. */
  double overdueS(double nowS) {
    return catchingUp ? nowS - awaitedUntilS : Double.NEGATIVE_INFINITY;
  }

  Step step() {
    if (catchingUp && migration.bytesPerS() > 0) {
      return Step.CATCHING_UP;
    }
    return migration.isPastRoundOne()
        ? Step.PARKED
        : migration.isBegun() ? Step.FIRST_ROUND : Step.WAITING;
  }

  Timetable.Member forTimetable(double nowS) {
    double awaitedS =
        step() == Step.CATCHING_UP || (catchingUp && served)
            ? awaitedUntilS - nowS
            : Double.POSITIVE_INFINITY;
    return new Timetable.Member(
        migration.copy(), migration.ports(), migration.later(), step(), slot, awaitedS);
  }

  void assign(Slot laid) {
    slot = laid;
  }

  /** For a VM that commits alone, and so always wants all that it can use. */
  void runAlone(double nowS) {
    wantedBytesPerS = migration.topBytesPerS();
    // One that others have kept short of rate is not late by its own fault.
    boolean starved = migration.bytesPerS() < STARVED_SHARE * wantedBytesPerS;
    if (migration.isPastRoundOne() && (!catchingUp || starved)) {
      migration.reprice();
      awaitedUntilS = nowS + AWAITED * migration.toGoS();
    }
    catchingUp = migration.isPastRoundOne();
    soon = true;
  }

  /**
   * Wants its top rate for round one, once that is due.
   *
   * @param allowed false while the group could not use what it would send
   */
  void runFirstRound(double dueInS, boolean mayGoEarly, boolean allowed) {
    catchingUp = false;
    early = mayGoEarly;
    if (migration.isBegun()) {
      wantedBytesPerS = migration.topBytesPerS();
    } else {
      soon = early || dueInS <= ADMIT_AHEAD_S;
      wantedBytesPerS = (early || dueInS <= 0) && allowed ? migration.topBytesPerS() : 0;
    }
  }

  /**
   * Wants the rate that makes it ready within the horizon, if it is due or has begun to catch up.
   */
  void catchUp(boolean due, double horizonS, double nowS) {
    boolean underWay = step() == Step.CATCHING_UP;
    if (!underWay) {
      migration.setRate(0); // What it had for round one gives it no claim to be held.
    }
    // A break in its rate does not renew the wait, or one that others keep interrupting would hold
    // up its mates for ever.
    if (!catchingUp || (!underWay && !served)) {
      awaitedUntilS = nowS + AWAITED * Math.max(migration.toGoS(), slot.leadS() - slot.spareS());
    }
    served = catchingUp && (served || underWay);
    catchingUp = due || underWay || served;
    double rate =
        migration.holdBytesPerS()
            + migration.excessBytes() / Math.max(PauseBudget.SHORT_COPY_S, horizonS - SLACK_S);
    boolean alike = rate > wantedBytesPerS / 1.2 && rate < wantedBytesPerS * 1.05;
    want(!catchingUp ? 0 : alike ? wantedBytesPerS : rate);
  }

  void want(double bytesPerS) {
    wantedBytesPerS = Math.min(bytesPerS, migration.topBytesPerS());
  }

  /** It wants nothing, and its catching up begins afresh. */
  void suspend() {
    catchingUp = false;
    soon = false;
    wantedBytesPerS = 0;
  }

  /**
   * Notes whether it has any time to lose.
   *
   * @param lastLap no member is in round one
   */
  void weigh(double toGoS, boolean lastLap, double nowS) {
    pressed =
        slot.ownS() >= (pressed ? RELIEVED_SHARE : PRESSED_SHARE) * toGoS
            && (lastLap || overdueS(nowS) < 0);
  }

  /**
   * Whoever has no time to lose goes first, then those under way, then those that are due. One that
   * is nearly ready has its hold rate already, and gets more only when no other wants it.
   */
  private int turn() {
    if (pressed) {
      return 0;
    } else if (migration.bytesPerS() == 0) {
      return 2;
    }
    return catchingUp && migration.excessBytes() < NEARLY_READY_S * migration.holdBytesPerS()
        ? 3
        : 1;
  }
}
