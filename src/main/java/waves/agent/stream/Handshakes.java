package waves.agent.stream;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import waves.control.Tuning;

/**
 * Which of a lane's connections may be dialled now. Nothing of a handshake is answered until its
 * end, so handshakes that together need more than the allowance would all stop halfway. Only as
 * many run at once as the allowance holds, and the others wait in order. Guarded by the stream's
 * lock.
 */
final class Handshakes {
  private final Pacer pacer;
  private final double bytesEach;
  private final ArrayDeque<Strand> waiting = new ArrayDeque<>();
  private final Set<Strand> running = new HashSet<>();
  private double succeededAtS = Double.NEGATIVE_INFINITY;

  Handshakes(Pacer pacer, int scale) {
    this.pacer = pacer;
    bytesEach = (double) Tuning.LEAST_REAL_ALLOWANCE_BYTES * scale;
  }

  /** The strand's last connection, if it had one, no longer holds any of the allowance. */
  void enqueue(Strand strand) {
    running.remove(strand);
    waiting.add(strand);
  }

  /** Starts an enqueued strand's handshake if its turn has come, and returns whether it has. */
  boolean tryStart(Strand strand, double nowS) {
    boolean starts =
        strand.equals(waiting.peek())
            && pacer.live(nowS)
            && pacer.bytesPerS() > 0
            && neededBytes() <= pacer.allowanceBytes();
    if (starts) {
      running.add(waiting.remove());
    }
    return starts;
  }

  /** The least allowance is generous for one handshake, so a single one may try with half. */
  private double neededBytes() {
    return running.isEmpty() ? bytesEach / 2 : (running.size() + 1) * bytesEach;
  }

  /** The destination has answered a strand's opening. */
  void succeeded(Strand strand, double nowS) {
    running.remove(strand);
    succeededAtS = nowS;
  }

  /** The time that a strand has spent behind handshakes that succeeded is no stall of the path. */
  double waitingSinceS(double diallingSinceS) {
    return Math.max(diallingSinceS, succeededAtS);
  }
}
