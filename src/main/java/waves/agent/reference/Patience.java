package waves.agent.reference;

/**
 * Decides how long a source waits for answers, and how many it asks for at once, so that slow
 * storage cannot make a move much slower than one without references. It may leave only as much of
 * its lease unused as references have saved. One thread calls it.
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

  /** A wait that has lost more than this was stretched by the source's own host. */
  private static final double MOST_WAIT_S = 0.01;

  private double creditS = FIRST_S;
  private double offers = MOST_OFFERS;
  private int firstAfterStall;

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
    earn(-Math.min(seconds, MOST_WAIT_S));
  }

  /** An answer came in time, and the lease would have taken so long over the raw pages. */
  void found(double seconds) {
    earn(SAVED_SHARE * seconds);
    offers = Math.min(MOST_OFFERS, offers + 1);
  }

  /** One stall makes it give up on all the chunks of a window, and counts once. */
  void gaveUp(int chunk, int nextChunk) {
    if (chunk >= firstAfterStall) {
      firstAfterStall = nextChunk;
      offers = Math.max(1, offers / 2);
    }
  }

  private void earn(double seconds) {
    creditS = Math.min(creditS + seconds, MOST_S);
  }
}
