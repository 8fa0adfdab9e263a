package waves.released.site;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which hall to empty, and by when. Exactly one of the two deadlines is set.
 *
 * @param targets the halls that its VMs may go to
 * @param withinS seconds from the acknowledgement
 * @param byEpochMs a date and time
 */
public record Evacuation(
    String from, List<String> targets, @Nullable Double withinS, @Nullable Long byEpochMs) {

  /** That of a site which describes none. It names no hall, and so moves no VM. */
  public static final Evacuation NONE = new Evacuation("", List.of(), null, 0L);

  /** Into one hall. */
  public Evacuation(String from, String to, @Nullable Double withinS, @Nullable Long byEpochMs) {
    this(from, List.of(to), withinS, byEpochMs);
  }

  /** The first of its targets. */
  public String to() {
    return targets.isEmpty() ? "" : targets.getFirst();
  }

  /** The deadline of an evacuation acknowledged at the given time. */
  public long deadlineEpochMs(long acknowledgedEpochMs) {
    if (withinS != null) {
      return acknowledgedEpochMs + Math.round(withinS * 1000);
    }
    return java.util.Objects.requireNonNull(byEpochMs, "an evacuation needs a deadline");
  }
}
