package waves.planner;

import org.jspecify.annotations.Nullable;
import waves.site.Units;
import waves.site.Vm;

/**
 * How a guest's memory compresses.
 *
 * @param packed the share of its bytes that is left
 * @param coreBytesPerS the memory that one core compresses in a second
 */
public record Compression(double packed, double coreBytesPerS) {
  /** Memory that does not compress, which a compressor passes over quickly. */
  public static final Compression NONE = new Compression(1, 1.5e9);

  /** Memory that is sent as it is, and takes no core. */
  public static final Compression RAW = new Compression(1, Double.POSITIVE_INFINITY);

  /** A core decompresses this many times as fast as it compresses. */
  static final double UNPACK_SPEEDUP = 4;

  /** Memory that leaves more than this share is not worth a core. */
  private static final double MOST_PACKED = 0.99;

  private static final double ALIKE = 0.005;

  /** zstd's speed on ordinary memory, for a guest whose share is stated and not measured. */
  private static final double USUAL_CORE_BYTES_PER_S = 250 * Units.MB;

  /** What may be counted on: the measurement, else the operator's figure, else nothing. */
  public static Compression of(Vm vm, @Nullable Compression measured) {
    Double stated = vm.compression().packed();
    Compression known =
        measured != null
            ? measured
            : stated == null ? RAW : new Compression(stated, USUAL_CORE_BYTES_PER_S);
    return vm.compression().allowed() && known.pays() ? known : RAW;
  }

  /** Whether a lease that was sized for the other would do. */
  public boolean isCloseTo(Compression other) {
    return equals(other)
        || (Math.abs(packed / other.packed - 1) < ALIKE
            && Math.abs(coreBytesPerS / other.coreBytesPerS - 1) < ALIKE);
  }

  public boolean pays() {
    return packed <= MOST_PACKED;
  }

  boolean isRaw() {
    return equals(RAW);
  }
}
