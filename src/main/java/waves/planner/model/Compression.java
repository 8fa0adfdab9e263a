package waves.planner.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.site.OnDisk;
import waves.site.Units;
import waves.site.Vm;

/**
 * How a guest's memory compresses.
 *
 * @param packed the share of its bytes that is left
 * @param coreBytesPerS the memory that one core compresses in a second
 * @param onDisk null unless its disks have an index in which the memory was looked up
 */
public record Compression(double packed, double coreBytesPerS, @Nullable OnDisk onDisk) {
  /** Memory that does not compress, which a compressor passes over quickly. */
  public static final Compression NONE = new Compression(1, 1.5e9);

  /** Memory that is sent as it is, and takes no core. */
  public static final Compression RAW = new Compression(1, Double.POSITIVE_INFINITY);

  /** A core decompresses this many times as fast as it compresses. */
  public static final double UNPACK_SPEEDUP = 4;

  /** Memory that leaves more than this share is not worth a core. */
  private static final double MOST_PACKED = 0.99;

  private static final double ALIKE = 0.005;

  /** zstd's speed on ordinary memory, for a guest whose share is stated and not measured. */
  public static final double USUAL_CORE_BYTES_PER_S = 250 * Units.MB;

  public Compression(double packed, double coreBytesPerS) {
    this(packed, coreBytesPerS, null);
  }

  public Compression with(@Nullable OnDisk other) {
    return new Compression(packed, coreBytesPerS, other);
  }

  /** What may be counted on: the measurement, else the operator's figure, else nothing. */
  public static Compression of(Vm vm, @Nullable Compression measured) {
    Compression known = known(vm, measured);
    return vm.compression().allowed() && !vm.isShutOff() && known.pays() ? known : RAW;
  }

  public static Compression known(Vm vm, @Nullable Compression measured) {
    return measured != null
        ? measured
        : new Compression(
            Objects.requireNonNullElse(vm.compression().packed(), 1.0), USUAL_CORE_BYTES_PER_S);
  }

  /** Whether a lease that was sized for the other would do. */
  public boolean isCloseTo(Compression other) {
    return equals(other)
        || (Math.abs(packed / other.packed - 1) < ALIKE
            && Math.abs(coreBytesPerS / other.coreBytesPerS - 1) < ALIKE
            && Math.abs(firstRoundShare() / other.firstRoundShare() - 1) < ALIKE);
  }

  /** The share of round one that crosses, with references if there is an index. */
  public double firstRoundShare() {
    return onDisk == null ? packed : onDisk.sentShare();
  }

  /** The bytes that references spare the links for each byte that the destination reads. */
  public double gainPerRead() {
    double plain = Math.min(1, packed);
    return onDisk == null || onDisk.share() == 0 || onDisk.sentShare() > MOST_PACKED * plain
        ? 0
        : (plain - onDisk.sentShare()) / onDisk.share();
  }

  public boolean pays() {
    return shrinks() || gainPerRead() > 0;
  }

  public boolean shrinks() {
    return packed <= MOST_PACKED;
  }
}
