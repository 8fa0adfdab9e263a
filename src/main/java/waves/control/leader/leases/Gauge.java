package waves.control.leader.leases;

/** A limit on the rates that may be in use at once: of a link, a host, a rack or a stream. */
class Gauge {
  long limitBytesPerS;

  /** The most that agents may be sending, by every grant not yet released or expired. */
  public long heldBytesPerS;

  final Gauge limitTo(double bytesPerS) {
    limitBytesPerS = (long) bytesPerS;
    return this;
  }

  final long spareBytesPerS() {
    return limitBytesPerS - heldBytesPerS;
  }
}
