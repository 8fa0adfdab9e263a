package waves.site;

import org.jspecify.annotations.Nullable;

/**
 * What the operator says about compressing one VM's memory.
 *
 * @param packed a guess at the share of the bytes that compressing leaves
 */
public record CompressionPolicy(boolean allowed, @Nullable Double packed) {
  public static final CompressionPolicy UNSTATED = new CompressionPolicy(true, null);

  /** For a VM that has no row in the present files, so that nothing says it may be compressed. */
  public CompressionPolicy withoutRow() {
    return new CompressionPolicy(false, packed);
  }
}
