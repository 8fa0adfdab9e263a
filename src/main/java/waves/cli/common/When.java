package waves.cli.common;

import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.stream.Stream;
import waves.site.Times;

/** Times of day, as an operator types and reads them, in this machine's time zone. */
public final class When {
  public static final String FORMS = "now, +90m, 06:00 (the next), or 2030-01-31T06:00+01:00.";

  private static final long NEAR_MS = 12 * 3_600_000L;
  private static final DateTimeFormatter NEAR =
      DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT);
  private static final DateTimeFormatter FAR =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss", Locale.ROOT);

  private When() {}

  public static long epochMs(String text) {
    return epochMs(text, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  static long epochMs(String text, ZonedDateTime now) {
    if (text.equalsIgnoreCase("now")) {
      return now.toInstant().toEpochMilli();
    } else if (text.startsWith("+")) {
      return Math.round(now.toInstant().toEpochMilli() + Times.seconds(text.substring(1)) * 1000);
    } else if (text.matches("([01]?\\d|2[0-3]):[0-5]\\d")) {
      LocalTime time = LocalTime.parse(text, DateTimeFormatter.ofPattern("H:mm", Locale.ROOT));
      // When the clocks go back, a time comes twice.
      return Stream.of(0, 1)
          .map(days -> now.toLocalDate().plusDays(days).atTime(time).atZone(now.getZone()))
          .flatMap(first -> Stream.of(first, first.withLaterOffsetAtOverlap()))
          .filter(now::isBefore)
          .findFirst()
          .orElseThrow()
          .toInstant()
          .toEpochMilli();
    }
    return Times.epochMs(text);
  }

  /** With the date only where it could be in doubt. */
  public static String words(long epochMs, long nowEpochMs) {
    DateTimeFormatter format = Math.abs(epochMs - nowEpochMs) < NEAR_MS ? NEAR : FAR;
    return format.format(Instant.ofEpochMilli(epochMs).atZone(ZoneId.systemDefault()));
  }
}
