package waves.planner;

/** A host's port or a rack's uplink, in a {@link Rehearsal} or while rate is handed out. */
public class Port {
  public double bytesPerS;
  public double usedBytesPerS;

  /** All that it has yet to carry. */
  public double leftBytes;

  final boolean rack;

  /** All that it carries in a rehearsal. */
  double bytes;

  public Port(double bytesPerS, boolean rack) {
    this.bytesPerS = bytesPerS;
    this.rack = rack;
  }

  public final double freeBytesPerS() {
    return bytesPerS - usedBytesPerS;
  }

  public final double leftS() {
    return leftBytes / bytesPerS;
  }
}
