package waves.planner.dispatch;

import waves.planner.model.Writes;

/**
 * Finds the {@link Writes} that explain a guest's samples. A short window gives the rate. A longer
 * one gives the hot set, since a guest that rewrites its pages dirties less than its rate suggests.
 * A third, longer again, gives the tail, which goes on growing once the hot set is full.
 *
 * @param first the short sample
 * @param tailShare of that sample, the part that fell outside the hot set
 */
record WriteFit(double memoryBytes, Sample first, double tailShare) {

  /** A sample that fills more of the hot set than this says little about the rate. */
  static final double SATURATED = 0.99;

  private static final int BISECTIONS = 20;

  /** The distinct bytes dirtied in a window. */
  record Sample(double windowS, double bytes) {
    double bytesPerS() {
      return bytes / windowS;
    }

    /** The rate that dirties so much of a region of this size. */
    double rateOn(double sizeBytes) {
      return bytes <= 0
          ? 0
          : -sizeBytes / windowS * Math.log1p(-Math.min(SATURATED, bytes / sizeBytes));
    }
  }

  /** The writes that explain the short sample, if the hot set is this large. */
  Writes onHotSet(double hotBytes) {
    var hot = new Sample(first.windowS, (1 - tailShare) * first.bytes);
    return new Writes(
        hot.rateOn(hotBytes), hotBytes, tailShare * first.bytesPerS(), memoryBytes - hotBytes);
  }

  /** The writes that explain a longer sample too. The hot set magnifies the short one's error. */
  Writes through(Sample second) {
    double low = Math.max(1, (1 - tailShare) * first.bytes);
    double high = memoryBytes;
    for (int i = 0; i < BISECTIONS; i++) {
      double hot = Math.sqrt(low * high);
      if (onHotSet(hot).dirtyAfter(second.windowS) < second.bytes) {
        low = hot;
      } else {
        high = hot;
      }
    }
    return onHotSet(high);
  }

  /** The share of the tail with which all three samples are explained. */
  double tailShareThrough(Sample second, Sample third) {
    double low = 0;
    double high = Math.min(1, second.bytesPerS() / first.bytesPerS());
    for (int i = 0; i < BISECTIONS / 2; i++) {
      double share = (low + high) / 2;
      Writes writes = new WriteFit(memoryBytes, first, share).through(second);
      if (writes.dirtyAfter(third.windowS) < third.bytes) {
        low = share;
      } else {
        high = share;
      }
    }
    return low;
  }
}
