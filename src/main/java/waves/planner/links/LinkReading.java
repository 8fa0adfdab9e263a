package waves.planner.links;

import org.jspecify.annotations.Nullable;

/**
 * What a link's counters say of one direction. The same span may be given again, with a greater
 * age.
 *
 * @param capacityBytesPerS 0 for a link that is down
 * @param totalBytesPerS all that it carried
 * @param migrationBytesPerS migration's part, where the switch counts it apart
 * @param spanS the time over which the rates are averaged; 0 in a {@link #pending} reading
 * @param ageS how long ago that time ended
 * @param errorShare the rates may be off by this share, as the length of the span is in doubt
 * @param inward they count what goes into the hall being emptied, and not what leaves it
 */
public record LinkReading(
    String link,
    double capacityBytesPerS,
    double totalBytesPerS,
    @Nullable Double migrationBytesPerS,
    double spanS,
    double ageS,
    double errorShare,
    Kind kind,
    boolean inward) {

  /** How far the rates can be taken for the link's. */
  public enum Kind {
    WHOLE,
    /** It lacks a port, so the link carried at least this. */
    PARTIAL,
    /** Its counters have never counted anything but migration. */
    UNSHARED
  }

  /** Of all the link's ports, on the way out. */
  public LinkReading(
      String link,
      double capacityBytesPerS,
      double totalBytesPerS,
      @Nullable Double migrationBytesPerS,
      double spanS,
      double ageS,
      double errorShare) {
    this(
        link,
        capacityBytesPerS,
        totalBytesPerS,
        migrationBytesPerS,
        spanS,
        ageS,
        errorShare,
        Kind.WHOLE,
        false);
  }

  /** Over a span whose length is known. */
  public LinkReading(
      String link,
      double capacityBytesPerS,
      double totalBytesPerS,
      @Nullable Double migrationBytesPerS,
      double spanS,
      double ageS) {
    this(link, capacityBytesPerS, totalBytesPerS, migrationBytesPerS, spanS, ageS, 0);
  }

  /** The counters answer, but have not yet changed often enough to give a rate. */
  public static LinkReading pending(String link, double capacityBytesPerS) {
    return new LinkReading(link, capacityBytesPerS, 0, null, 0, 0);
  }

  public boolean partial() {
    return kind == Kind.PARTIAL;
  }

  public boolean isPending() {
    return spanS == 0;
  }

  public LinkReading as(Kind next) {
    return new LinkReading(
        link,
        capacityBytesPerS,
        totalBytesPerS,
        migrationBytesPerS,
        spanS,
        ageS,
        errorShare,
        next,
        inward);
  }

  /** The same counts, taken as those of the way in. */
  public LinkReading ofWayIn() {
    return new LinkReading(
        link,
        capacityBytesPerS,
        totalBytesPerS,
        migrationBytesPerS,
        spanS,
        ageS,
        errorShare,
        kind,
        true);
  }

  /** The same counts, with each rate so many times as high. */
  public LinkReading scaled(double factor) {
    Double migration = migrationBytesPerS == null ? null : factor * migrationBytesPerS;
    return new LinkReading(
        link,
        capacityBytesPerS,
        factor * totalBytesPerS,
        migration,
        spanS,
        ageS,
        errorShare,
        kind,
        inward);
  }
}
