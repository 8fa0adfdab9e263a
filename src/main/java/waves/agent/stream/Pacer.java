package waves.agent.stream;

/**
 * A lane's token bucket. It starts empty, fills only while the lease is live, and keeps tokens plus
 * unacknowledged bytes within the allowance. So whenever the bytes land, those that land in any
 * interval are at most the allowance plus what the leases gave in that interval.
 */
final class Pacer {
  private Lease lease = Lease.NONE;
  private double filledAtS = Double.NEGATIVE_INFINITY;
  private double tokens;
  private double givenBytes;
  private double spentBytes;
  private double settledBytes;

  /** Returns whether that does more than prolong a live lease. */
  boolean renew(Lease next, double nowS) {
    boolean prolongs =
        live(nowS)
            && next.bytesPerS() == lease.bytesPerS()
            && next.allowanceBytes() == lease.allowanceBytes();
    fill(nowS);
    lease = next;
    fill(nowS);
    return !prolongs;
  }

  double bytesPerS() {
    return lease.bytesPerS();
  }

  double allowanceBytes() {
    return lease.allowanceBytes();
  }

  boolean live(double nowS) {
    return nowS < lease.untilS();
  }

  /** What may be spent now. */
  double tokens(double nowS) {
    fill(nowS);
    return live(nowS) ? tokens : 0;
  }

  /** How long until these bytes may be spent: infinite if that takes a lease or an ack. */
  double waitS(double bytes, double nowS) {
    if (tokens(nowS) >= bytes && live(nowS)) {
      return 0;
    }
    return live(nowS) && bytes <= headroom()
        ? (bytes - tokens) / lease.bytesPerS()
        : Double.POSITIVE_INFINITY;
  }

  void spend(double bytes) {
    if (bytes > tokens) {
      throw new IllegalStateException("spending " + bytes + " of " + tokens + " tokens");
    }
    tokens -= bytes;
    spentBytes += bytes;
  }

  /** All that its leases have given, whether or not the bucket had room for it. */
  double givenBytes() {
    return givenBytes;
  }

  /** All that was ever spent. */
  double spentBytes() {
    return spentBytes;
  }

  /** This much more of what was spent has arrived, or never will. */
  void settle(double bytes, double nowS) {
    fill(nowS);
    settledBytes += bytes;
  }

  /** The allowance, or what is unacknowledged where a lease has cut the allowance below that. */
  double heldBytes() {
    return Math.max(lease.allowanceBytes(), spentBytes - settledBytes);
  }

  /** The most tokens that the bucket can hold until more is acknowledged. */
  private double headroom() {
    return Math.max(0, lease.allowanceBytes() - (spentBytes - settledBytes));
  }

  private void fill(double nowS) {
    double liveS = Math.min(nowS, lease.untilS()) - filledAtS;
    if (liveS > 0) {
      tokens += liveS * lease.bytesPerS();
      givenBytes += liveS * lease.bytesPerS();
    }
    tokens = Math.min(tokens, headroom());
    filledAtS = Math.max(filledAtS, nowS);
  }
}
