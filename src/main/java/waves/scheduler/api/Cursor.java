package waves.scheduler.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.site.BadInput;

/**
 * A place in a cluster's events. A restored cluster skips the indexes that it may have lost, so an
 * index alone names one history of one cluster. A new cluster counts from 1 again.
 *
 * @param cluster null where a reader gave only an index
 */
public record Cursor(@Nullable String cluster, long index) {
  private static final Pattern FORM = Pattern.compile("(?:([0-9a-z]+)-)?([0-9]{1,18})");

  /** Reads what {@link #toString} wrote. */
  public static Cursor parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new BadInput("`after` must be the cursor or the index of an event, or 0.");
    }
    return new Cursor(parts.group(1), Long.parseLong(parts.group(2)));
  }

  /** Another place in the same cluster's events. */
  public Cursor at(long other) {
    return new Cursor(cluster, other);
  }

  @Override
  public String toString() {
    return cluster == null ? Long.toString(index) : cluster + "-" + index;
  }
}
