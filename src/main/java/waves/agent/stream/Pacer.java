package waves.agent.stream;

import waves.control.RoundTrip;

/**
 * A lane's token bucket. It starts empty, fills only while the lease is live, and never has more
 * unacknowledged than the allowance. Whenever the bytes land, those that land in any second are at
 * most the allowance plus the lane's rate over that second.
 *
 * <p>It fills by a {@link LaneClock}, so that also holds while the clock at one end runs fast.
 *
 * <p>Tokens that a late ack or timer kept it from spending may be spent later, as far as its {@link
 * LaneStalls} allow. That counts on the rate to come, so a lane that loses rate may owe some time.
 */
final class Pacer {

  /** The longest stall that a lane makes up for. */
  static final double DEPTH_S = 0.12;

  /** A longer gap may be a leap of the clock, so it counts only once the destination confirms it. */
  private static final double LONGEST_TRUSTED_GAP_S = 0.02;

  /** How soon a lane that is falling behind again asks whether it may go on. */
  private static final double RETRY_S = 0.001;

  /** Half of a margin is one frame, whose answer is not late yet. */
  private static final double LATE_SHARE = 0.55;

  /** Several bursts, and well within the stall that a lane makes up for. */
  private static final double BEHIND_S = 0.004;

  private final LaneStalls stalls = new LaneStalls();
  private final LaneClock clock = new LaneClock();
  private final RoundTrip roundTrip = new RoundTrip();
  private final int scale;
  private Lease lease = Lease.NONE;
  private double filledAtS;
  private double owedUntilS;
  private double tokens;
  private double givenBytes;
  private double spentBytes;
  private double forgoneForAnswersBytes;
  private double settledBytes;
  private double debtBytes;
  private boolean hungry;

  /** What the leases gave for the time that the clock doubts. */
  private double withheldBytes;

  /** It gains nothing while an earlier lane on its link may still owe. */
  Pacer(double owedUntilS, int scale) {
    this.scale = scale;
    this.owedUntilS = owedUntilS;
    filledAtS = owedUntilS;
  }

  /** Returns whether that does more than prolong a live lease. */
  boolean renew(Lease next, double nowS) {
    boolean prolongs =
        live(nowS)
            && next.bytesPerS() == lease.bytesPerS()
            && next.allowanceBytes() == lease.allowanceBytes();
    fill(nowS);
    if (next.bytesPerS() < lease.bytesPerS() || next.untilS() < lease.untilS()) {
      if (spareBytes(next) < 0) {
        fallBehind(nowS);
      }
    }
    lease = next;
    fill(nowS);
    return !prolongs;
  }

  /** Gives up all that it has made up for, and pays what is missing from its rate, from now on. */
  private void fallBehind(double nowS) {
    double spareBytes = spareBytes(Lease.NONE);
    stalls.clear();
    tokens = Math.clamp(spareBytes, 0, tokens);
    if (spareBytes < 0 && lease.bytesPerS() > 0) {
      givenBytes -= spareBytes;
      filledAtS = Math.max(filledAtS, nowS) - spareBytes / sureBytesPerS();
      owedUntilS = filledAtS;
    }
  }

  /** What the stalls let it spend, if it counts on this lease. */
  private double spareBytes(Lease counted) {
    double sureForS =
        counted.untilS() > filledAtS ? clock.sureShare() * (counted.untilS() - filledAtS) : 0;
    return unspentBytes()
        - stalls.leastBehindBytes(counted.bytesPerS(), sureForS, clock.timeS(filledAtS));
  }

  private double sureBytesPerS() {
    return clock.sureShare() * lease.bytesPerS();
  }

  /** Until when a rate that it has lost must not go to another lane. */
  double owedUntilS() {
    return owedUntilS;
  }

  double bytesPerS() {
    return lease.bytesPerS();
  }

  double allowanceBytes() {
    return lease.allowanceBytes();
  }

  double marginBytes() {
    return lease.marginBytes(roundTrip.seconds(), scale);
  }

  RoundTrip roundTrip() {
    return roundTrip;
  }

  /** What is unacknowledged only because the path is long. */
  double travellingBytes() {
    return Math.min(unansweredBytes(), lease.bytesPerS() * roundTrip.seconds());
  }

  boolean live(double nowS) {
    return nowS < lease.untilS();
  }

  /** Whether it has saved up more tokens than a lane that keeps up with its lease ever does. */
  boolean isBehind() {
    return Math.min(tokens, spareBytes(lease)) > BEHIND_S * lease.bytesPerS();
  }

  /** What may be spent now. */
  double tokens(double nowS) {
    fill(nowS);
    return live(nowS) ? Math.clamp(Math.min(tokens, spareBytes(lease)), 0, headroom()) : 0;
  }

