package waves.agent.reference;

import java.util.function.DoubleSupplier;

/** A token bucket for the reads that a source's offers cause at its destination. */
final class ReadBudget {
  private static final double BURST_S = 0.25;

  private final DoubleSupplier clock;
  private volatile double bytesPerS;
  private volatile double lastGrantedBytesPerS;
  private double tokenBytes;
  private double filledAtS;
  private long excessBytes;

  ReadBudget(DoubleSupplier clock) {
    this.clock = clock;
    filledAtS = clock.getAsDouble() - BURST_S;
  }

  void allow(double rate) {
    if (rate > 0) {
      lastGrantedBytesPerS = rate;
    }
    bytesPerS = rate;
  }

  /** A grant may be withdrawn at any moment, and offers that it paid for are still to go. */
  double lastGrantedBytesPerS() {
    return lastGrantedBytesPerS;
  }

  boolean isGranted() {
    return bytesPerS > 0;
  }

  /** Takes the tokens for one read, unless none are left. */
  synchronized boolean take(int bytes) {
    double nowS = clock.getAsDouble();
    tokenBytes = Math.min(BURST_S * bytesPerS, tokenBytes + bytesPerS * (nowS - filledAtS));
    filledAtS = nowS;
    if (tokenBytes <= 0) {
      return false;
    }
    tokenBytes -= bytes;
    return true;
  }

  /** Charges what the destination has read so far beside the pages, such as an image's tables. */
  synchronized void exceeded(long totalBytes) {
    tokenBytes -= (double) Math.max(0, totalBytes - excessBytes);
    excessBytes = Math.max(excessBytes, totalBytes);
  }
}
