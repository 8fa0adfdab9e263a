package waves.released.site;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * Shared storage, which serves the disks of the VMs that name it.
 *
 * @param racks those of its hall that it stands in, or none if it may stand in any
 * @param bytesPerS the most that migration may read from it and write to it together, or 0 where
 *     the site does not say
 * @param movesTo the store that takes its disks when it must lose power, or empty
 * @param ownRacks those of its racks that hold no host
 * @param addresses at which guests reach it
 */
public record Store(
    String name,
    String hall,
    List<String> racks,
    double bytesPerS,
    String movesTo,
    List<String> ownRacks,
    List<String> addresses) {

  public Store {
    ownRacks = requireNonNullElse(ownRacks, List.of());
    addresses = requireNonNullElse(addresses, List.of());
  }

  /** Whether it may go down when this rack loses power. */
  public boolean standsIn(String otherHall, String rack) {
    return hall.equals(otherHall) && (racks.isEmpty() || racks.contains(rack));
  }
}