  /** How long until these bytes may be spent: infinite if that takes a lease or an ack. */
  double waitS(double bytes, double nowS) {
    if (tokens(nowS) >= bytes && live(nowS)) {
      return 0;
    } else if (!live(nowS) || bytes > headroom()) {
      return Double.POSITIVE_INFINITY;
    }
    return bytes > tokens
        ? filledAtS - nowS + (debtBytes + bytes - tokens) / sureBytesPerS()
        : RETRY_S;
  }

  void spend(double bytes) {
    if (bytes > Math.min(tokens, headroom())) {
      throw new IllegalStateException("spending " + bytes + " of " + tokens + " tokens");
    }
    tokens -= bytes;
    spentBytes += bytes;
  }

  /** These bytes have gone with no tokens. Nothing more does until they are paid for. */
  void owe(double bytes) {
    debtBytes += bytes;
  }

  /** All that its leases have given, whether or not the bucket had room for it. */
  double givenBytes(double nowS) {
    fill(nowS);
    return givenBytes;
  }

  /** Notes whether the lane waits for its own hypervisor, which no answer would mend. */
  void setHungry(boolean waits, double nowS) {
    fill(nowS);
    hungry = waits;
  }

  /** The part of that which was lost while it waited only for answers. */
  double forgoneForAnswersBytes() {
    return forgoneForAnswersBytes;
  }

  /** All that was ever spent. */
  double spentBytes() {
    return spentBytes;
  }

  /**
   * Takes the destination's time from an ack, before that ack is settled.
   *
   * @param tookS since the frame that it answers was sent
   */
  void confirm(double destinationS, double tookS, double nowS) {
    fill(nowS);
    double doubtedS = clock.doubtedS(nowS);
    // A rate that has been lowered since may be another lane's by now.
    double bytesPerS = doubtedS > 0 ? Math.min(withheldBytes / doubtedS, lease.bytesPerS()) : 0;
    double confirmedS = clock.confirm(destinationS, tookS, nowS);
    withheldBytes = bytesPerS * clock.doubtedS(nowS);
    gain(live(nowS) ? bytesPerS * confirmedS : 0, true, nowS);
  }

  /** This much more of what was spent has arrived, or never will. */
  void settle(double bytes, double nowS) {
    fill(nowS);
    settledBytes += bytes;
  }

  /** The allowance, or what is unacknowledged where a lease has cut the allowance below that. */
  double heldBytes() {
    return Math.max(lease.allowanceBytes(), unansweredBytes());
  }

  double unansweredBytes() {
    return spentBytes - settledBytes;
  }

  private double unspentBytes() {
    return givenBytes - spentBytes;
  }

  /** The most that can be spent until more is acknowledged. */
  private double headroom() {
    return Math.max(0, lease.allowanceBytes() - unansweredBytes());
  }

  private void fill(double nowS) {
    double gapS = nowS - filledAtS;
    boolean trusted = gapS <= LONGEST_TRUSTED_GAP_S || (clock.isChecked() && live(nowS));
    double sureShare = clock.sureShare();
    if (!trusted) {
      fallBehind(nowS);
    } else if (gapS > LONGEST_TRUSTED_GAP_S && lease.bytesPerS() > 0) {
      sureShare = Math.min(sureShare, marginBytes() / lease.bytesPerS() / gapS);
      clock.doubt((clock.sureShare() - sureShare) * gapS);
    }
    double liveS = Math.min(nowS, lease.untilS()) - filledAtS;
    double leasedBytes = liveS > 0 ? liveS * lease.bytesPerS() : 0;
    withheldBytes += (1 - sureShare) * leasedBytes;
    filledAtS = Math.max(filledAtS, nowS);
    gain(sureShare * leasedBytes, trusted, nowS);
  }

  private void gain(double bytes, boolean trusted, double nowS) {
    tokens += bytes;
    givenBytes += bytes;
    double repaidBytes = Math.min(debtBytes, tokens);
    debtBytes -= repaidBytes;
    tokens -= repaidBytes;
    spentBytes += repaidBytes;
    settledBytes += repaidBytes;
    double burstBytes = trusted && live(nowS) ? DEPTH_S * lease.bytesPerS() : 0;
    double lateBytes = unansweredBytes() - travellingBytes();
    double marginBytes = marginBytes();
    double keptBytes =
        Math.min(tokens, Math.max(Math.min(headroom(), marginBytes), burstBytes - lateBytes));
    forgoneForAnswersBytes +=
        !hungry && lateBytes > LATE_SHARE * marginBytes ? tokens - keptBytes : 0;
    tokens = keptBytes;
    stalls.note(
        tokens > headroom() ? unspentBytes() - headroom() : 0, lease.bytesPerS(), clock.timeS(nowS));
  }
}
