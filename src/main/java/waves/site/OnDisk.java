package waves.site;

/**
 * The part of a guest's memory that equals blocks of its own disks, and can cross as references.
 *
 * @param share of its bytes
 * @param packedRest the share that compression leaves of the others
 * @param hashBytesPerS the memory that one core hashes in a second
 */
public record OnDisk(double share, double packedRest, double hashBytesPerS) {
  /** SHA-256's speed, where nothing has been measured. */
  public static final double USUAL_HASH_BYTES_PER_S = 1500 * Units.MB;

  /** A reference's size on the wire, as a share of its page. */
  private static final double REFERENCE_COST = 0.006;

  public OnDisk(double share, double packedRest) {
    this(share, packedRest, USUAL_HASH_BYTES_PER_S);
  }

  /** The share of the memory's bytes that crosses. */
  public double sentShare() {
    return share * REFERENCE_COST + (1 - share) * packedRest;
  }

  /** The memory that one core hashes and compresses in a second, given its speed of compressing. */
  public double coreBytesPerS(double compressedBytesPerS) {
    return 1 / (1 / hashBytesPerS + (1 - share) / compressedBytesPerS);
  }

  /**
   * The mean figures where only a part of the memory is looked up.
   *
   * @param packed the share that compression leaves of the other part
   */
  public OnDisk inPart(double part, double packed) {
    if (part >= 1) {
      return this;
    }
    double left = part * (1 - share) * packedRest + (1 - part) * packed;
    return new OnDisk(part * share, left / (1 - part * share), hashBytesPerS / part);
  }
}
