package waves.released.site;

import org.jspecify.annotations.Nullable;

/**
 * What the operator says about compressing one VM's memory.
 *
 * @param packed a guess at the share of the bytes that compressing leaves
 * @param onDisk a guess at the share that equals blocks of its disks
 * @param packedRest a guess at the share that compressing leaves of the other bytes
 */
public record CompressionPolicy(
    boolean allowed,
    @Nullable Double packed,
    @Nullable Double onDisk,
    @Nullable Double packedRest) {

  public CompressionPolicy(boolean allowed, @Nullable Double packed) {
    this(allowed, packed, null, null);
  }

  CompressionPolicy allowing(boolean wanted) {
    return new CompressionPolicy(wanted, packed, onDisk, packedRest);
  }

  /** For a VM that has no row in the present files, so that nothing says it may be compressed. */
  public CompressionPolicy withoutRow() {
    return allowing(false);
  }
}
