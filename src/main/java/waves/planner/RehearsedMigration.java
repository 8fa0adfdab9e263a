package waves.planner;

import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.SharedResource;
import waves.planner.model.PauseBudget;
import waves.planner.model.PreCopy;
import waves.planner.model.Writes;

/** One move in a {@link Rehearsal}. */
final class RehearsedMigration {
  /** A delay that adds less than this share to a move is not played. */
  private static final double LEAST_RESENT_SHARE = 0.02;

  /** One that is still behind after so many further rounds is taken to have converged. */
  private static final int MOST_ROUNDS = 12;

  private static final double SLOWED_SHARE = 0.9;

  final PlanningJob job;
  final PlannedMove move;
  final ResourceCosts needs;
  final int turn;
  final Rehearsal.Pair pair;

  double bytesPerS;
  double endS = Double.NaN;

  /** What it had left when its rate last changed. */
  double bytes;

  /** What it last waited for. A long queue mostly waits for the same as before. */
  SharedResource awaited;

  /** When it would have sent those bytes at its top rate, once it has begun. */
  private double promptEndS = Double.NaN;

  /** What it had left when it was last given much less than its top rate. */
  private double slowedWithBytes;

  private int rounds;

  RehearsedMigration(PlanningJob job, PlannedMove move, Rehearsal.Pair pair, int turn) {
    this.pair = pair;
    this.turn = turn;
    this.job = job;
    this.move = move;
    needs = move.ports.withLinks();
    awaited = needs.resource(0);
    bytes = move.leftShare * move.bytes;
  }

  boolean isBegun() {
    return bytesPerS > 0 || bytes < move.bytes || rounds > 0;
  }

  void setRate(double newBytesPerS, double nowS) {
    if (bytesPerS > 0) {
      bytes = Math.max(0, bytesPerS * (endS - nowS));
    }
    if (bytes > 0 && newBytesPerS < SLOWED_SHARE * move.topBytesPerS) {
      slowedWithBytes = bytes;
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
    Writes slowed = move.writes.throttled(job.throttled || rounds > 0 ? move.vm.maxThrottle() : 0);
    double packed = move.ports.packed();
    double memoryBytesPerS = move.topBytesPerS / packed;
    Writes writes = rounds > 0 ? slowed : move.writes;
    // A page that was to be sent again anyway costs nothing more.
    double anywayBytes =
        rounds > 0
            ? 0
            : Math.min(
                writes.dirtyAfter(move.packedBytes() / move.topBytesPerS),
                slowedWithBytes / packed);
    double dirtyBytes = writes.dirtyAfter(anywayBytes, Math.max(0, nowS - promptEndS));
    double againBytes =
        packed
            * (catchUpBytes(dirtyBytes, slowed, memoryBytesPerS)
                - catchUpBytes(anywayBytes, slowed, memoryBytesPerS));
    if (againBytes <= LEAST_RESENT_SHARE * move.bytes || ++rounds > MOST_ROUNDS) {
      return false;
    }
    bytes = againBytes;
    promptEndS = nowS + bytes / move.topBytesPerS;
    return true;
  }

  private static double catchUpBytes(double dirtyBytes, Writes writes, double bytesPerS) {
    return PreCopy.predict(dirtyBytes, writes, bytesPerS, PauseBudget.SHORT_COPY_S * bytesPerS)
        .bytes();
  }
}
