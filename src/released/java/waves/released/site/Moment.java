package waves.released.site;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A time in an evacuation. Exactly one of the two parts is set.
 *
 * @param afterS seconds from the acknowledgement
 * @param atEpochMs a date and time
 */
public record Moment(@Nullable Double afterS, @Nullable Long atEpochMs) {
  public static Moment after(double seconds) {
    return new Moment(seconds, null);
  }

  public static Moment at(long epochMs) {
    return new Moment(null, epochMs);
  }

  /** When this is, in an evacuation acknowledged at the given time. */
  public long epochMs(long acknowledgedEpochMs) {
    return afterS != null
        ? acknowledgedEpochMs + Math.round(afterS * 1000)
        : requireNonNull(atEpochMs, "a moment needs a time");
  }

  /** As a cell of a table has it. */
  @Override
  public String toString() {
    return afterS != null ? Numbers.format(afterS) : Instant.ofEpochMilli(epochMs(0)).toString();
  }
}
