package waves.control.host;

import waves.control.proto.Grant;

/**
 * Notices a log that has gone back and begun no era, as when schedulers are restored with their
 * memory. Its leader keeps sending grants that know less than an earlier one did. A deposed leader
 * soon stops.
 */
final class LogWatch {
  private static final double PATIENCE_S = 10;

  /** A leader that lacks a host's listing asks for it more often than this. */
  private static final double LONGEST_GAP_S = 2;

  private long progress;
  private double behindSinceS = Side.NEVER;
  private double behindAtS = Double.NEGATIVE_INFINITY;

  /** Whether the grant's log has less of this incarnation's moves than an accepted one's had. */
  boolean lacksMoves(Grant grant) {
    return grant.hasProgress() && grant.getProgress() < progress;
  }

  long progress() {
    return progress;
  }

  void accepted(Grant grant) {
    progress = Math.max(progress, grant.getProgress());
    behindSinceS = Side.NEVER;
  }

  /** Notes a grant that was out of date. Returns whether there have been no others for too long. */
  boolean staysBehind(double nowS) {
    behindSinceS = nowS - behindAtS > LONGEST_GAP_S ? nowS : Math.min(behindSinceS, nowS);
    behindAtS = nowS;
    return nowS - behindSinceS >= PATIENCE_S;
  }
}
