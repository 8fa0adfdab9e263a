package waves.control.leader.leases;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.Tuning;
import waves.site.Hop;

/**
 * One link's budget in one direction, shared between rates and allowances.
 *
 * <p>A lane's bytes in any second are at most its allowance as the second began, plus the rate held
 * for it over that second. So the budget holds if the rates in use never pass the budget less the
 * highest sum of allowances of the last second, and less the replies to lanes that go the other
 * way.
 */
public final class LinkAccount extends Gauge {
  /** The second that safety needs, on a clock that may run fast or take one small leap. */
  private static final double HELD_PEAK_S = 1.15 + Leases.LONGEST_TRUSTED_GAP_S;

  /** What lanes have wanted is kept free for longer, so that rates do not follow every handover. */
  private static final double WANTED_PEAK_S = 4;

  /** What a burst has beyond the usual must fit in the room within this time, beside the rates. */
  static final double BURST_SPAN_S = 0.25;

  private static final double MOST_STRANDED_SHARE = 0.5;
  private static final double RESERVE_STEP = 0.0001;
  private static final double MOST_DIALLING_SHARE = 0.002;
  static final int DIALLING_LANES = 4;

  /** A lane opens on a trickle that pays for its handshake in this time. */
  static final double DIAL_S = 0.1;

  /** Reports come in lumps, so what a link carries is averaged over this long. */
  private static final double CARRIED_SPAN_S = 3;

  private static final double COUNT_EVERY_S = 0.25;

  private record Count(double atS, double carriedBytes) {}

  public final String name;
  final Outages outages;
  public Hop hop;
  public long budgetBytesPerS;

  /** The site's own. A budget above it does not lengthen the bursts that tenants must bear. */
  long usualBudgetBytesPerS = Long.MAX_VALUE;

  public long heldAllowanceBytes;
  long wantedAllowanceBytes;

  /** The part of that which the lanes' targets need. The rest is what silent hosts still hold. */
  long neededAllowanceBytes;

  /** What lanes that have lost their rate may still land, when a cut heals or a host wakes. */
  long strandedBytes;

  /** What the moves' granted rates may add up to. */
  public long usableBytesPerS;

  /** By how many times their targets may pass that. See {@link Overbooking}. */
  int stretch = 1;

  /** It is kept only while the link is overbooked. */
  @Nullable LinkTimeline timeline;

  /** Boosts may be in force, or in a second that has yet to end. */
  private boolean isBoosted;

  private double baseShare = 1;

  /** No rate is raised past this, while the counters that give the room have yet to be proved. */
  public long trialBytesPerS = Long.MAX_VALUE;

  /** What {@link PathShares} has yet to hand out of the usable rate. */
  long unsharedBytesPerS;

  /** What is set aside for lanes that are opening ahead of their move. */
  long diallingBytesPerS;

  /** The sum of the lanes' targets, while they are being routed. */
  public long routedBytesPerS;

  /** What fetches of indexes may be taking. No lane is raised into it. */
  public long fetchingBytesPerS;

  /** The most that its lanes send in a second, at their targets or at what they still hold. */
  long sendingBytesPerS;

  /** What it carries in reply to the lanes that go the other way. */
  long repliesBytesPerS;

  public double carriedBytes;

  /** What tenants left of it at the last review. */
  long reviewedRoomBytesPerS;

  private boolean clogged;

  /** How much more than is needed tenants could bear at once, as of the last review. */
  private long overhangBytes;

  private long unsparedBytesPerS;

  /** The budget less the spare share and the replies, as of the last review. */
  private long ceilingBytesPerS;

  private final ArrayDeque<Count> counts = new ArrayDeque<>();
  private final RecentMaximum heldPeak = new RecentMaximum(HELD_PEAK_S);
  private final RecentMaximum wantedPeak = new RecentMaximum(WANTED_PEAK_S);
  private final RecentMaximum repliesPeak = new RecentMaximum(HELD_PEAK_S);

  /** Allowances beyond what was needed, whose bytes may have landed together just now. */
  private final RecentMaximum landedLate = new RecentMaximum(BURST_SPAN_S + Timing.TICK_S);

  private double reviewedAtS = Session.LONG_AGO;

  /** Since the last review. */
  private long mostHeldBytes;

  LinkAccount(Hop hop, Outages outages) {
    this.hop = hop;
    this.outages = outages;
    name = hop.link().name();
  }

  /** Follows the state of overbooking, ahead of a {@link #review}. */
  void follow(Overbooking overbooking) {
    stretch = overbooking.isOn() ? Overbooking.STRETCH : 1;
    isBoosted = overbooking.holdsRatesDown();
    baseShare = isBoosted ? overbooking.baseShare() : 1;
  }

