package waves.scheduler.logging;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One line an event, as {@code event=name key="value"}. Text is escaped as in JSON. */
public final class EventLog {
  private static final Logger LOG = LoggerFactory.getLogger("waves.scheduler");

  private EventLog() {}

  /** The fields alternate between keys and values. */
  public static void info(String event, Object... fields) {
    LOG.info(line(event, fields));
  }

  /** The fields alternate between keys and values. */
  public static void warn(String event, Object... fields) {
    LOG.warn(line(event, fields));
  }

  /** A fault of this process, with its stack trace. */
  public static void error(String event, Throwable cause) {
    LOG.error(line(event), cause);
  }

  static String line(String event, Object... fields) {
    var line = new StringBuilder("event=").append(event);
    for (int i = 0; i < fields.length; i += 2) {
      line.append(' ').append(fields[i]).append('=');
      Object value = fields[i + 1];
      if (value instanceof Number || value instanceof Boolean) {
        line.append(value);
      } else {
        JsonStringEncoder.getInstance().quoteAsString(value.toString(), line.append('"'));
        line.append('"');
      }
    }
    return line.toString();
  }
}
