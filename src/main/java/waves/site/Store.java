package waves.site;

import java.util.List;

/**
 * Shared storage, which serves the disks of the VMs that name it.
 *
 * @param racks those of its hall that it stands in, or none if it may stand in any
 * @param bytesPerS the most that migration may read from it and write to it together, or 0 where
 *     the site does not say
 * @param movesTo the store that takes its disks when it must lose power, or empty
 */
public record Store(
    String name, String hall, List<String> racks, double bytesPerS, String movesTo) {
  /** Stands among a disk's servers for machines that its name and its host do not reveal. */
  public static final String ANYWHERE = "*";

  /** Whether it may go down when this rack loses power. */
  public boolean standsIn(String otherHall, String rack) {
    return hall.equals(otherHall) && (racks.isEmpty() || racks.contains(rack));
  }
}
