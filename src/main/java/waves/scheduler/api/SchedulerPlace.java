package waves.scheduler.api;

import static waves.site.Problems.quote;

import org.jspecify.annotations.Nullable;

/**
 * Where a scheduler's machine stands. What is not known is null.
 *
 * @param host the host of the inventory whose machine it shares
 */
public record SchedulerPlace(
    String id, @Nullable String hall, @Nullable String rack, @Nullable String host) {

  /** Its id, with the narrowest place that is known. */
  public String words() {
    if (host != null && rack != null) {
      return "%s on host %s in rack %s".formatted(quote(id), quote(host), quote(rack));
    } else if (rack != null) {
      return "%s in rack %s".formatted(quote(id), quote(rack));
    }
    return hall == null ? quote(id) : "%s in hall %s".formatted(quote(id), quote(hall));
  }
}
