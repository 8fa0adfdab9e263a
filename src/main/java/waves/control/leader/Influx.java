package waves.control.leader;

/**
 * Notices a crowd of agents that reach a leader only after its election. The schedulers have then
 * all restarted, and are cold and busy with handshakes. Their commits turn slow without warning,
 * which {@link LogSpeed} would learn of too late for a guest that had stopped.
 */
final class Influx {
  private static final int CROWD = 100;

  /** From the election. The followers take their agents in more slowly than the leader does. */
  private static final double LASTS_S = 10;

  private final double endsAtS;
  private int arrivals;

  Influx(double electedAtS) {
    endsAtS = electedAtS + LASTS_S;
  }

  void arrived() {
    arrivals++;
  }

  /** Whether no guest may be told to stop now. */
  boolean holds(double nowS) {
    return arrivals >= CROWD && nowS < endsAtS;
  }
}
