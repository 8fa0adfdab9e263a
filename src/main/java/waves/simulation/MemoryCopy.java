package waves.simulation;

import waves.world.GuestLoad;
import waves.world.Steps;

/** One pre-copy of one guest, as a fluid. Times are seconds of the night. */
final class MemoryCopy {
  /** A hypervisor makes no round shorter than this. */
  private static final double LEAST_ROUND_S = 0.001;

  private final Steps<GuestLoad> loads;
  private final double memoryBytes;
  private GuestLoad load;
  private double loadUntilS;
  private double atS;
  private double roundBeganS;
  private double unsentBytes;
  private double dirtyBytes;

  /** The parts of those two that lie outside the hot set. */
  private double unsentTailBytes;

  private double dirtyTailBytes;

  private double throttle;
  private boolean stopped;

  int round = 1;
  double sentBytes;

  /** The distinct bytes dirtied in the last whole round, over its length. */
  double dirtyBytesPerS;

  MemoryCopy(Steps<GuestLoad> loads, double memoryBytes, double nowS) {
    this.loads = loads;
    this.memoryBytes = memoryBytes;
    unsentBytes = memoryBytes;
    atS = nowS;
    roundBeganS = nowS;
    load = loads.at(nowS);
    loadUntilS = loads.nextChange(nowS);
  }

  /** The distinct bytes that a guest writes in a span. */
  static double dirtied(
      Steps<GuestLoad> loads, double memoryBytes, double throttle, double fromS, double toS) {
    var copy = new MemoryCopy(loads, memoryBytes, fromS);
    copy.throttle(throttle);
    copy.advance(toS, 0);
    return copy.dirtyBytes;
  }

  /** What is left to send if the guest stops now. A page both unsent and dirty goes once. */
  double remainingBytes() {
    if (round == 1) {
      return union(unsentBytes, dirtyBytes, memoryBytes);
    }
    return union(
            unsentBytes - unsentTailBytes, dirtyBytes - dirtyTailBytes, (double) load.hotBytes())
        + union(unsentTailBytes, dirtyTailBytes, tailBytes());
  }

  /** Two sets of pages, drawn at random from one region. */
  private static double union(double oneBytes, double otherBytes, double regionBytes) {
    return oneBytes + otherBytes * Math.max(0, 1 - oneBytes / Math.max(1, regionBytes));
  }

  private double tailBytes() {
    return memoryBytes - (double) load.hotBytes();
  }

  /** What the round under way has yet to send. */
  double unsentBytes() {
    return unsentBytes;
  }

  void throttle(double share) {
    throttle = share;
  }

  double throttle() {
    return throttle;
  }

  void stop() {
    unsentBytes = remainingBytes();
    unsentTailBytes = 0;
    dirtyBytes = 0;
    dirtyTailBytes = 0;
    stopped = true;
  }

  void resume() {
    stopped = false;
  }

  boolean stopped() {
    return stopped;
  }

  /** How much of a rate it has anything to send with. */
  double use(double bytesPerS) {
    return caughtUp(bytesPerS) ? writesBytesPerS() / bytesPerS : 1;
  }

  void advance(double untilS, double bytesPerS) {
    if (stopped) {
      send(bytesPerS * (untilS - atS));
      atS = untilS;
    }
    while (atS < untilS) {
      double endS = Math.min(untilS, loadUntilS);
      if (caughtUp(bytesPerS)) {
        sentBytes += writesBytesPerS() * (endS - atS);
        dirtyBytesPerS = writesBytesPerS();
        roundBeganS = endS;
        round++;
      } else {
        double roundEndS =
            bytesPerS > 0
                ? Math.max(atS + unsentBytes / bytesPerS, roundBeganS + LEAST_ROUND_S)
                : Double.POSITIVE_INFINITY;
        endS = Math.min(endS, roundEndS);
        send(endS == roundEndS ? unsentBytes : bytesPerS * (endS - atS));
        write((1 - throttle) * (endS - atS));
        if (endS == roundEndS) {
          beginRound(endS);
        }
      }
      atS = endS;
      if (atS >= loadUntilS) {
        load = loads.at(atS);
        loadUntilS = loads.nextChange(atS);
      }
    }
  }

  private void beginRound(double nowS) {
    dirtyBytesPerS = dirtyBytes / (nowS - roundBeganS);
    unsentBytes = dirtyBytes;
    unsentTailBytes = dirtyTailBytes;
    dirtyBytes = 0;
    dirtyTailBytes = 0;
    roundBeganS = nowS;
    round++;
  }

  private void send(double bytes) {
    double moved = Math.min(bytes, unsentBytes);
    unsentTailBytes *= moved < unsentBytes ? 1 - moved / unsentBytes : 0;
    unsentBytes -= moved;
    sentBytes += moved;
  }

  private boolean caughtUp(double bytesPerS) {
    return !stopped
        && round > 1
        && bytesPerS > 0
        && writesBytesPerS() <= bytesPerS
        && unsentBytes + dirtyBytes <= 2 * LEAST_ROUND_S * bytesPerS;
  }

  private double writesBytesPerS() {
    return Math.min(load.dirtyBytesPerS() * (1 - throttle), load.hotBytes() / LEAST_ROUND_S)
        + Math.min(load.tailBytesPerS() * (1 - throttle), tailBytes() / LEAST_ROUND_S);
  }

  /** Plays so many seconds of the guest's running. */
  private void write(double runS) {
    double inHotSet =
        grown(dirtyBytes - dirtyTailBytes, (double) load.hotBytes(), load.dirtyBytesPerS() * runS);
    dirtyTailBytes = grown(dirtyTailBytes, tailBytes(), load.tailBytesPerS() * runS);
    dirtyBytes = inHotSet + dirtyTailBytes;
  }

  private static double grown(double dirtyBytes, double regionBytes, double writtenBytes) {
    return dirtyBytes >= regionBytes || writtenBytes == 0
        ? dirtyBytes
        : regionBytes - (regionBytes - dirtyBytes) * StrictMath.exp(-writtenBytes / regionBytes);
  }
}
