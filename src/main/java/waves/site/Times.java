package waves.site;

import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations and dates, as operators write them. */
public final class Times {
  private static final Pattern PART =
      Pattern.compile(
          "\\G\\s*(\\d+(?:\\.\\d+)?)\\s*(days?|d|hours?|h|minutes?|min|m|seconds?|sec|s)(?![a-z])");

  private Times() {}

  /** The seconds in a duration such as 6h, 90m or 1h30m. */
  public static double seconds(String text) {
    String lower = text.strip().toLowerCase(Locale.ROOT);
    Matcher part = PART.matcher(lower);
    double seconds = 0;
    int end = -1;
    while (part.find()) {
      int unit =
          switch (part.group(2).charAt(0)) {
            case 'd' -> 86_400;
            case 'h' -> 3_600;
            case 'm' -> 60;
            default -> 1;
          };
      seconds += Double.parseDouble(part.group(1)) * unit;
      end = part.end();
    }
    if (end != lower.length()) {
      throw new BadInput(Problems.quote(text) + " is not a duration such as 6h, 1h30m or 45s");
    }
    return seconds;
  }

  /** A duration for people, such as 4h05m, 12m30s or 45s. {@link #seconds} reads it back. */
  public static String words(double seconds) {
    long whole = Math.round(seconds);
    if (whole < 60) {
      return whole + "s";
    }
    long minutes = Math.round(seconds / 60);
    return whole < 3600
        ? "%dm%02ds".formatted(whole / 60, whole % 60)
        : "%dh%02dm".formatted(minutes / 60, minutes % 60);
  }

  /** An ISO date and time. One that names no offset is in this machine's time zone. */
  public static long epochMs(String text) {
    String iso =
        text.strip()
            .replaceFirst("(?<=\\d) (?=\\d)", "T")
            .replace(" ", "")
            .replaceFirst("(?<=:[\\d.]{2,12}[+-]\\d\\d)(?=\\d\\d$)", ":");
    var format = DateTimeFormatter.ISO_DATE_TIME.withZone(ZoneId.systemDefault());
    try {
      return ZonedDateTime.parse(iso, format).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new BadInput(
          Problems.quote(text) + " is not a date and time such as 2030-01-31T06:00+01:00", e);
    }
  }
}
