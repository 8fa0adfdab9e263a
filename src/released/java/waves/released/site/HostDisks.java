package waves.released.site;

import org.jspecify.annotations.Nullable;

/**
 * What a site says of a host's local disks. A figure that it leaves out limits nothing.
 *
 * @param bytes the space for guests' disks
 * @param bytesPerS the most that migration may read from them, or write to them
 */
public record HostDisks(@Nullable Long bytes, @Nullable Double bytesPerS) {
  public static final HostDisks UNSTATED = new HostDisks(null, null);

  /** Infinite where the site does not say. */
  public double spaceBytes() {
    return bytes == null ? Double.POSITIVE_INFINITY : (double) bytes;
  }
}