  /** Works out the limits from the room and the allowances. Returns whether they changed. */
  boolean review(double roomBytesPerS, double marginS, Tuning tuning, double nowS) {
    count(nowS);
    reviewedRoomBytesPerS = (long) roomBytesPerS;
    double passedS = Math.min(nowS - reviewedAtS, Leases.LONGEST_TRUSTED_GAP_S);
    reviewedAtS = nowS;
    heldPeak.pass(passedS);
    heldPeak.note(Math.max(heldAllowanceBytes, mostHeldBytes));
    mostHeldBytes = heldAllowanceBytes;
    wantedPeak.pass(passedS);
    wantedPeak.note(wantedAllowanceBytes - strandedBytes);
    long peakBytes = Longs.max(heldPeak.value(), wantedPeak.value(), wantedAllowanceBytes);
    long step = Math.max(1, (long) (RESERVE_STEP * hop.link().bytesPerS()));
    long reserve = Math.ceilDiv(peakBytes, step) * step;
    landedLate.pass(passedS);
    repliesPeak.pass(passedS);
    repliesPeak.note(sendingBytesPerS > 0 ? repliesBytesPerS : 0);
    unsparedBytesPerS = budgetBytesPerS - (long) (tuning.spareShare() * budgetBytesPerS);
    ceilingBytesPerS = unsparedBytesPerS - Math.ceilDiv(repliesPeak.value(), step) * step;
    double spareBurstBytes = spareBurstBytes(roomBytesPerS, marginS);
    double madeWayBytesPerS = wayForStrandedBytesPerS(roomBytesPerS, spareBurstBytes);
    clogged = roomBytesPerS > 0 && madeWayBytesPerS >= MOST_STRANDED_SHARE * roomBytesPerS;
    double room = roomBytesPerS * (1 - burstShare(marginS));
    long limit =
        Math.max(0, Math.min((long) (room - madeWayBytesPerS), ceilingBytesPerS - reserve));
    long plainLimit = limit;
    limit = isBoosted ? Math.min(limit, (long) (baseShare * boostedRoomBytesPerS())) : limit;
    overhangBytes =
        Math.max(strandedBytes, (long) (spareBurstBytes + BURST_SPAN_S * (room - plainLimit)));
    boolean changed = limit != limitBytesPerS;
    limitBytesPerS = limit;
    diallingBytesPerS =
        (long)
            Math.min(
                MOST_DIALLING_SHARE * limit,
                DIALLING_LANES * tuning.leastAllowanceBytes() / DIAL_S);
    usableBytesPerS = limit - diallingBytesPerS;

    return changed;
  }

  /** What the moves' targets may add up to. */
  long routableBytesPerS() {
    return stretch * usableBytesPerS;
  }

  /** What its lanes hold, with their boosts as far as the link can carry them. */
  public double leasedBytesPerS() {
    return Math.max(
        (double) heldBytesPerS,
        Math.min((double) (stretch * heldBytesPerS), boostedRoomBytesPerS()));
  }

  /** What it can carry in the long run, if every boost is used. */
  double boostedRoomBytesPerS() {
    return (double) Math.max(0, Math.min(reviewedRoomBytesPerS, ceilingBytesPerS));
  }

  void keepTimeline(boolean keeps, double nowS) {
    timeline = keeps ? new LinkTimeline(boostedRoomBytesPerS(), nowS) : null;
    if (timeline != null) {
      timeline.landed((double) heldPeak.value(), nowS);
    }
  }

  /** The most that the granted rates can come to add up to, while a boost of now still counts. */
  double mostBaseBytesPerS() {
    return Math.max(
        Overbooking.MOST_FACTOR / Overbooking.STRETCH * boostedRoomBytesPerS(),
        (double) (heldBytesPerS + fetchingBytesPerS));
  }

  private long mostBoostedAllowanceBytes() {
    return (long) (Overbooking.MOST_ALLOWANCE_S * boostedRoomBytesPerS());
  }

  LinkTimeline.Limits timelineLimits() {
    return new LinkTimeline.Limits(
        boostedRoomBytesPerS(),
        (double) reviewedRoomBytesPerS,
        Tuning.MOST_BURST_S * Math.min(budgetBytesPerS, usualBudgetBytesPerS),
        (double) Math.max(heldAllowanceBytes, mostBoostedAllowanceBytes()));
  }

  /** Whether its lanes could be boosted, and their allowances would be wide enough for that. */
  boolean suitsBoosts(LinkAccount otherWay) {
    return otherWay.routedBytesPerS == 0
        && trialBytesPerS == Long.MAX_VALUE
        && neededAllowanceBytes <= mostBoostedAllowanceBytes();
  }

  /**
   * A timeline does not show replies, so none may come, and the other way must have room for ours.
   */
  boolean mayBoost(LinkAccount otherWay) {
    return otherWay.heldBytesPerS == 0
        && otherWay.freeBytesPerS() >= otherWay.repliesBytesPerS
        && trialBytesPerS == Long.MAX_VALUE
        && mostBaseBytesPerS() < boostedRoomBytesPerS();
  }

