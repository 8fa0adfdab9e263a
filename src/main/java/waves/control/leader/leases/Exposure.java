package waves.control.leader.leases;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.leader.leases.Session.Ask;
import waves.control.proto.LaneReading;

/**
 * The most that one lane can have sent, or saved up to send, beyond what its links' timelines show
 * as landed. It grows at the full rate of the lane's lease until a reading says otherwise.
 */
public final class Exposure {
  /** A reading is waited for this long. After that the lane is taken to have used its lease. */
  private static final double PATIENCE_S = 0.2;

  /** A rate above the lease's own, which the lane may use for a moment. */
  public static final class Boost {
    public final long bytesPerS;

    /** On the source's clock. */
    public final double untilS;

    /** By when it has surely ended, on the leader's. */
    private double endsAtS;

    /** The first grant that carried it. */
    private long seq = LaneLease.UNSENT;

    private Boost(long bytesPerS, double untilS, double endsAtS) {
      this.bytesPerS = bytesPerS;
      this.untilS = untilS;
      this.endsAtS = endsAtS;
    }
  }

  private final LaneLease lane;

  /** All that the source may be obeying, oldest first. */
  private final List<Boost> boosts = new ArrayList<>(2);

  private @Nullable Boost offered;
  private double bytes;

  /** As of the last reading, or NaN before the first. */
  private double answeredBytes = Double.NaN;

  /** What has been entered as landed since that reading. */
  private double presumedBytes;

  Exposure(LaneLease lane) {
    this.lane = lane;
  }

  double bytes() {
    return bytes;
  }

  /** Starts from all that the lane can have on its way, or owe. */
  void begin() {
    bytes = burstBytes();
    answeredBytes = Double.NaN;
    presumedBytes = 0;
  }

  void end() {
    bytes = 0;
  }

  private double burstBytes() {
    return lane.heldAllowanceBytes + Tuning.MOST_BURST_S * lane.peakBytesPerS();
  }

  /** Adds what the lease gave in a span. Whatever the lane cannot still hold must have landed. */
  void pass(double fromS, double toS, boolean isRead) {
    for (double atS = fromS; atS < toS; ) {
      long bytesPerS = lane.heldBytesPerS;
      double untilS = toS;
      for (Boost boost : boosts) {
        if (boost.endsAtS > atS && boost.bytesPerS > bytesPerS) {
          bytesPerS = boost.bytesPerS;
          untilS = Math.min(toS, boost.endsAtS);
        }
      }
      bytes += bytesPerS * (untilS - atS);
      atS = untilS;
    }
    double excessBytes = bytes - burstBytes() - (isRead ? PATIENCE_S * lane.peakBytesPerS() : 0);
    if (excessBytes > 0) {
      bytes -= excessBytes;
      presumedBytes += excessBytes;
      landed(excessBytes, toS);
      if (toS < lane.avoidUntilS) {
        onTimelines(timeline -> timeline.abandon(excessBytes, toS));
      }
    }
  }

  /** Enters what a reading shows to have been answered, at the latest times that it allows. */
  void hearAnswers(LaneReading reading, AgentClock clock, double nowS) {
    double moreBytes = Math.max(0, reading.getAnsweredBytes() - answeredBytes);
    // A first reading may count what landed long ago, or on an earlier lane.
    boolean isFirst = Double.isNaN(answeredBytes);
    double unenteredBytes =
        isFirst ? Math.min(bytes, reading.getAnsweredBytes()) : moreBytes - presumedBytes;
    bytes = isFirst ? Math.min(bytes, burstBytes()) : Math.max(0, bytes - unenteredBytes);
    answeredBytes = reading.getAnsweredBytes();
    presumedBytes = 0;
    double totalBytes = answeredBytes;
    double atS = nowS;
    int count = Math.min(reading.getEarlierAtSCount(), reading.getEarlierBytesCount());
    for (int i = count - 1; i >= 0 && unenteredBytes > 0; i--) {
      double laterBytes = Math.clamp(totalBytes - reading.getEarlierBytes(i), 0, unenteredBytes);
      landed(laterBytes, atS);
      unenteredBytes -= laterBytes;
      totalBytes -= laterBytes;
      atS = clock.latestS(reading.getEarlierAtS(i));
    }
    landed(Math.max(0, unenteredBytes), atS);
  }

  /** Takes the bound of a reading that was made no longer ago than this. */
  void hearBound(LaneReading reading, double mostAgeS) {
    double leastBytes = reading.getExposedBytes();
    bytes =
        Math.clamp(bytes, leastBytes, leastBytes + lane.peakBytesPerS() * Math.max(0, mostAgeS));
  }

  private void landed(double landedBytes, double atS) {
    onTimelines(timeline -> timeline.landed(landedBytes, atS));
  }

  private void onTimelines(Consumer<LinkTimeline> entry) {
    for (LinkAccount link : lane.account.links) {
      if (link.timeline != null) {
        entry.accept(link.timeline);
      }
    }
  }

  /** The boost that grants are to carry, if any. */
  @Nullable Boost offered() {
    return offered;
  }

  /** Replaces that, with one that surely ends in time on a clock that is as slow as any may be. */
  void offer(long bytesPerS, double endsAtS, Ask latest) {
    double untilS = latest.sentAtS() + Timing.LEAST_PACE * (endsAtS - latest.arrivedAtS());
    if (offered == null || offered.bytesPerS != bytesPerS || offered.untilS < untilS) {
      offered = new Boost(bytesPerS, untilS, endsAtS);
      boosts.add(offered);
    }
  }

  /** Has grants carry no boost. The last one is still held until it is known to have ended. */
  public void withdraw() {
    offered = null;
  }

  /** Returns the boost that this grant carries. */
  public @Nullable Boost state(long seq) {
    if (offered != null) {
      offered.seq = Math.min(offered.seq, seq);
    }
    return offered;
  }

  /** Forgets the boosts that have ended, or been replaced, by a report with this grant in force. */
  void obeyed(long grantSeq, Ask report) {
    while (boosts.size() > 1 && boosts.get(1).seq <= grantSeq) {
      boosts.removeFirst();
    }
    boosts.removeIf(boost -> boost.untilS <= report.sentAtS());
    for (Boost boost : boosts) {
      boost.endsAtS = report.arrivedAtS() + (boost.untilS - report.sentAtS()) / Timing.LEAST_PACE;
    }
  }

  /** The source will use no boost again, or its whole lease has run out. */
  void dropBoosts() {
    boosts.clear();
    offered = null;
  }

  /** The highest boost that the source may be using. */
  long boostBytesPerS() {
    long most = 0;
    for (Boost boost : boosts) {
      most = Math.max(most, boost.bytesPerS);
    }
    return most;
  }

  /** For each slot from now, the most that the lane's boosts add to its granted rate. */
  double[] extraBytesPerS(int slots, double nowS) {
    double[] extra = new double[slots];
    for (Boost boost : boosts) {
      double slotsLeft = Math.min(slots, (boost.endsAtS - nowS) / LinkTimeline.SLOT_S);
      for (int slot = 0; slot < slotsLeft; slot++) {
        extra[slot] = Math.max(extra[slot], (double) (boost.bytesPerS - lane.grantedBytesPerS));
      }
    }
    return extra;
  }

  /** By when all its boosts have surely ended. */
  double boostsEndAtS() {
    double atS = Session.LONG_AGO;
    for (Boost boost : boosts) {
      atS = Math.max(atS, boost.endsAtS);
    }
    return atS;
  }
}
