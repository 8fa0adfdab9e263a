package waves.control.leader.leases;

import org.jspecify.annotations.Nullable;
import waves.control.proto.Progress;

/**
 * Whether a copy gets memory to its destination, whichever layer may hang. One that is leased a
 * rate and delivers nothing is <em>stuck</em>: it goes on with a trickle, so that others have the
 * links, and in the end it is given up.
 */
public final class DeliveryWatch {
  /** A copy that has delivered this lately keeps its whole rate. */
  private static final double BRIEF_S = 3;

  /** Nothing is known of a copy that has not been tried for this long. */
  private static final double LAPSE_S = 5;

  private static final double GIVE_UP_S = 40;

  /** Memory is delivered in batches, so a copy must have forgone a few of them to be stuck. */
  private static final double LEAST_FORGONE_TRICKLE_S = 12;

  /**
   * A path that loses large packets still passes a small frame now and then. So only this much of a
   * trickle, or of a smaller lease, counts, and it must come within {@link #LAPSE_S}.
   */
  private static final double LEAST_DELIVERY_S = 0.5;

  /** Where a stuck copy's memory stays. */
  public enum Layer {
    SOURCE("the hypervisor of %1$s hands over none of its memory"),
    PATH("the path to %2$s has gone quiet"),
    DESTINATION("the hypervisor of %2$s takes none of its memory");

    private final String words;

    Layer(String words) {
      this.words = words;
    }

    public String words(LeaderAttempt flight) {
      return words.formatted(flight.sender.host, flight.receiver.host);
    }
  }

  private long deliveredBytes;
  private double countedAtS = Session.LONG_AGO;
  private double leasedBytesPerS;
  private double sentBytesThen;
  private double deliveredAtS = Session.LONG_AGO;
  private double heardAtS = Session.LONG_AGO;
  private double triedAtS = Session.LONG_AGO;
  private double stalledAtS = Session.LONG_AGO;
  private double idleS;
  private double forgoneBytes;
  private boolean buffering;
  private double stuckSinceS = LeaderAttempt.NEVER;
  private double trickleBytesPerS;

  /**
   * Takes a source's report.
   *
   * @param owedBytesPerS its lease, or 0 if it has little or nothing to send
   * @param trickle a rate that is enough to try again
   */
  void hear(Progress progress, double owedBytesPerS, double trickle, double nowS) {
    trickleBytesPerS = trickle;
    double spanS = Math.min(nowS - heardAtS, 1);
    heardAtS = nowS;
    long bytes =
        (long)
            (progress.hasDeliveredBytes() ? progress.getDeliveredBytes() : progress.getSentBytes());
    leasedBytesPerS = owedBytesPerS > 0 ? owedBytesPerS : leasedBytesPerS;
    boolean flows = bytes - deliveredBytes > LEAST_DELIVERY_S * Math.min(trickle, leasedBytesPerS);
    if (flows || nowS - countedAtS > LAPSE_S) {
      deliveredBytes = bytes;
      countedAtS = nowS;
    }
    if (flows) {
      sentBytesThen = progress.getSentBytes();
      flowed(nowS);
    } else if (owedBytesPerS > 0) {
      triedAtS = nowS;
      idleS += spanS;
      forgoneBytes += spanS * owedBytesPerS;
      if (idleS > BRIEF_S && forgoneBytes > LEAST_FORGONE_TRICKLE_S * trickle) {
        stuckSinceS = Math.min(stuckSinceS, nowS);
      }
    }
    buffering =
        progress.getSentBytes() > sentBytesThen || (sentBytesThen > 0 && progress.getBackedUp());
  }

  /** It has delivered, or its lanes are answered while it has nothing to deliver. */
  void flowed(double nowS) {
    deliveredAtS = nowS;
    idleS = 0;
    forgoneBytes = 0;
    stuckSinceS = LeaderAttempt.NEVER;
  }

  /** A lane that stalls is closed and opened again, so no one lane shows how long that goes on. */
  void laneStalled(double nowS) {
    stalledAtS = nowS;
    triedAtS = nowS;
    if (nowS - deliveredAtS > BRIEF_S) {
      stuckSinceS = Math.min(stuckSinceS, nowS);
    }
  }

  void age(double nowS) {
    if (nowS - triedAtS > LAPSE_S) {
      stuckSinceS = LeaderAttempt.NEVER;
    }
  }

  boolean everFlowed() {
    return deliveredAtS > Session.LONG_AGO;
  }

  /** Infinite unless it is stuck. */
  double mostBytesPerS() {
    return stuckSinceS < LeaderAttempt.NEVER ? trickleBytesPerS : Double.POSITIVE_INFINITY;
  }

  /** Null unless it is stuck. */
  public @Nullable Layer stuckAt() {
    if (stuckSinceS == LeaderAttempt.NEVER) {
      return null;
    } else if (triedAtS - stalledAtS <= LAPSE_S) {
      return Layer.PATH;
    }
    return buffering ? Layer.DESTINATION : Layer.SOURCE;
  }

  /** As {@link #stuckAt}, once that has lasted too long. */
  public @Nullable Layer failedAt(double nowS) {
    return nowS - stuckSinceS >= GIVE_UP_S ? stuckAt() : null;
  }
}
