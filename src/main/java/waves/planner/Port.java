package waves.planner;

/** A host's port or a rack's uplink, in a {@link Rehearsal}. */
final class Port {
  final double bytesPerS;
  final boolean rack;
  double usedBytesPerS;
  double bytes;

  /** Of the moves that have not ended. */
  double leftBytes;

  Port(double bytesPerS, boolean rack) {
    this.bytesPerS = bytesPerS;
    this.rack = rack;
  }

  double freeBytesPerS() {
    return bytesPerS - usedBytesPerS;
  }

  double leftS() {
    return leftBytes / bytesPerS;
  }
}
