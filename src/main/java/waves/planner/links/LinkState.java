package waves.planner.links;

import waves.site.Link;

/**
 * A link as last measured, in the migration's direction.
 *
 * @param capacityBytesPerS 0 for a link that is down
 * @param tenantBytesPerS all that is neither migration nor chatter
 * @param blind it has no counters, or only stale ones
 */
public record LinkState(double capacityBytesPerS, double tenantBytesPerS, boolean blind) {
  /** What is left of the last known room, or of the budget, without counters. */
  private static final double BLIND_SHARE = 0.5;

  /** Counters are stale this long after the next reading was due. */
  private static final double STALE_S = 2;

  /** By fresh counters. */
  public LinkState(double capacityBytesPerS, double tenantBytesPerS) {
    this(capacityBytesPerS, tenantBytesPerS, false);
  }

  /** By one reading of a link that carries no migration. */
  public static LinkState of(LinkReading reading, double sinceS) {
    double others = Math.min(reading.totalBytesPerS(), reading.capacityBytesPerS());
    return new LinkState(
        reading.capacityBytesPerS(),
        others,
        reading.partial() || isStale(reading.spanS(), reading.ageS() + sinceS));
  }

  /** Whether rates over such a span are too old to be trusted. */
  public static boolean isStale(double spanS, double ageS) {
    return ageS > spanS + STALE_S;
  }

  /** A link that has never been counted. */
  public static LinkState uncounted(Link link) {
    return new LinkState(link.bytesPerS(), 0, true);
  }

  /**
   * What migration may put on the link. Plans and the night both take it from here.
   *
   * @param share the site's share of a link, which a higher budget overrides
   */
  public double roomBytesPerS(
      Link link, double share, double budgetBytesPerS, double chatterBytesPerS) {
    double most = Math.max(share, budgetBytesPerS / link.bytesPerS()) * capacityBytesPerS;
    double free = capacityBytesPerS - tenantBytesPerS - chatterBytesPerS;
    return (blind ? BLIND_SHARE : 1) * Math.clamp(free, 0, Math.min(budgetBytesPerS, most));
  }
}
