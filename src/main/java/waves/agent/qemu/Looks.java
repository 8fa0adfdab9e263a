package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;

/**
 * Sets when a sending QEMU looks for dirty pages, which it does whenever less than a threshold
 * waits to be sent.
 *
 * <p>Under emulation, a look that finds only pages that already wait stops QEMU from tracking them.
 * Their next writes are lost. No look can do that while nothing waits, so an emulated guest is sent
 * in whole rounds. See journal/bugs/emulation-loses-writes.md.
 *
 * <p>Under KVM, a copy that has caught up would look without a break. Each look takes QEMU's global
 * lock, and with a dirty ring it interrupts every vCPU. So a copy that waits for its switchover
 * rests between its looks. See journal/kvm.md.
 */
final class Looks {
  /** Under KVM, QEMU keeps looking once it could send what waits in this time. */
  private static final int SWEEP_MS = 1000;

  /** How long a copy that can be throttled may go without a look, give or take a poll. */
  private static final double LONGEST_GAP_S = 0.5;

  /** How long a copy stays caught up before it first rests. A lone guest is stopped sooner. */
  private static final double REST_AFTER_S = 1;

  /** How long a rest lasts, give or take a poll. */
  private static final double REST_S = 0.5;

  /**
   * The most that a rest may add to the final copy, at the highest rate that the stream has had.
   */
  private static final double MOST_REST_COST_S = 0.01;

  private final QemuCommands qmp;
  private final boolean wholeRounds;
  private boolean prompted;
  private boolean resting;
  private double peakBytesPerS;
  private double caughtUpAtS = Double.POSITIVE_INFINITY;

  /**
   * An {@link Idle} guest is sent in one whole round, which leaves no memory for the final copy.
   */
  Looks(QemuCommands qmp, boolean idle) throws IOException {
    this.qmp = qmp;
    wholeRounds = idle || QemuFeatures.emulates(qmp);
  }

  /** Takes charge of a migration that has just begun. */
  void begin() throws IOException {
    setUsualThreshold();
  }

  /** Whether the first pass over memory is the only one so far. QEMU looks once to begin it. */
  static boolean isFirstPass(JsonNode migration) {
    return migration.at("/ram/dirty-sync-count").asLong() <= 1;
  }

  double sweepS() {
    return wholeRounds ? 0 : SWEEP_MS / 1000.0;
  }

  /**
   * Prompts a look if one is overdue. A throttle changes only at a look, and after the first pass
   * the {@link SyncTimer} must never find one due.
   *
   * <p>The threshold is what waits now. So the look finds all that a busy guest has written since
   * the last, and none follows until as much again has been sent.
   */
  void keepFrequent(JsonNode migration, double sinceLastS) throws IOException {
    boolean overdue = sinceLastS >= LONGEST_GAP_S && !isFirstPass(migration);
    if (overdue && !prompted) {
      setThreshold(migration.at("/ram/remaining").asLong() + 1);
    } else if (prompted && !overdue) {
      setUsualThreshold();
    }
    prompted = overdue;
  }

  /**
   * Stops the looks of a copy that has caught up, and allows them again whenever the last is a rest
   * ago. A guest that writes too much for that is swept without a break. It is not for a copy that
   * can be throttled, whose looks {@link #keepFrequent} governs.
   *
   * <p>A rest is a threshold of zero, under which QEMU still completes the migration of a stopped
   * guest. QEMU 8.2, and QEMU from 11.1, look whenever nothing waits, and so gain little.
   */
  void restIfCaughtUp(JsonNode migration, double nowS, double lookedAtS) throws IOException {
    if (wholeRounds) {
      return;
    }
    JsonNode ram = migration.path("ram");
    peakBytesPerS = Math.max(peakBytesPerS, ram.path("mbps").asDouble() * 1e6 / Byte.SIZE);
    double dirtyBytesPerS =
        ram.path("dirty-pages-rate").asDouble() * ram.path("page-size").asDouble();
    boolean caughtUp =
        !isFirstPass(migration)
            && ram.path("remaining").asDouble() + dirtyBytesPerS * REST_S
                < MOST_REST_COST_S * peakBytesPerS;
    caughtUpAtS = caughtUp ? Math.min(caughtUpAtS, nowS) : Double.POSITIVE_INFINITY;
    boolean rest = nowS - caughtUpAtS >= REST_AFTER_S && nowS - lookedAtS < REST_S;
    if (rest && !resting) {
      set(0, 0);
    } else if (resting && !rest) {
      setUsualThreshold();
    }
    resting = rest;
  }

  private void setUsualThreshold() throws IOException {
    if (wholeRounds) {
      setThreshold(1);
    } else {
      set(SWEEP_MS, 0);
    }
  }

  private void setThreshold(long bytes) throws IOException {
    set(1, 1000 * bytes);
  }

  /** The threshold is this time at this bandwidth, or with 0, at the stream's. */
  private void set(int ms, long bytesPerS) throws IOException {
    qmp.call(
        "migrate-set-parameters",
        Map.of("downtime-limit", ms, "avail-switchover-bandwidth", bytesPerS));
  }
}
