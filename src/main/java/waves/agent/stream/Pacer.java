package waves.agent.stream;

import static waves.control.Tuning.MOST_BURST_S;

import org.jspecify.annotations.Nullable;
import waves.control.RoundTrip;
import waves.control.proto.LaneReading;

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

  /** A longer gap may be a leap of the clock, so it is not made up for and pays nothing back. */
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
  private final AnswerLog answers = new AnswerLog();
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
  private @Nullable RepeatReserve repeats;

  /** What the leases gave for the time that the clock doubts. */
  private double withheldBytes;

  /** It gains nothing while an earlier lane on its link may still owe. */
  Pacer(double owedUntilS, int scale) {
    this.scale = scale;
    this.owedUntilS = owedUntilS;
    filledAtS = owedUntilS;
  }

  /** Its path has packets to lose. Call it before the first lease. */
  void expectRetransmissions() {
    repeats = new RepeatReserve();
  }

  /** Returns whether that does more than prolong a live lease. */
  boolean renew(Lease granted, double nowS) {
    Lease next = granted.at(nowS);
    boolean prolongs =
        live(nowS)
            && next.bytesPerS() == lease.bytesPerS()
            && next.allowanceBytes() == lease.allowanceBytes();
    fill(nowS);
    if (next.base() != null && lease.base() == null) {
      fallBehind(nowS);
    } else if (next.bytesPerS() < lease.bytesPerS() || next.untilS() < lease.untilS()) {
      stalls.slowTo(next.bytesPerS());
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

  /** What the stalls let it spend, if it counts on a lease for no longer than a burst. */
  private double spareBytes(Lease counted) {
    double sureForS = Math.min(counted.untilS() - filledAtS, MOST_BURST_S);
    double timeS = clock.timeS(filledAtS);
    return unspentBytes() - Math.max(0, stalls.leastBehindBytes(timeS + sureForS, timeS));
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

  /** The part of its margin that frames are sized for. */
  double marginBytes() {
    return lease.frameMarginBytes(roundTrip.seconds(), scale);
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
    return freeTokens() > BEHIND_S * lease.bytesPerS();
  }

  /** What may be spent now. */
  double tokens(double nowS) {
    fill(nowS);
    return live(nowS) ? Math.clamp(Math.min(freeTokens(), spareBytes(lease)), 0, headroom()) : 0;
  }

  /** Those that are not kept for retransmissions. */
  private double freeTokens() {
    if (repeats == null) {
      return tokens;
    }
    double roundTripS = roundTrip.seconds();
    return Math.min(
        tokens, repeats.spareBytes(unspentBytes(), unansweredBytes(), bytesPerS(), roundTripS));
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
    if (repeats != null) {
      repeats.spent(unspentBytes());
    }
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
    // A rate that has been lowered since may be another lane's by now, unless readings count it.
    double mostBytesPerS = lease.base() == null ? lease.bytesPerS() : Double.POSITIVE_INFINITY;
    double bytesPerS = doubtedS > 0 ? Math.min(withheldBytes / doubtedS, mostBytesPerS) : 0;
    double confirmedS = clock.confirm(destinationS, tookS, nowS);
    withheldBytes = bytesPerS * clock.doubtedS(nowS);
    gain(live(nowS) ? bytesPerS * confirmedS : 0, confirmedS <= LONGEST_TRUSTED_GAP_S, nowS);
  }

  /** This much more of what was spent has arrived, or never will. */
  void settle(double bytes, double nowS) {
    fill(nowS);
    settledBytes += bytes;
    if (lease.base() != null) {
      answers.note(settledBytes, nowS);
    }
  }

  /** How it stands now, after so many bytes of earlier lanes on its link. */
  LaneReading.Builder read(double earlierBytes, double nowS) {
    fill(nowS);
    return answers
        .read(settledBytes, earlierBytes)
        .setClockGainS(clock.gainS())
        .setExposedBytes(unansweredBytes() + debtBytes + tokens + withheldBytes);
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
    double sureShare = sureShareOfGap(nowS - filledAtS);
    if (nowS >= lease.boostEndsAtS()) {
      fillTo(Math.clamp(filledAtS, lease.boostEndsAtS(), nowS), sureShare);
      lease = lease.at(nowS);
    }
    fillTo(nowS, sureShare);
  }

  /**
   * The leader of an overbooked link counts on a lane to earn no more than true time gives. So a
   * gap, which may be a leap of the clock, earns one frame at once, and the rest when the
   * destination's clock confirms it.
   */
  private double sureShareOfGap(double gapS) {
    double frameS = marginBytes() / 2 / lease.bytesPerS();
    if (lease.base() == null || !clock.hasHeard() || !(gapS > frameS)) {
      return clock.sureShare();
    }
    double sureShare = Math.min(clock.sureShare(), frameS / gapS);
    clock.doubt((clock.sureShare() - sureShare) * gapS);
    return sureShare;
  }

  private void fillTo(double nowS, double sureShare) {
    boolean trusted = nowS - filledAtS <= LONGEST_TRUSTED_GAP_S;
    if (!trusted) {
      fallBehind(nowS);
    }
    double liveS = Math.min(nowS, lease.untilS()) - filledAtS;
    double leasedBytes = liveS > 0 ? liveS * lease.bytesPerS() : 0;
    withheldBytes += (1 - sureShare) * leasedBytes;
    filledAtS = Math.max(filledAtS, nowS);
    gain(sureShare * leasedBytes, trusted, nowS);
    if (lease.base() != null) {
      double lostBytes = Math.max(0, withheldBytes - Math.max(0, headroom() - tokens));
      withheldBytes -= lostBytes;
      givenBytes += lostBytes;
    }
  }

  private void gain(double bytes, boolean trusted, double nowS) {
    tokens += bytes;
    givenBytes += bytes;
    double repaidBytes = Math.min(debtBytes, tokens);
    debtBytes -= repaidBytes;
    tokens -= repaidBytes;
    spentBytes += repaidBytes;
    settledBytes += repaidBytes;
    // On an overbooked link the leader counts on the allowance alone, which is wide there.
    double burstBytes =
        trusted && live(nowS) && lease.base() == null ? MOST_BURST_S * lease.bytesPerS() : 0;
    double lateBytes = unansweredBytes() - travellingBytes();
    double marginBytes = lease.marginBytes(roundTrip.seconds(), scale);
    double keptBytes =
        Math.min(tokens, Math.max(Math.min(headroom(), marginBytes), burstBytes - lateBytes));
    forgoneForAnswersBytes +=
        !hungry && lateBytes > LATE_SHARE * marginBytes ? tokens - keptBytes : 0;
    tokens = keptBytes;
    if (tokens > headroom()) {
      stalls.note(unspentBytes() - headroom(), lease.bytesPerS(), clock.timeS(nowS));
    }
    if (repeats != null) {
      repeats.note(unspentBytes(), headroom(), lease.bytesPerS(), clock.timeS(nowS));
    }
  }
}
