package waves.scheduler.counters;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import waves.planner.links.LinkReading;

/** Somewhere to read links' counters. One thread uses it. */
public interface CounterSource {
  String SPEED = "waves_link_speed_bits_per_second";
  String OCTETS = "waves_link_octets_total";
  String MIGRATION_OCTETS = "waves_link_migration_octets_total";
  String IN_OCTETS = "waves_link_in_octets_total";
  String IN_MIGRATION_OCTETS = "waves_link_in_migration_octets_total";
  String LINK_LABEL = "link";

  /**
   * The latest rates, each with its age now. A link with too few samples yet is left out.
   *
   * @param waited how long the caller meant to sleep since its last read
   */
  List<LinkReading> read(Duration waited) throws IOException, InterruptedException;

  /** The wait between two reads. */
  Duration period();
}
