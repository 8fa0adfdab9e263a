package waves.control.host;

import waves.control.proto.Arrival;

/**
 * Keeps a source from resuming its stopped copy on an abort that may be a restored log's. Once the
 * guest may have run at its destination, that copy is stale for good.
 */
final class ResumeBar {
  /** A destination takes 10 s to give up on its old log, and then joins anew to list its guests. */
  private static final double PATIENCE_S = 15;

  private Arrival arrival = Arrival.UNSEEN;
  private double untilS = Side.NEVER;

  void hear(Arrival news, double nowS) {
    if (!isFinal()) {
      arrival = news;
      untilS = Math.min(untilS, nowS + PATIENCE_S);
    }
  }

  void makeFinal() {
    arrival = Arrival.SEEN;
  }

  boolean isFinal() {
    return arrival == Arrival.SEEN;
  }

  boolean awaits(double nowS) {
    return arrival == Arrival.AWAITED && nowS < untilS;
  }

  boolean holds(double nowS) {
    return isFinal() || awaits(nowS);
  }
}
