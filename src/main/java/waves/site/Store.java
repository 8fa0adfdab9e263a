package waves.site;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
  /** Stands among a disk's servers for machines that its name and its host do not reveal. */
  public static final String ANYWHERE = "*";

  /** Stands among them for whatever is behind a local server that its agent cannot follow. */
  public static final String BEHIND_LOCAL = "?";

  /** Begins the address of a Fibre Channel target, before the 16 digits of its node's name. */
  public static final String FIBRE_CHANNEL = "fc-";

  /** Begins the name of a Ceph cluster among a disk's servers, before its fsid. */
  public static final String CEPH = "ceph-";

  /** The hall of a store that stands in none of the site's. */
  public static final String ELSEWHERE = "elsewhere";

  public Store {
    ownRacks = requireNonNullElse(ownRacks, List.of());
    addresses = requireNonNullElse(addresses, List.of());
  }

  public Store(String name, String hall, List<String> racks, double bytesPerS, String movesTo) {
    this(name, hall, racks, bytesPerS, movesTo, List.of(), List.of());
  }

  /** Whether it may go down when this rack loses power. */
  public boolean standsIn(String otherHall, String rack) {
    return hall.equals(otherHall) && (racks.isEmpty() || racks.contains(rack));
  }

  /** Its racks that neither hold a host nor are said to be its own. Each may be a slip. */
  public Stream<String> unmatchedRacks(Predicate<String> holdsHost) {
    return racks.stream().filter(rack -> !ownRacks.contains(rack) && !holdsHost.test(rack));
  }
}
