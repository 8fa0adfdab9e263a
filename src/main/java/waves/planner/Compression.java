package waves.planner;

/**
 * How a guest's memory compresses.
 *
 * @param packed the share of its bytes that is left
 * @param coreBytesPerS the memory that one core compresses in a second
 */
public record Compression(double packed, double coreBytesPerS) {
  /** Memory that does not compress, which a compressor passes over quickly. */
  public static final Compression NONE = new Compression(1, 1.5e9);
}
