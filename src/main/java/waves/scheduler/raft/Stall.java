package waves.scheduler.raft;

import java.io.IOException;

/** Stops a replica that applies nothing though entries have committed. A long replay moves on. */
final class Stall {
  /** Many times what the largest entry or snapshot takes. */
  static final long LONGEST_MS = 60_000;

  private long appliedBefore = Long.MIN_VALUE;
  private long stalledMs;

  /** Called at every tick, so time in which the process did not run does not count. */
  void check(long applied, long committed) throws IOException {
    stalledMs = applied == appliedBefore && applied < committed ? stalledMs + Tenure.TICK_MS : 0;
    appliedBefore = applied;
    if (stalledMs >= LONGEST_MS) {
      throw new IOException(
          "entry %d has committed, and was not applied within %d s"
              .formatted(applied + 1, LONGEST_MS / 1_000));
    }
  }
}
