package waves.released.site;

/**
 * The site-wide limits of {@code site.yaml}.
 *
 * @param migrationShare the share of every link and rack uplink that migration may use
 * @param streamBytesPerS the fastest that one migration can go
 * @param maxDowntimeS for VMs that name none
 * @param maxThrottle from 0 to 1, for VMs that name none
 * @param compression whether the agents may compress streams
 * @param migrationCores for hosts that name none
 * @param maxFailedChecks how many guests may be unwell after their moves before a drain pauses
 */
public record Limits(
    double migrationShare,
    double rackUplinkBytesPerS,
    double streamBytesPerS,
    double maxDowntimeS,
    double maxThrottle,
    double maxSplitS,
    double vcpusPerCore,
    boolean allowStaging,
    boolean compression,
    double migrationCores,
    int maxFailedChecks) {
  public static final int USUAL_MAX_FAILED_CHECKS = 2;
  public static final double USUAL_MIGRATION_CORES = 4;

  /** The most that migration may put on one rack's uplink. */
  public double rackBudgetBytesPerS() {
    return migrationShare * rackUplinkBytesPerS;
  }
}
