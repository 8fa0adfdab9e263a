package waves.planner;

import waves.planner.Job.PlannedMove;

/** One move in a {@link Rehearsal}. */
final class Transfer {
  /** A delay that adds less than this share to a move is not played. */
  private static final double LEAST_RESENT_SHARE = 0.02;

  /** One that is still behind after so many further rounds is taken to have converged. */
  private static final int MOST_ROUNDS = 12;

  final Job job;
  final PlannedMove move;
  final Needs needs;
  final int turn;
  boolean longest;
  double bytesPerS;
  double endS = Double.NaN;

  /** What it had left when its rate last changed. */
  double bytes;

  /** What it last waited for. A long queue mostly waits for the same as before. */
  Resource awaited = Resource.LINKS;

  /** When it would have sent those bytes at its top rate, once it has begun. */
  private double promptEndS = Double.NaN;

  private int rounds;

  Transfer(Job job, PlannedMove move, int turn) {
    this.turn = turn;
    this.job = job;
    this.move = move;
    needs = move.ports.and(Resource.LINKS, 1);
    bytes = move.leftShare * move.bytes;
  }

  boolean isBegun() {
    return bytesPerS > 0 || bytes < move.bytes || rounds > 0;
  }

  void setRate(double newBytesPerS, double nowS) {
    if (bytesPerS > 0) {
      bytes = Math.max(0, bytesPerS * (endS - nowS));
    }
    bytesPerS = newBytesPerS;
    endS = bytesPerS > 0 ? nowS + bytes / bytesPerS : Double.NaN;
    if (bytesPerS > 0 && Double.isNaN(promptEndS)) {
      promptEndS = nowS + bytes / move.topBytesPerS;
    }
  }

  /**
   * A move is priced at its top rate. If it got less, this gives it what its guest wrote in the
   * time that was lost, and returns whether that is worth another round. From the second such round
   * the guest is throttled, as the dispatcher would to keep a window.
   */
  boolean fallsBehind(double nowS) {
    double writes = move.writesBytesPerS * (rounds > 0 ? 1 - move.vm.maxThrottle() : 1);
    double dirtyBytes = Math.min(move.workingSetBytes, writes * (nowS - promptEndS));
    double load = job.throttled ? 0 : Math.min(PreCopy.MOST_LOAD, writes / move.topBytesPerS);
    double againBytes = Math.min(move.bytes, dirtyBytes / (1 - load));
    if (againBytes <= LEAST_RESENT_SHARE * move.bytes || ++rounds > MOST_ROUNDS) {
      return false;
    }
    bytes = againBytes;
    promptEndS = nowS + bytes / move.topBytesPerS;
    return true;
  }
}
