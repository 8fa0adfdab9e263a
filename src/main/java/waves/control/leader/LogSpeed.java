package waves.control.leader;

/**
 * How long the log has just been taking to commit. Every pause holds one commit that nothing can
 * cut short, so a guest is better left running through a slow spell.
 */
final class LogSpeed {
  private static final double MEMORY_S = 1;

  /** Anything slower was a fault, and the log is not judged by it for longer. */
  private static final double SLOWEST_S = 1;

  /** A commit that takes this share of a pause limit leaves room for one twice as slow. */
  private static final double EASY_SHARE = 0.25;

  /** Past this share, too little is left for the final copy and the resume. */
  private static final double HOPELESS_SHARE = 0.7;

  /** A log that has been no quicker for this long, or twice as long, is not waited for. */
  private static final double USUAL_S = 8;

  private static final double USUAL_MARGIN = 1.25;

  private final Peak slowest = new Peak(MEMORY_S);
  private double openSinceS = Flight.NEVER;
  private double lastS;
  private double quickestS;
  private double earlierQuickestS;
  private double quickestSinceS = Session.LONG_AGO;

  /** One entry is timed at a time. */
  void submitted(double nowS) {
    openSinceS = nowS;
  }

  void committed(double nowS) {
    slowest.note(Math.min(nowS - openSinceS, SLOWEST_S), nowS);
    // Only a quicker commit shows that a slow spell is over, so the figure fades with commits
    // alone.
    lastS = slowest.at(nowS);
    openSinceS = Flight.NEVER;
    if (nowS - quickestSinceS >= USUAL_S) {
      earlierQuickestS = quickestS;
      quickestS = Flight.NEVER;
      quickestSinceS = nowS;
    }
    quickestS = Math.min(quickestS, commitS(nowS));
  }

  /** What the next commit should be expected to take. */
  double commitS(double nowS) {
    return Math.max(lastS, nowS - openSinceS);
  }

  boolean isQuickEnoughFor(double limitS, double nowS) {
    double usualS = USUAL_MARGIN * Math.min(quickestS, earlierQuickestS);
    return commitS(nowS) <= Math.clamp(usualS, EASY_SHARE * limitS, HOPELESS_SHARE * limitS);
  }
}
