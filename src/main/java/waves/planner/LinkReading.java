package waves.planner;

import org.jspecify.annotations.Nullable;

/**
 * What a link's counters say, in the migration's direction.
 *
 * @param capacityBytesPerS 0 for a link that is down
 * @param totalBytesPerS all that it carried
 * @param migrationBytesPerS migration's part, where the switch counts it apart
 * @param spanS the time over which the rates are averaged
 * @param ageS how long ago that time ended
 */
public record LinkReading(
    String link,
    double capacityBytesPerS,
    double totalBytesPerS,
    @Nullable Double migrationBytesPerS,
    double spanS,
    double ageS) {

  /** The same counts, with each rate so many times as high. */
  public LinkReading scaled(double factor) {
    Double migration = migrationBytesPerS == null ? null : factor * migrationBytesPerS;
    return new LinkReading(
        link, capacityBytesPerS, factor * totalBytesPerS, migration, spanS, ageS);
  }
}
