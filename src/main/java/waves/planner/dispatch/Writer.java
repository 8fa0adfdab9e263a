package waves.planner.dispatch;

import waves.planner.Writes;
import waves.site.Units;

/**
 * What has been learned of one guest's writes. A short sample gives the rate, and a long one beside
 * it the hot set, since a guest that rewrites its pages dirties less than its rate suggests.
 */
final class Writer {
  static final double SHORT_S = 0.5;
  static final double LONG_S = 10;

  /** QEMU samples for a minute at most. */
  private static final double LONGEST_S = 50;

  /** A long sample takes this share of the time that the guest may wait for its group. */
  private static final double WAIT_SHARE = 0.15;

  /** Hypervisors count in pages or by sampling, so a count is good to its root in these. */
  private static final double GRAIN_BYTES = 128 << 10;

  /** A sample that fills more of the hot set than this says little about the rate. */
  private static final double SATURATED = 0.99;

  /** Rates that differ by less than this, or than a factor of two, are the same spell. */
  private static final double SAME_BYTES_PER_S = 10 * Units.MB;

  /** Short samples that differ only by the grain are averaged, over about this many. */
  private static final int MOST_AVERAGED = 6;

  private static final int BISECTIONS = 24;

  final String vm;
  final Emptiness emptiness;
  private final double memoryBytes;
  private double shortBytes;
  private int averaged;

  /** The long sample of the spell that the short ones are of, or NaN. */
  private double longBytes = Double.NaN;

  /** The window of the latest long sample. */
  private double longS = LONG_S;

  /** That window was long enough to hide the end of a spell, and no short sample has followed. */
  private boolean unconfirmed;

  /** How long it may have to wait for the rest of its group. */
  double waitS;

  /** Unthrottled. Idle until the first sample. */
  Writes writes;

  /** The lowest rate of any spell so far. */
  double quietBytesPerS = Double.POSITIVE_INFINITY;

  /** And the highest. */
  double busyBytesPerS;

  /** Whether its rate has ever risen or fallen markedly. */
  boolean hasChanged;

  double sampledAtS = Double.NEGATIVE_INFINITY;
  boolean hotKnown;

  /** Whether the sampler goes round it. */
  boolean watched;

  boolean needsLong = true;

  // Kept by the sampler.

  double awaitedUntilS = Double.NEGATIVE_INFINITY;
  double throttledAtS = Double.NEGATIVE_INFINITY;

  Writer(String vm, double memoryBytes, Emptiness emptiness) {
    this.emptiness = emptiness;
    this.vm = vm;
    this.memoryBytes = memoryBytes;
    writes = new Writes(0, memoryBytes);
  }

  boolean isSampled() {
    return sampledAtS > Double.NEGATIVE_INFINITY;
  }

  /** Whether it has been seen to write markedly less than it does now. */
  boolean isNoisy() {
    return quietBytesPerS < writes.bytesPerS() && differ(quietBytesPerS, writes.bytesPerS());
  }

  /** As it would write in its quietest spell. */
  Writes quiet() {
    return new Writes(Math.min(quietBytesPerS, writes.bytesPerS()), writes.hotBytes());
  }

  /** Whether such a wait calls for more than the usual long sample. */
  static boolean isLongWait(double waitS) {
    return WAIT_SHARE * waitS >= 2 * LONG_S;
  }

  /**
   * The window for its next long sample. A hot set that takes minutes to fill hardly shows in
   * seconds, and matters only to a guest that will wait for minutes. No short sample can be taken
   * meanwhile, so a guest in a busy spell, whose end must be seen, gets the usual window.
   */
  double longWindowS() {
    double fillS = memoryBytes / (1 + writes.bytesPerS());
    double windowS = Math.min(LONGEST_S, Math.min(WAIT_SHARE * waitS, fillS));
    return hotKnown && !isNoisy() && windowS >= 2 * LONG_S ? windowS : LONG_S;
  }

  /** Whether a long sample would now be much longer than the latest. */
  boolean needsLonger() {
    return longWindowS() >= 2 * longS;
  }

