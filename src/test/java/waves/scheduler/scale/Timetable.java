package waves.scheduler.scale;

import java.time.Duration;
import java.time.Instant;

/**
 * When the leader is killed and comes back. Every machine works that out from the time at which the
 * evacuation was acknowledged, so none takes orders from another.
 */
record Timetable(long acknowledgedEpochMs) {
  static final double PHASE_S = Integer.getInteger("phase", 30);

  Instant kill() {
    return plus(Instant.ofEpochMilli(acknowledgedEpochMs), 50 + 5 * PHASE_S);
  }

  Instant comeback() {
    return plus(kill(), 50 + PHASE_S);
  }

  Instant end() {
    return plus(comeback(), 40);
  }

  static Instant plus(Instant time, double seconds) {
    return time.plusMillis(Math.round(1000 * seconds));
  }

  static void await(Instant time) throws InterruptedException {
    Duration left = Duration.between(Instant.now(), time);
    if (left.isNegative()) {
      throw new IllegalStateException("the run is behind its timetable by " + left.abs());
    }
    Thread.sleep(left);
  }
}
