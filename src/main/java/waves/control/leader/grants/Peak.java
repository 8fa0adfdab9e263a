package waves.control.leader.grants;

/** The highest of the latest figures, each fading as it ages. */
public final class Peak {
  private final double memoryS;
  private double value;
  private double notedAtS;

  public Peak(double memoryS) {
    this.memoryS = memoryS;
  }

  public void note(double figure, double nowS) {
    value = Math.max(at(nowS), figure);
    notedAtS = nowS;
  }

  public double at(double nowS) {
    return value == 0 ? 0 : value * StrictMath.exp((notedAtS - nowS) / memoryS);
  }
}
