package waves.control.leader;

/** The highest of the latest figures, each fading as it ages. */
final class Peak {
  private final double memoryS;
  private double value;
  private double notedAtS;

  Peak(double memoryS) {
    this.memoryS = memoryS;
  }

  void note(double figure, double nowS) {
    value = Math.max(at(nowS), figure);
    notedAtS = nowS;
  }

  double at(double nowS) {
    return value == 0 ? 0 : value * StrictMath.exp((notedAtS - nowS) / memoryS);
  }
}
