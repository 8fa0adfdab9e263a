package waves.control.leader.leases;

import org.jspecify.annotations.Nullable;
import waves.control.proto.Lane;

/**
 * One move's lease on one path. Each of its rate and its allowance is wanted, then granted, and is
 * held against the limits until the agent is known to have let go of it.
 */
public final class LaneLease {
  /** In place of a grant's number, for a change that no grant has carried yet. */
  public static final long UNSENT = Long.MAX_VALUE;

  public PathAccount account;

  /** The rate that the router has given it. */
  public long targetBytesPerS;

  /** In place of a target, while it opens ahead of its move. */
  long trickleBytesPerS;

  public long grantedBytesPerS;
  long heldBytesPerS;
  public long rateLoweredSeq;

  public final Exposure exposure = new Exposure(this);

  /** Its stream, hosts and racks hold this for it, where it is more than the rate. */
  long heldBoostBytesPerS;

  /** False once the lane should close. */
  public boolean wanted = true;

  public long wantedAllowanceBytes;
  public long grantedAllowanceBytes;
  public long heldAllowanceBytes;
  public long allowanceLoweredSeq = UNSENT;

  /** The log's figure, and the one on its way into the log. A grant passes neither. */
  public long loggedAllowanceBytes;

  public long loggingAllowanceBytes;

  /** What it may soon want. Logged ahead, it lets the lane take over a rate with no commit. */
  long foreseenAllowanceBytes;

  /** Its path's budget when it last came to hold more. */
  public long raisedUnderBytesPerS;

  /** By its last report, an answer was overdue. */
  boolean wasHeldUp;

  boolean dialled;
  double leasedSinceS = Double.POSITIVE_INFINITY;
  double avoidUntilS = Session.LONG_AGO;
  double steadySinceS = Double.POSITIVE_INFINITY;
  public double carriedBytes;
  double carriedAtS = Session.LONG_AGO;

  /** Where it stood among the lanes of the last report, and so where to look first. */
  int reportedPlace;

  /** As the last grant stated it. */
  public @Nullable Lane stated;

  LaneLease(PathAccount account) {
    this.account = account;
  }

  /** The rate that it should be granted. On an overbooked path, boosts make up the rest. */
  long baseBytesPerS() {
    return Math.ceilDiv(targetBytesPerS, account.stretch()) + trickleBytesPerS;
  }

  /** The part of its target that it has been granted, or can be boosted to. */
  public long reachBytesPerS() {
    return Math.min(targetBytesPerS, account.stretch() * grantedBytesPerS);
  }

  /** The highest rate that its source may be using. */
  long peakBytesPerS() {
    return Math.max(heldBytesPerS, heldBoostBytesPerS);
  }

  /** What it still holds of an allowance that has been lowered. */
  long excessAllowanceBytes() {
    return Math.max(0, heldAllowanceBytes - wantedAllowanceBytes);
  }

  void holdAllowance(long bytes) {
    for (LinkAccount link : account.links) {
      link.holdAllowance(bytes - heldAllowanceBytes);
    }
    heldAllowanceBytes = bytes;
  }

  /** Counts what it holds against these links from now on, in place of the last. */
  void moveTo(PathAccount next) {
    for (LinkAccount link : account.links) {
      link.holdAllowance(-heldAllowanceBytes);
      link.heldBytesPerS -= heldBytesPerS;
    }
    account = next;
    for (LinkAccount link : account.links) {
      link.holdAllowance(heldAllowanceBytes);
      link.heldBytesPerS += heldBytesPerS;
    }
  }

  /** The log's figure only has to be no less than what is held. */
  public long allowanceToLogBytes() {
    return heldAllowanceBytes == 0 ? 0 : Math.max(heldAllowanceBytes, foreseenAllowanceBytes);
  }

  /** Returns what takes back whatever has been raised by the time that it is run. */
  Runnable undoRaises(LeaderAttempt flight) {
    long granted = grantedBytesPerS;
    long held = heldBytesPerS;
    long grantedAllowance = grantedAllowanceBytes;
    long heldAllowance = heldAllowanceBytes;
    return () -> {
      grantedBytesPerS = Math.min(grantedBytesPerS, granted);
      grantedAllowanceBytes = Math.min(grantedAllowanceBytes, grantedAllowance);
      flight.lease.holdRate(this, held);
      holdAllowance(heldAllowance);
    };
  }

  /** At its target, or at what it still holds. */
  long mostBytesInASecond() {
    return Math.max(targetBytesPerS + trickleBytesPerS, peakBytesPerS())
        + Math.max(wantedAllowanceBytes, heldAllowanceBytes);
  }

  boolean holdsNothing() {
    return peakBytesPerS() == 0
        && exposure.bytes() == 0
        && heldAllowanceBytes == 0
        && loggedAllowanceBytes == 0
        && loggingAllowanceBytes == 0;
  }
}
