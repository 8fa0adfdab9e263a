package waves.planner.room;

import com.google.common.collect.EvictingQueue;
import java.util.Collections;
import java.util.Queue;

/**
 * How fast tenants are rising. Chatter changes only as VMs cross, so a rise that goes on between
 * crossings is the tenants', and so is as much of the rise at a crossing.
 */
final class TenantDrift {
  /** Noise seldom rises so many times in a row. */
  private static final int SPANS = 5;

  private final Queue<Double> risesPerS = EvictingQueue.create(SPANS);

  /** Takes the change in the links' load over a span in which no VM crossed. */
  void quiet(double riseBytesPerS, double spanS) {
    risesPerS.add(riseBytesPerS / spanS);
  }

  /** By how much tenants will have raised the load over this span. */
  double riseBytesPerS(double spanS) {
    return risesPerS.size() < SPANS ? 0 : Math.max(0, Collections.min(risesPerS)) * spanS;
  }
}
