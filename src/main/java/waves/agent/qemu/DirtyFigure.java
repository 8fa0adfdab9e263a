package waves.agent.qemu;

/**
 * What QEMU's {@code dirty-pages-rate} says of a guest. QEMU renews it at a look for dirty pages, a
 * second apart at least. It leaves out writes to pages that already wait, so it is too low after a
 * long round or behind a backlog.
 */
final class DirtyFigure {
  /** A backlog that is sent within this time hides few writes. */
  private static final double SHORT_BACKLOG_S = 0.25;

  private final boolean mayBeThrottled;
  private double likelyBytesPerS;
  private double figureBytesPerS;
  private long looks = 1;

  /** The looks between which the figure was counted. */
  private long fromLook = 1;

  private long toLook = 1;
  private boolean masked = true;
  private double peakBacklogBytes = Double.POSITIVE_INFINITY;

  DirtyFigure(boolean mayBeThrottled, double sampledBytesPerS) {
    this.mayBeThrottled = mayBeThrottled;
    likelyBytesPerS = sampledBytesPerS;
  }

  void read(double bytesPerS, double backlogBytes, long looksSoFar, boolean pastRoundOne) {
    looks = looksSoFar;
    peakBacklogBytes = Math.max(peakBacklogBytes, backlogBytes);
    if (bytesPerS != figureBytesPerS) {
      figureBytesPerS = bytesPerS;
      fromLook = toLook;
      toLook = looks;
      masked = peakBacklogBytes > SHORT_BACKLOG_S * bytesPerS;
      peakBacklogBytes = backlogBytes;
    }
    if (pastRoundOne && bytesPerS > 0) {
      // A sample says nothing of a guest that has been throttled since.
      likelyBytesPerS =
          masked && !mayBeThrottled ? Math.max(likelyBytesPerS, bytesPerS) : bytesPerS;
    }
  }

  /** The best guess at how fast clean pages are being dirtied. */
  double likelyBytesPerS() {
    return likelyBytesPerS;
  }

  /** The figure if it holds for the last round, or else 0. */
  double trustedBytesPerS() {
    return !masked || looks == fromLook + 1 ? figureBytesPerS : 0;
  }
}
