package waves.planner.dispatch;

import waves.site.Units;

/**
 * Puts off the throttles of a group's calmer members. A large group catches up for minutes, and
 * needs all its throttles only at the end. Until then a member runs at full speed, for as long as
 * holding it ready costs less than slowing it would.
 */
final class Reprieve {
  /** What sparing a guest a second of throttle may cost in bytes. */
  private static final double PRICE_BYTES_PER_S = 100 * Units.MB;

  private Reprieve() {}

  /** Sets each member's {@link Mover#reprieved}. A throttle that has begun stays. */
  static void grant(Convoy convoy, Supply supply) {
    Supply.Tally held = supply.tally(1);
    double billBytesPerS = convoy.billBytesPerS;
    for (Mover mover : convoy.movers) {
      if (mover.path != null && mover.isCatchingUp()) {
        held.add(mover.path, 0, mover.holdBytesPerS());
        billBytesPerS += mover.throttle() * (PRICE_BYTES_PER_S - mover.writer.writes.bytesPerS());
      }
    }
    boolean allowed = convoy.strikes == 0 && !convoy.throttlesEarly;
    for (Mover mover : convoy.movers) {
      if (mover.path != null && (mover.throttle() == 0 || !mover.isCatchingUp())) {
        double writes = mover.writer.writes.bytesPerS();
        double free = held.freeBytesPerS(mover.path) - (mover.isCatchingUp() ? 0 : writes);
        // Its writes go again, and put off the commit, for which the whole group pays.
        mover.reprieved =
            allowed && free > writes && writes * (1 + billBytesPerS / free) < PRICE_BYTES_PER_S;
      }
    }
  }
}
