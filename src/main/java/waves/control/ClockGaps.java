package waves.control;

/**
 * The long silences between a process's readings of its clock. In each it was frozen or its clock
 * leapt, and it cannot tell which.
 */
public final class ClockGaps {
  private final double leastS;
  private double readAtS = Double.NaN;
  private double totalS;
  private double lastEndS = Double.NEGATIVE_INFINITY;

  public ClockGaps(double leastS) {
    this.leastS = leastS;
  }

  public void read(double nowS) {
    if (nowS - readAtS > leastS) {
      totalS += nowS - readAtS;
      lastEndS = nowS;
    }
    readAtS = nowS;
  }

  public double totalS() {
    return totalS;
  }

  public boolean anySince(double atS) {
    return lastEndS > atS;
  }
}
