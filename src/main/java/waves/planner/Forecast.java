package waves.planner;

import java.util.List;
import java.util.Map;
import waves.site.HallPair;

/**
 * How the rest of the night goes, for the VMs that can move.
 *
 * @param timeS to the last switchover; infinite while the links have no room
 * @param floorS to carry all moving memory once, in the links' present room
 * @param bytes of memory, resent pages included
 * @param wireBytes what the links carry for that
 * @param uncompressedBytes what more cores would spare them
 * @param chokedS how much of the time chatter leaves migration no room
 * @param doubtS how much longer the night may take, though every input is right
 * @param bounds the longest first
 */
public record Forecast(
    double timeS,
    double floorS,
    double bytes,
    double wireBytes,
    double uncompressedBytes,
    double chatterBytes,
    double peakChatterBytesPerS,
    double chokedS,
    double doubtS,
    List<Bound> bounds,
    List<Spell> spells,
    SeedForecast seeding) {
  /**
   * The same night, for moves of which the last ends then. What takes longer does not bind them.
   */
  Forecast until(double endS) {
    return Double.isInfinite(timeS)
        ? this
        : new Forecast(
            endS,
            floorS,
            bytes,
            wireBytes,
            uncompressedBytes,
            chatterBytes,
            peakChatterBytesPerS,
            chokedS,
            Math.min(doubtS, endS),
            bounds.stream().filter(bound -> bound.timeS() <= endS).toList(),
            spells,
            seeding);
  }

  /** The night with these disks, which then takes so long, or perhaps {@code idleS} more. */
  Forecast with(SeedForecast disks, double longerS, double idleS, List<Bound> others) {
    double moreDoubtS =
        Double.isFinite(longerS)
            ? Rehearsal.flowDoubtS(longerS) - Rehearsal.flowDoubtS(timeS) + idleS
            : 0;
    return new Forecast(
        longerS,
        floorS,
        bytes,
        wireBytes,
        uncompressedBytes,
        chatterBytes,
        peakChatterBytesPerS,
        chokedS,
        doubtS + moreDoubtS,
        others,
        spells,
        disks);
  }

  /** The least deadline that the night can be counted on to keep. */
  public double neededS() {
    return timeS + doubtS;
  }

  /**
   * From the spell before until this time: the share of the links' room in use, and what migration
   * and chatter send between each two halls.
   */
  public record Spell(
      double untilS,
      double usedShare,
      Map<HallPair, Double> migration,
      Map<HallPair, Double> chatter) {
    Spell delayed(double byS) {
      return new Spell(untilS + byS, usedShare, migration, chatter);
    }
  }

  /** The time that the busiest thing of one kind needs for its own share of the bytes. */
  public record Bound(Kind kind, String name, double bytes, double timeS) {}

  /** What can hold up an evacuation. */
  public enum Kind {
    LINKS,
    RACK,
    HOST,
    GUEST,
    /** Whatever but the links holds up the seeding of disks. Its name says what it is. */
    DISKS,
    /** The last to open. */
    WINDOW
  }
}