  /**
   * By how much the rates may be raised now. They leave room for the replies to the other way's
   * lanes, and draw no more replies than those lanes have already made room for.
   */
  long raisableBytesPerS(LinkAccount otherWay) {
    if (otherWay.isBoosted
        && otherWay.routedBytesPerS + otherWay.heldBytesPerS > 0
        && heldBytesPerS == 0) {
      return 0;
    }
    long mostBytesPerS = Math.min(limitBytesPerS, trialBytesPerS);
    if (otherWay.freeBytesPerS() < otherWay.repliesBytesPerS) {
      double share = (double) otherWay.freeBytesPerS() / otherWay.repliesBytesPerS;
      mostBytesPerS =
          Math.min(mostBytesPerS, (long) (share * sendingBytesPerS) - heldAllowanceBytes);
    }
    return Math.min(
        mostBytesPerS - heldBytesPerS - fetchingBytesPerS, freeBytesPerS() - repliesBytesPerS);
  }

  private long freeBytesPerS() {
    return Math.max(0, unsparedBytesPerS - heldPeak.value() - heldBytesPerS - fetchingBytesPerS);
  }

  /** What the lanes' margins leave of the burst that the room need not make way for. */
  private double spareBurstBytes(double roomBytesPerS, double marginS) {
    double bytesPerS = (double) Math.min(budgetBytesPerS, usualBudgetBytesPerS);
    return Tuning.MOST_BURST_S * bytesPerS
        - Math.min(marginS, Tuning.MOST_BURST_S) * Math.min(roomBytesPerS, bytesPerS);
  }

  /**
   * Stranded bytes may never land, so their burst shuts a link only where they would not fit in a
   * whole second of its room.
   */
  private double wayForStrandedBytesPerS(double roomBytesPerS, double spareBurstBytes) {
    long excessBytes =
        Longs.max(strandedBytes, heldAllowanceBytes - neededAllowanceBytes, landedLate.value());
    double forBurst = Math.max(0, excessBytes - spareBurstBytes) / BURST_SPAN_S;
    return Math.min(
        forBurst, Math.max(MOST_STRANDED_SHARE * roomBytesPerS, (double) strandedBytes));
  }

  /**
   * A lane has let go of so many bytes that were held up. The rates go on making way for them until
   * the span in which they landed is over.
   */
  void releasedLate(long bytes) {
    if (isBoosted) {
      return; // The rates under the boosts leave room for every allowance.
    }
    landedLate.note(Math.max(strandedBytes, heldAllowanceBytes + bytes - neededAllowanceBytes));
  }

  /** Whether stranded bytes take half of its room or more. */
  boolean isClogged() {
    return clogged;
  }

  /** The share of a rate that must make way for a burst of so many seconds of it. */
  static double burstShare(double burstS) {
    return Math.max(0, burstS - Tuning.MOST_BURST_S) / BURST_SPAN_S;
  }

  private void count(double nowS) {
    if (counts.isEmpty() || nowS - counts.getLast().atS() >= COUNT_EVERY_S) {
      counts.add(new Count(nowS, carriedBytes));
    }
    while (nowS - counts.getFirst().atS() > CARRIED_SPAN_S) {
      counts.removeFirst();
    }
  }

  /** What its lanes have reported over the last seconds. */
  public double carriedBytesPerS(double nowS) {
    Count first = counts.peekFirst();
    return first == null || nowS <= first.atS()
        ? 0
        : (carriedBytes - first.carriedBytes()) / (nowS - first.atS());
  }

  /**
   * How much more allowance may be taken, as far as the limit has made way for it and the rates
   * have followed. Short of all, that is only what keeps the sum within what is wanted: the sum
   * would otherwise fill the reserve at each handover, and the reserve would never shrink.
   *
   * <p>A cut may hold what one lane has yet to release, and land it with all that the next has been
   * given. So the sum also stays within what tenants can bear at once.
   */
  long reservable(long bytes) {
    long mostBytes =
        Math.min(budgetBytesPerS, ceilingBytesPerS)
            - Math.max(heldBytesPerS + fetchingBytesPerS, limitBytesPerS);
    mostBytes = isBoosted ? Math.min(mostBytes, mostBoostedAllowanceBytes()) : mostBytes;
    long taken =
        heldAllowanceBytes + bytes <= mostBytes
            ? bytes
            : Math.min(mostBytes, wantedAllowanceBytes) - heldAllowanceBytes;
    return Math.max(0, Math.min(taken, neededAllowanceBytes - heldAllowanceBytes + overhangBytes));
  }

  void holdAllowance(long moreBytes) {
    heldAllowanceBytes += moreBytes;
    mostHeldBytes = Math.max(mostHeldBytes, heldAllowanceBytes);
  }

  /** Whether lanes want more allowance than the limit has made way for. */
  boolean outgrown() {
    return limitBytesPerS > 0 && wantedAllowanceBytes + limitBytesPerS > ceilingBytesPerS;
  }
}
