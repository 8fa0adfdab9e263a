package waves.site;

import com.google.common.primitives.Doubles;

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

  public static final int MOST_SIDE_CHANNELS = 8;

  /** What a stream carries on its hypervisor's one channel, on any recent cores. */
  private static final double ONE_CHANNEL_BYTES_PER_S = 12 * Units.GBPS;

  /** More channels with less each would take more CPU, and wait more for each other. */
  private static final double SIDE_CHANNEL_BYTES_PER_S = 10 * Units.GBPS;

  /** A migration may outlast a shortage of room, and its memory may compress. */
  private static final double ROOM_GROWTH = 4;

  /**
   * What one thread carries from the hypervisor's socket to the link's, or back, on slow virtual
   * cores and with some time to spare.
   */
  public static final double THREAD_BYTES_PER_S = 6 * Units.GBPS;

  /** With compression on, for a hall whose guests are made up. */
  public Limits(
      double migrationShare,
      double rackUplinkBytesPerS,
      double streamBytesPerS,
      double maxDowntimeS,
      double maxThrottle,
      double maxSplitS,
      double vcpusPerCore,
      boolean allowStaging) {
    this(
        migrationShare,
        rackUplinkBytesPerS,
        streamBytesPerS,
        maxDowntimeS,
        maxThrottle,
        maxSplitS,
        vcpusPerCore,
        allowStaging,
        true,
        USUAL_MIGRATION_CORES,
        USUAL_MAX_FAILED_CHECKS);
  }

  /** The limits that a site starts from, unless its files say otherwise. Compression is off. */
  public static Limits usual(double rackUplinkBytesPerS) {
    return new Limits(0.7, rackUplinkBytesPerS, 10 * Units.GBPS, 0.3, 0.99, 600, 4, false)
        .withCompression(false);
  }

  public Limits withStaging() {
    return with(streamBytesPerS, maxSplitS, true, compression);
  }

  public Limits withMaxSplit(double seconds) {
    return with(streamBytesPerS, seconds, allowStaging, compression);
  }

  public Limits withCompression(boolean allowed) {
    return with(streamBytesPerS, maxSplitS, allowStaging, allowed);
  }

  public Limits withStream(double bytesPerS) {
    return with(bytesPerS, maxSplitS, allowStaging, compression);
  }

  public Limits withStreamAtMost(double bytesPerS) {
    return bytesPerS < streamBytesPerS ? withStream(bytesPerS) : this;
  }

  private Limits with(double stream, double splitS, boolean staging, boolean compressing) {
    return new Limits(
        migrationShare,
        rackUplinkBytesPerS,
        stream,
        maxDowntimeS,
        maxThrottle,
        splitS,
        vcpusPerCore,
        staging,
        compressing,
        migrationCores,
        maxFailedChecks);
  }

  /** The most that migration may put on one rack's uplink. */
  public double rackBudgetBytesPerS() {
    return migrationShare * rackUplinkBytesPerS;
  }

  /**
   * How many channels beside its main one a migration needs to reach {@code stream_gbps}, between
   * hosts whose slower port has this rate, and over links with this much room. The hypervisor does
   * not count what its channels hold as left to send, so on slow links they overrun the pause.
   */
  public int sideChannels(double portBytesPerS, double roomBytesPerS) {
    double bytesPerS = Doubles.min(streamBytesPerS, portBytesPerS, ROOM_GROWTH * roomBytesPerS);
    return bytesPerS <= ONE_CHANNEL_BYTES_PER_S
        ? 0
        : (int) Math.min(Math.ceil(bytesPerS / SIDE_CHANNEL_BYTES_PER_S), MOST_SIDE_CHANNELS);
  }
}
