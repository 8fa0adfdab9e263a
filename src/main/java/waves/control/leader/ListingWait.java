package waves.control.leader;

import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import waves.control.leader.moves.StopGate;

/**
 * Keeps guests running while a large fleet answers a survey. Every host then lists its guests at
 * once, and the messages of a switchover would wait behind those listings. See
 * journal/bugs/downtime-after-a-survey.md.
 */
final class ListingWait {
  /** So few listings delay a switchover by no more than a few milliseconds. */
  private static final int FEW_LISTINGS = 64;

  /** Hosts that take longer than this are slow or dead, and their listings come spread out. */
  private static final double LONGEST_S = 1;

  private final StopGate gate;
  private final IntSupplier listingsDue;
  private StopGate.@Nullable Hold hold;
  private double untilS;

  ListingWait(StopGate gate, IntSupplier listingsDue) {
    this.gate = gate;
    this.listingsDue = listingsDue;
  }

  /** The hosts have just been asked for their listings. */
  void begin(double nowS) {
    untilS = nowS + LONGEST_S;
    if (hold == null && listingsDue.getAsInt() > FEW_LISTINGS) {
      hold = gate.hold((_, _) -> {}, 0, nowS);
    }
  }

  void review(double nowS) {
    if (hold != null && (nowS >= untilS || listingsDue.getAsInt() <= FEW_LISTINGS)) {
      hold.release();
      hold = null;
    }
  }
}
