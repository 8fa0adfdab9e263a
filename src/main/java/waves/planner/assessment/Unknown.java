package waves.planner.assessment;

import com.google.common.collect.Iterables;
import java.util.Collection;

/**
 * Something that a plan's answer depends on, and that is not known.
 *
 * @param reason what is not known, and how the operator can find out
 */
public record Unknown(Kind kind, String reason) {
  /** What is not known. */
  public enum Kind {
    /** Whether hosts that the evacuation needs are up: their agents have stopped answering. */
    SILENT_HOSTS,
    /** The same for hosts whose agents have never connected. */
    UNJOINED_HOSTS,
    /** How fast guests write their memory, where heavy writes would miss the deadline. */
    UNMEASURED_MEMORY,
    /** How fast guests write the disks that have to move with them. */
    UNMEASURED_DISKS,
    /** Whether a window or the deadline is kept, since the forecast can be off by its slack. */
    NARROW_SLACK,
    /** Whether any placement holds every VM: none was found, and the search was cut short. */
    SEARCH_CUT_SHORT
  }

  /**
   * Whether {@code evacuate} refuses to start because of this. A new cluster has not yet heard its
   * agents or sampled its guests, and does both during the evacuation, so those gaps only get a
   * note.
   */
  public boolean stopsEvacuate() {
    return switch (kind) {
      case SILENT_HOSTS, NARROW_SLACK, SEARCH_CUT_SHORT -> true;
      case UNJOINED_HOSTS, UNMEASURED_MEMORY, UNMEASURED_DISKS -> false;
    };
  }

  /** The first few names, and how many more there are. */
  static String some(Collection<String> names) {
    int mostNamed = 3;
    String first = String.join(", ", Iterables.limit(names, mostNamed));
    return names.size() > mostNamed
        ? "%s and %,d more".formatted(first, names.size() - mostNamed)
        : first;
  }
}
