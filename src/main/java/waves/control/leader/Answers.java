package waves.control.leader;

/**
 * Whether a move's destination answers on any of its lanes. A lane that stalls is closed and opened
 * again, so no one lane shows for how long that has gone on.
 */
final class Answers {
  /** A path that has been answered this lately is tried again at its whole rate. */
  private static final double BRIEF_S = 3;

  /** Nothing is known of a path that has not been tried for this long. */
  private static final double LAPSE_S = 5;

  private double answeredAtS = Double.NEGATIVE_INFINITY;
  private double stalledAtS = Session.LONG_AGO;
  private double probeBytesPerS = Double.POSITIVE_INFINITY;

  void answered(double nowS) {
    answeredAtS = nowS;
    probeBytesPerS = Double.POSITIVE_INFINITY;
  }

  /** A lane has stalled. The rate is enough to try another. */
  void stalled(double enoughBytesPerS, double nowS) {
    stalledAtS = nowS;
    if (nowS - answeredAtS > BRIEF_S) {
      probeBytesPerS = enoughBytesPerS;
    }
  }

  void age(double nowS) {
    if (nowS - stalledAtS > LAPSE_S) {
      probeBytesPerS = Double.POSITIVE_INFINITY;
    }
  }

  boolean everCame() {
    return Double.isFinite(answeredAtS);
  }

  double probeBytesPerS() {
    return probeBytesPerS;
  }
}