  void sampledShort(double dirtyBytes, double nowS) {
    double before = writes.bytesPerS();
    double hot = writes.hotBytes();
    if (dirtyBytes > hot) {
      hot = memoryBytes;
      needsLong = true;
    }
    boolean agrees = Math.abs(dirtyBytes - shortBytes) <= 3 * Math.sqrt(shortBytes * GRAIN_BYTES);
    averaged = agrees ? Math.min(averaged + 1, MOST_AVERAGED) : 1;
    shortBytes += (dirtyBytes - shortBytes) / averaged;
    // Once the first short sample fades from the mean, a slow drift would pass for a new hot set.
    longBytes = agrees && !needsLong && averaged < MOST_AVERAGED ? longBytes : Double.NaN;
    writes = longBytes >= shortBytes ? fit() : onHotSet(hot);
    double rate = writes.bytesPerS();
    if (!isSampled() || differ(rate, before)) {
      hasChanged |= isSampled();
      needsLong |= rate > before || unconfirmed;
    }
    quietBytesPerS = Math.min(quietBytesPerS, rate);
    busyBytesPerS = Math.max(busyBytesPerS, rate);
    sampledAtS = nowS;
    unconfirmed = false;
  }

  void sampledLong(double windowS, double dirtyBytes) {
    longS = windowS;
    unconfirmed = windowS > LONG_S;
    needsLong = false;
    hotKnown = true;
    longBytes = dirtyBytes;
    if (dirtyBytes < shortBytes) {
      needsLong = surelyShortBytes() > 2 * dirtyBytes; // It went quiet in between.
      writes = onHotSet(needsLong ? writes.hotBytes() : shortBytes);
    } else {
      writes = fit();
    }
  }

  /** The writes that explain both windows. The hot set magnifies any error of the short one. */
  private Writes fit() {
    if (longBytes / longS >= surelyShortBytes() / SHORT_S) {
      return new Writes(rate(longBytes, longS, memoryBytes), memoryBytes);
    }
    double low = longBytes;
    double high = memoryBytes;
    for (int i = 0; i < BISECTIONS; i++) {
      double hot = Math.sqrt(low * high);
      if (onHotSet(hot).dirtyAfter(longS) < longBytes) {
        low = hot;
      } else {
        high = hot;
      }
    }
    return onHotSet(high);
  }

  private Writes onHotSet(double hotBytes) {
    return new Writes(rate(shortBytes, SHORT_S, hotBytes), hotBytes);
  }

  private double surelyShortBytes() {
    return shortBytes - Math.sqrt(shortBytes * GRAIN_BYTES / averaged);
  }

  /**
   * Takes in a round of a move.
   *
   * @param dirtyBytes distinct, over the round's length
   * @param throttle in force throughout the round
   */
  void copied(double dirtyBytes, double lengthS, double throttle) {
    double hot = Math.min(memoryBytes, Math.max(writes.hotBytes(), dirtyBytes / SATURATED));
    double expected = writes.throttled(throttle).dirtyAfter(lengthS);
    if (Math.abs(dirtyBytes - expected) <= 0.1 * expected + 3 * Math.sqrt(expected * GRAIN_BYTES)
        || Math.max(dirtyBytes, expected) < 16 * GRAIN_BYTES) {
      return;
    }
    longBytes = Double.NaN;
    if (dirtyBytes < 0.5 * hot) {
      writes = new Writes(rate(dirtyBytes, lengthS, hot) / (1 - throttle), hot);
    } else {
      writes = new Writes(Math.max(writes.bytesPerS(), dirtyBytes / lengthS / (1 - throttle)), hot);
    }
  }

  private static boolean differ(double one, double other) {
    return Math.abs(one - other) > Math.max(SAME_BYTES_PER_S, Math.min(one, other));
  }

  /** The rate that dirties so many distinct bytes of a hot set in a window. */
  private static double rate(double dirtyBytes, double windowS, double hotBytes) {
    return dirtyBytes <= 0
        ? 0
        : -hotBytes / windowS * Math.log1p(-Math.min(SATURATED, dirtyBytes / hotBytes));
  }
}
