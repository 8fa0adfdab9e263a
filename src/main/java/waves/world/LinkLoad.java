package waves.world;

/**
 * The state of a link.
 *
 * @param bytesPerS its capacity, 0 while it is down
 * @param tenantBytesPerS all that flows in each direction, but migration and chatter
 */
public record LinkLoad(double bytesPerS, double tenantBytesPerS) {

  /** What migration may use, given the chatter on this link. */
  public double roomBytesPerS(double migrationShare, double chatterBytesPerS) {
    return Math.clamp(
        bytesPerS - tenantBytesPerS - chatterBytesPerS, 0, migrationShare * bytesPerS);
  }
}
