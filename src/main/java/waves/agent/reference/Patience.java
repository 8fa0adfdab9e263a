package waves.agent.reference;

/**
 * Decides how long a source waits for answers, and how many it asks for at once, so that slow
 * storage cannot make a move slower than one without references. It may leave only as much of its
 * lease unused as references have saved. One thread calls it.
 */
final class Patience {
  /** About what compression would have left of a page that was found. */
  private static final double SAVED_SHARE = 0.4;

  /** It may lose this much of its lease at first, while the destination opens the disks. */
  private static final double FIRST_S = 0.1;

  /** It may always lose this share, or it would never find that the storage has recovered. */
  private static final double PROBING_SHARE = 0.005;

  private static final double MOST_S = 0.25;
  private static final double MOST_OFFERS = 64;
  private static final double OFFERS_AN_ANSWER = 0.5;

  private double creditS = FIRST_S;
  private double offers = MOST_OFFERS;

  boolean mayWait() {
    return creditS > 0;
  }

  boolean mayOffer(int unanswered) {
    return unanswered < (int) offers;
  }

  void passed(double seconds) {
    earn(PROBING_SHARE * seconds);
  }

  /** A wait has left the lease unused for so long. */
  void idled(double seconds) {
    earn(-seconds);
  }

  /** An answer came in time, and the lease would have taken so long over the raw pages. */
  void found(double seconds) {
    earn(SAVED_SHARE * seconds);
    offers = Math.min(MOST_OFFERS, offers + OFFERS_AN_ANSWER);
  }

  void gaveUp() {
    offers = Math.max(1, offers / 2);
  }

  private void earn(double seconds) {
    creditS = Math.clamp(creditS + seconds, -MOST_S, MOST_S);
  }
}
